package shardleader

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// restartLeaderWithNetwork starts a leader whose network is wrapped.
func (s *simulation) restartLeaderWithNetwork(wrap func(Network) Network) {
	s.configureTerm = func(_ context.Context, config *Config) { config.Network = wrap(config.Network) }
	s.stopLeader()
	s.startLeader()
}

// uploadToOneVolume uploads files that share a volume.
func (s *simulation) uploadToOneVolume(count int, size int64) []*simulatedFile {
	s.settings.MaxVolumeBytes = 1 << 30
	s.uploadFiles(1, 1<<32) // Volumes grow with the stored bytes.
	time.Sleep(time.Second)
	files := s.uploadFiles(count, size)
	if files[0].volumeID != files[count-1].volumeID {
		s.t.Fatal("the files are in different volumes")
	}
	return files
}

// Each file takes longer than evidenceLifetime to read. The first is damaged on each peer that has just returned it.
func TestDamageDuringLongReadBackPermitsNoRemoval(t *testing.T) {
	for name, test := range map[string]struct {
		isRelease, answersProofs bool
		badChunk                 int
	}{
		"drop": {true, true, 32}, "eviction": {false, true, 32},
		"drop with proofs of one byte": {true, false, 47}, "eviction with proofs of one byte": {false, false, 47},
	} {
		t.Run(name, func(t *testing.T) {
			isRelease := test.isRelease
			runSimulation(t, layout{4, 4, map[bool]uint32{true: 4, false: 3}[isRelease], 0}, func(s *simulation) {
				const fileSize, readTime = maxBatchBytes, 2 * evidenceLifetime
				files := s.uploadToOneVolume(2, fileSize)
				holderIDs := s.listDiskCopies(files[0])
				lastID := holderIDs[1]
				if !isRelease {
					s.setOnline(false, holderIDs[0])
					time.Sleep(4 * policyDay)
					s.setOnline(false, slices.DeleteFunc(s.listReadableCopies(files[0]), func(peerID uint64) bool { return peerID == lastID })...)
				}
				s.postponeAudits()
				s.editPeers(func(peer *mockPeer) {
					peer.answersProofs, peer.checksChunks, peer.refusesWrites = test.answersProofs && peer.id != lastID, true, true
					peer.uplink = fileSize / int64(readTime/time.Second)
				}, 1, 2, 3, 4)
				var isDamaged atomic.Bool
				s.withLock(func() {
					s.observer = readObserver{s.observer, func(peer *mockPeer, key generationKey) {
						if peer.id != lastID && key == (generationKey{files[1].volumeID, files[1].generation}) {
							peer.getPack(key.volumeID).badChunks[files[0].generation] = test.badChunk
							isDamaged.Store(true)
						}
					}}
				})
				s.setLeaving(true, lastID) // An eviction prefers a leaving holder too.
				s.setOnline(true, holderIDs[0])
				s.waitForCondition("the read-back ends", 4*readTime, isDamaged.Load)
				time.Sleep(readTime / 2)
				if intact := s.listIntactDiskCopies(files[0]); !slices.Contains(intact, lastID) {
					s.t.Fatalf("intact copies are on %v; expected peer %d to keep the only reachable one", intact, lastID)
				}
			})
		})
	}
}

// failingGatewayNetwork fails each read-back from one peer while isFailing is set.
type failingGatewayNetwork struct {
	Network
	peerID    uint64
	isFailing *atomic.Bool
}

func (n failingGatewayNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	if peerID == n.peerID && n.isFailing.Load() {
		return nil, link.Errorf(link.CodeUnavailable, "the gateway is restarting")
	}
	return n.Network.RouteToGateway(peerID)
}

func TestGatewayFailureDuringReadBackEvictsNoChurnGroup(t *testing.T) {
	for _, outage := range []time.Duration{500 * time.Millisecond, 10 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			runSimulation(t, layout{4, 3, 3, 0}, func(s *simulation) {
				const returningID = 3
				var isFailing atomic.Bool
				s.restartLeaderWithNetwork(func(network Network) Network { return failingGatewayNetwork{network, returningID, &isFailing} })
				file := s.uploadFiles(1, volumeFileSize)[0]
				s.setOnline(false, returningID)
				time.Sleep(4 * policyDay)
				s.requireDiskCopies(file, 1, 2, 3, 4)
				isFailing.Store(true)
				s.setOnline(true, returningID)
				time.Sleep(outage)
				isFailing.Store(false)
				s.waitForCondition("the excess ends", time.Minute, func() bool { return len(s.listDiskCopies(file)) == 3 })
				if copies := s.listDiskCopies(file); s.countGroups(copies) != 3 {
					s.t.Fatalf("copies are on %v; expected three churn groups", copies)
				}
			})
		})
	}
}

// newSlowListingNetwork times out each listing of files, as a slow uplink does for a full volume.
func newSlowListingNetwork(network Network) Network {
	return interceptingNetwork{network, func(_ uint64, request link.Request) error {
		if request.Method == wire.ListFiles.ID {
			time.Sleep(peerCallTimeout)
			return context.DeadlineExceeded
		}
		return nil
	}}
}

func TestExcessAndLeaveEndWithoutListingOfFiles(t *testing.T) {
	runSimulation(t, layout{12, 12, 4, 0}, func(s *simulation) {
		s.restartLeaderWithNetwork(newSlowListingNetwork)
		files := s.uploadFiles(2, smallFileSize)
		absentIDs := s.listDiskCopies(files[0])[:2]
		s.setOnline(false, absentIDs...)
		time.Sleep(4 * policyDay)
		s.setOnline(true, absentIDs...)
		s.waitForCondition("the excess ends", 5*time.Second, func() bool { return len(s.listDiskCopies(files[0]))+len(s.listDiskCopies(files[1])) == 8 })
		leavingID := s.listDiskCopies(files[0])[0]
		s.loseFile(true, files[1], leavingID)
		s.setLeaving(true, leavingID)
		s.waitForCondition("the holder is dropped", 10*time.Second, func() bool { return s.getHolder(files[0], leavingID) == nil })
	})
}

func TestLeaveKeepsSecondZoneWherePeerCanSupplyIt(t *testing.T) {
	const leavingID, replacementID = 6, 7
	for _, isReplacementOnline := range []bool{true, false} {
		t.Run(fmt.Sprint("isReplacementOnline ", isReplacementOnline), func(t *testing.T) {
			runSimulation(t, layout{7, 7, 6, 2}, func(s *simulation) {
				s.editPeers(func(peer *mockPeer) { peer.spec.TimeZoneMinutes = proto.Int32(60) }, 1, 2, 3, 4, 5)
				s.editPeers(func(peer *mockPeer) { peer.spec.TimeZoneMinutes = proto.Int32(-480) }, leavingID, replacementID)
				s.setOnline(false, replacementID)
				time.Sleep(time.Second)
				file := s.uploadFiles(1, volumeFileSize)[0]
				s.requireDiskCopies(file, 1, 2, 3, 4, 5, leavingID)
				s.setOnline(isReplacementOnline, replacementID)
				s.setLeaving(true, leavingID)
				s.waitForCondition("the holder is dropped", time.Minute, func() bool { return s.getHolder(file, leavingID) == nil })
				if hasCopy := slices.Contains(s.listDiskCopies(file), replacementID); hasCopy != isReplacementOnline {
					s.t.Fatalf("copies are on %v; expected one on peer %d exactly if it is online", s.listDiskCopies(file), replacementID)
				}
			})
		})
	}
}

func TestLeaveOfEmptiedPeerWaitsForUnreachableFilesAcrossElections(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.loseCopies(true, 1)
		s.waitForCondition("the holder is dropped", policyHour, func() bool { return s.getHolder(file, 1) == nil })
		s.setOnline(false, 2, 3, 4)
		s.stopLeader()
		s.startLeader()
		var waitReason atomic.Pointer[string]
		s.editPeers(func(peer *mockPeer) { peer.onReleasePoll = func(reason string) { waitReason.Store(&reason) } }, 1)
		waitForPoll := func(isWaiting bool, timeout time.Duration) {
			s.t.Helper()
			s.waitForCondition(fmt.Sprint("a poll has isWaiting ", isWaiting), timeout, func() bool {
				reason := waitReason.Swap(nil)
				return reason != nil && *reason != "" == isWaiting
			})
		}
		waitForPoll(true, policyDay)
		s.setOnline(true, 2)
		s.setRefusesWrites(true, 1)
		waitForPoll(false, policyDay)
		s.setOnline(false, 2)
		waitForPoll(true, policyDay)
		waitForPoll(false, departureTimeout)
	})
}
