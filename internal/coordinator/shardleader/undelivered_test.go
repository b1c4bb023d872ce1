package shardleader

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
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

// wipeLastHolder stores a file on all eight holders, of which the commit records reportedCount. The last one then loses its
// disk while there is no leader, and is still offline. The other seven copies exceed the floor.
func (s *simulation) wipeLastHolder(reportedCount int) (*simulatedFile, *wire.CopyReport) {
	file, err := s.storeFile(nil, smallFileSize, 8)
	s.require(err)
	lastPlacement := file.placements[7]
	file.placements = file.placements[:reportedCount]
	s.require(s.commitFile(file))
	s.stopLeader()
	holders := s.group.shard.GetVolume(file.volumeID).Holders
	wipedID := holders[slices.IndexFunc(holders, func(holder catalog.Holder) bool { return holder.Placement == lastPlacement })].PeerID
	s.setOnline(false, wipedID)
	s.loseCopies(true, wipedID)
	s.startLeader()
	time.Sleep(6 * time.Second)
	return file, &wire.CopyReport{Kind: wire.CopyReport_KIND_STORED, VolumeId: file.volumeID, Generation: file.generation, PeerId: wipedID, Placement: lastPlacement, IsLate: true}
}

func (s *simulation) sendReport(report *wire.CopyReport) {
	_, err := s.leader.Load().ReportCopies(context.Background(), &wire.ReportCopiesRequest{Reports: []*wire.CopyReport{report}})
	s.require(err)
}

func TestWipedHolderGetsNoReportedInitialCopyAgain(t *testing.T) {
	for name, test := range map[string]struct {
		reportedCount int
		// reportDelay is the time from the holder's return to the late report, which follows the inventory if it is positive.
		reportDelay time.Duration
	}{"in the commit": {8, 0}, "before the return": {7, 0}, "after the inventory": {7, completionDelay / 2}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{18, 6, 8, 4}, func(s *simulation) {
				file, report := s.wipeLastHolder(test.reportedCount)
				if test.reportDelay > 0 {
					s.setOnline(true, report.PeerId)
					time.Sleep(test.reportDelay)
				}
				if test.reportedCount < 8 {
					s.sendReport(report)
				}
				s.setOnline(true, report.PeerId)
				time.Sleep(time.Second / 2)
				volume := s.group.shard.GetVolume(file.volumeID)
				if holder := volume.FindPeer(report.PeerId); holder != nil && volume.ListCopies(holder).Contains(file.generation) {
					t.Errorf("the catalog lists a copy on peer %d, which was wiped", report.PeerId)
				}
				time.Sleep(time.Minute)
				if copies := s.listDiskCopies(file); len(copies) != 7 || slices.Contains(copies, report.PeerId) {
					t.Errorf("the file is on peers %v after peer %d was wiped; expected the other 7 holders", copies, report.PeerId)
				}
			})
		})
	}
}

// A repeated report must not undo a newer one.
func TestLateReportRestoresNoCorruptCopy(t *testing.T) {
	runSimulation(t, layout{18, 6, 8, 4}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holder := s.group.shard.GetVolume(file.volumeID).Holders[0]
		s.setOnline(false, holder.PeerID)
		report := &wire.CopyReport{Kind: wire.CopyReport_KIND_CORRUPT, VolumeId: file.volumeID, Generation: file.generation, PeerId: holder.PeerID}
		s.sendReport(report)
		report.Kind, report.Placement, report.IsLate = wire.CopyReport_KIND_STORED, holder.Placement, true
		s.sendReport(report)
		if !s.group.shard.GetVolume(file.volumeID).FindPeer(holder.PeerID).Corrupt.Contains(file.generation) {
			t.Errorf("the copy on peer %d is no longer marked as corrupt", holder.PeerID)
		}
	})
}

// The report ends with its gateway, so only the holder's other losses show that the copy may have existed.
func TestWipedHolderGetsNoUnreportedInitialCopyAgain(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		s.uploadFiles(1, smallFileSize)
		file, report := s.wipeLastHolder(7)
		s.setOnline(true, report.PeerId)
		time.Sleep(time.Minute)
		if copies := s.listDiskCopies(file); len(copies) != 7 || slices.Contains(copies, report.PeerId) {
			t.Errorf("the file is on peers %v after peer %d was wiped; expected the other 7 holders", copies, report.PeerId)
		}
	})
}

// Without another lost copy, the leader cannot tell the wiped disk from one that the write never reached.
func TestWipedHolderWithoutOtherLossGetsNoInitialCopyAgain(t *testing.T) {
	runSimulation(t, layout{18, 6, 8, 4}, func(s *simulation) {
		file, report := s.wipeLastHolder(7)
		s.setOnline(true, report.PeerId)
		time.Sleep(time.Minute)
		var symptom error
		switch copies := s.listDiskCopies(file); {
		case len(copies) == 8 && slices.Contains(copies, report.PeerId):
			symptom = fmt.Errorf("peer %d got its copy again beside 7 reachable ones", report.PeerId)
		case len(copies) != 7:
			s.t.Fatalf("the file is on peers %v after peer %d was wiped; expected no new holder", copies, report.PeerId)
		}
		testutil.ExpectFailure(s.t, "a wiped holder without another loss gets an unreported initial copy again", symptom)
	})
}
