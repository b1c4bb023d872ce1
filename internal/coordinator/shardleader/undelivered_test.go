package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadBesideFailingHolders uploads a file to five of its eight holders, and applies fail to the other three.
func (s *simulation) uploadBesideFailingHolders(fail func(*mockPeer)) *simulatedFile {
	file, err := s.storeFile(nil, volumeFileSize, 5)
	s.require(err)
	copies := s.listDiskCopies(file)
	for _, holder := range s.group.shard.GetVolume(file.volumeID).Holders {
		if !slices.Contains(copies, holder.PeerID) {
			s.editPeers(fail, holder.PeerID)
		}
	}
	s.require(s.commitFile(file))
	return file
}

func TestPeersThatReleasedVolumesGetInitialCopies(t *testing.T) {
	runSimulation(t, layout{10, 10, 8, 4}, func(s *simulation) {
		earlier := s.uploadFiles(1, volumeFileSize)[0]
		releasingIDs := s.listDiskCopies(earlier)[:2]
		s.setLeaving(true, releasingIDs...)
		s.waitForCondition("both holders are dropped", time.Minute, func() bool { return len(s.listDiskCopies(earlier)) == 6 })
		time.Sleep(time.Second)
		file := s.uploadBesideFailingHolders(func(peer *mockPeer) { peer.isFull = true })
		s.setLeaving(false, releasingIDs...)
		s.waitForCondition("the file is on every peer with room", time.Minute, func() bool { return len(s.listDiskCopies(file)) == 7 })
	})
}

// A read-only disk can neither store a copy nor fence its slot, so the copy stays undelivered.
func TestRefusedInitialCopyPostponesNoRepair(t *testing.T) {
	runSimulation(t, layout{12, 12, 8, 4}, func(s *simulation) {
		file := s.uploadBesideFailingHolders(func(peer *mockPeer) { peer.refusesWrites, peer.blockedMethods = true, []uint16{wire.Remove.ID} })
		s.waitForCondition("the file is at floor", 30*time.Minute, func() bool { return len(s.listDiskCopies(file)) >= int(s.settings.Floor) })
	})
}

// Three holders are offline during the second upload, and afterwards do not remove their copies of the first.
func TestInitialCopyBehindUnconfirmedRemovalPostponesNoRepair(t *testing.T) {
	runSimulation(t, layout{10, 10, 8, 4}, func(s *simulation) {
		deleted := s.uploadFiles(1, volumeFileSize)[0]
		absentIDs, otherIDs := s.listDiskCopies(deleted)[:3], s.listPeers(func(peer *mockPeer) bool { return !peer.hasFile(deleted) })
		s.setOnline(false, slices.Concat(absentIDs, otherIDs)...)
		time.Sleep(time.Second)
		s.require(s.deleteFile(deleted))
		time.Sleep(time.Second)
		file, err := s.storeFile(deleted.id, volumeFileSize, 8)
		s.require(err)
		s.require(s.commitFile(file))
		s.editPeers(func(peer *mockPeer) { peer.blockedMethods = []uint16{wire.Remove.ID} }, absentIDs...)
		s.setOnline(true, slices.Concat(absentIDs, otherIDs)...)
		s.waitForCondition("the file is at floor", time.Minute, func() bool { return len(s.listDiskCopies(file)) >= int(s.settings.Floor) })
	})
}

func TestInitialCopiesOfReadOnlyHoldersGoToSpareSlots(t *testing.T) {
	for name, isReported := range map[string]bool{"reported": true, "unreported": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{14, 14, 8, 4}, func(s *simulation) {
				file := s.uploadBesideFailingHolders(func(peer *mockPeer) {
					peer.refusesWrites, peer.isNotAccepting, peer.blockedMethods = true, isReported, []uint16{wire.Remove.ID}
				})
				time.Sleep(30 * time.Minute)
				s.requireTargetCopies(file)
			})
		})
	}
}

// All eight holders store the file, and one loses its disk while there is no leader. The other seven copies exceed the floor.
func TestWipedHolderGetsOnlyUnreportedInitialCopyAgain(t *testing.T) {
	for name, test := range map[string]struct{ reportedCount, expectedCount int }{"reported": {8, 7}, "unreported": {7, 8}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{18, 6, 8, 4}, func(s *simulation) {
				file, err := s.storeFile(nil, smallFileSize, 8)
				s.require(err)
				lastPlacement := file.placements[7]
				file.placements = file.placements[:test.reportedCount]
				s.require(s.commitFile(file))
				s.stopLeader()
				holders := s.group.shard.GetVolume(file.volumeID).Holders
				wipedID := holders[slices.IndexFunc(holders, func(holder catalog.Holder) bool { return holder.Placement == lastPlacement })].PeerID
				s.setOnline(false, wipedID)
				s.loseCopies(true, wipedID)
				s.startLeader()
				time.Sleep(6 * time.Second)
				s.setOnline(true, wipedID)
				time.Sleep(time.Minute)
				if copies := s.listDiskCopies(file); len(copies) != test.expectedCount || slices.Contains(copies, wipedID) != (test.expectedCount == 8) {
					t.Errorf("the file is on peers %v after peer %d was wiped; expected %d copies, and no new holder", copies, wipedID, test.expectedCount)
				}
			})
		})
	}
}
