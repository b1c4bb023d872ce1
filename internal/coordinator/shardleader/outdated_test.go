package shardleader

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *simulation) setOutdated(isOutdated bool, peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) {
		peer.spec.IsOutdated = isOutdated
		peer.connectionID++
	}, peerIDs...)
	synctest.Wait()
}

// forbidRemovalsToOutdatedPeers fails the test if one is asked to remove, fence or drop anything.
func (s *simulation) forbidRemovalsToOutdatedPeers() {
	checkRequest := func(peer *mockPeer) {
		if peer.spec.IsOutdated {
			s.t.Errorf("outdated peer %d got a request", peer.id)
		}
	}
	s.withLock(func() {
		s.onFence, s.onDrop = checkRequest, func(peer *mockPeer, _ uint64) { checkRequest(peer) }
		s.onRemove = func(peer *mockPeer) error { checkRequest(peer); return nil }
	})
}

func TestOutdatedPeerLeavesOnlyAfterUpgrade(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		s.setOutdated(true, holderIDs[0])
		s.forbidRemovalsToOutdatedPeers()
		var waitReason atomic.Value
		s.editPeers(func(peer *mockPeer) { peer.onReleasePoll = func(reason string) { waitReason.Store(reason) } }, holderIDs[0])
		time.Sleep(policyDay)
		if s.requireDiskCopies(file, holderIDs...); !strings.Contains(fmt.Sprint(waitReason.Load()), "upgrade") {
			s.t.Fatalf("wait_reason is %q; expected it to ask for an upgrade", waitReason.Load())
		}
		s.setOutdated(false, holderIDs[0])
		s.waitForCondition("the peer has left", policyDay, func() bool { return !slices.Contains(s.listDiskCopies(file), holderIDs[0]) })
	})
}

func TestOutdatedPeerKeepsUnusedSlot(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 4}, func(s *simulation) {
		file := s.uploadPastFullHolders()
		s.setOutdated(true, s.ListOnlinePeers()...)
		s.forbidRemovalsToOutdatedPeers()
		time.Sleep(policyDay)
		if holders := s.group.shard.GetVolume(file.volumeID).Holders; len(holders) <= len(s.listDiskCopies(file)) {
			s.t.Fatalf("the volume has %d holders; expected the empty ones to stay", len(holders))
		}
	})
}

func TestOutdatedPeerIsSourceAndRemovesDeletedFileButGetsNoCopy(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		s.setOutdated(true, holderIDs...)
		later := s.uploadFiles(20, smallFileSize)
		s.loseCopies(true, holderIDs[1:]...)
		time.Sleep(policyDay)
		s.requireReadable(3, append(later, file)...)
		for _, other := range append(later, file) {
			if copies := s.listDiskCopies(other); countCommon(copies, holderIDs[1:]) > 0 {
				s.t.Fatalf("peers %v have copies; expected none of the outdated %v", copies, holderIDs[1:])
			}
		}
		_, err := s.leader.Load().DeleteFile(s.t.Context(), &wire.DeleteFileRequest{FileId: file.id, Expected: &wire.FileVersion{VolumeId: file.volumeID, Generation: file.generation}})
		s.require(err)
		s.waitForCondition("no disk has the file", policyHour, func() bool { return len(s.listDiskCopies(file)) == 0 })
	})
}

func TestExpiredOutdatedPeerRejoinsOnlyAfterUpgrade(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		expiredID := s.listDiskCopies(file)[0]
		s.setOutdated(true, expiredID)
		s.forbidRemovalsToOutdatedPeers()
		s.setOnline(false, expiredID)
		time.Sleep(4 * policyDay)
		s.setOnline(true, expiredID)
		time.Sleep(policyDay)
		if status := s.getStatus(); len(s.listReadableCopies(file)) != 4 || status.OverLimitFiles != 1 || status.OutdatedPeerCount != 1 {
			s.t.Fatalf("peers %v have copies, and the status is %v; expected 4, and a report of the file and the peer", s.listDiskCopies(file), status)
		}
		s.setOutdated(false, expiredID)
		s.waitForCondition("the excess ends", policyHour, func() bool { return len(s.listDiskCopies(file)) == 3 })
	})
}

// A peer that was downgraded since the peer table's last row issues no fencing token.
func TestRemovalNeedsFencingToken(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.editPeers(func(peer *mockPeer) { peer.lacksFencingTokens = true }, 1)
		s.setLeaving(true, 1)
		time.Sleep(policyDay)
		s.requireDiskCopies(file, 1, 2, 3, 4)
	})
}
