package shardleader

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *simulation) reportCorruptCopy(file *simulatedFile, peerID uint64) {
	s.reportCopies([]*wire.CopyReport{{Kind: wire.CopyReport_KIND_CORRUPT, VolumeId: file.volumeID, Generation: file.generation, PeerId: peerID}})
}

func TestCopyThatFailedOneReadCountsAgainAfterVerification(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		time.Sleep(policyHour) // The first inventories end.
		s.reportCorruptCopy(files[0], 1)
		time.Sleep(policyHour)
		if recorded := s.listRecordedCopies(files[0]); slices.Contains(recorded, 1) {
			s.t.Fatalf("copies are on record for %v; expected none for peer 1", recorded)
		}
		s.editPeers(func(peer *mockPeer) { peer.inventoryVersion++ }, 1)
		time.Sleep(policyHour)
		s.requireAccurateCatalog(files...)
	})
}

func TestListedCopyThatKeepsFailingNeitherCountsNorIsReadRepeatedly(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		time.Sleep(policyHour) // The first inventories end.
		s.reportCorruptCopy(files[0], 1)
		s.loseFile(false, files[0], 1)
		s.editPeers(func(peer *mockPeer) {
			peer.claims = map[uint64]seqset.Set{files[0].volumeID: seqset.Of(files[0].generation)}
			peer.inventoryVersion++
		}, 1)
		time.Sleep(10 * time.Second)
		var reportCount atomic.Int64
		s.withLock(func() {
			report := s.reportCopies
			s.reportCopies = func(reports []*wire.CopyReport) { reportCount.Add(1); report(reports) }
		})
		time.Sleep(5 * time.Minute)
		if recorded := s.listRecordedCopies(files[0]); reportCount.Load() != 0 || slices.Contains(recorded, 1) {
			s.t.Fatalf("%d further reads failed, and copies are on record for %v; expected none, and no copy for peer 1", reportCount.Load(), recorded)
		}
	})
}

func TestCopiesWithDifferentBadChunksAreCombined(t *testing.T) {
	for name, isNoticed := range map[string]bool{"found by a gateway": false, "found by the peers": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
				file := s.uploadFiles(1, volumeFileSize)[0]
				holders := s.listDiskCopies(file)
				for index, peerID := range holders[:2] {
					if s.damageChunk(file, peerID, index); isNoticed {
						s.markDamaged(file, peerID)
					} else {
						s.reportCorruptCopy(file, peerID)
					}
				}
				s.loseCopies(true, holders[2])
				s.waitForCondition("three copies are intact", policyDay, func() bool { return len(s.listIntactDiskCopies(file)) >= 3 })
			})
		})
	}
}

func TestLostFileTakesNoSlotAndIsReadRarely(t *testing.T) {
	runSimulation(t, layout{6, 6, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		for _, peerID := range holders {
			s.damageChunk(file, peerID, 0)
			s.markDamaged(file, peerID)
		}
		time.Sleep(policyHour)
		lastPlacement, reportCount := s.group.shard.GetVolume(file.volumeID).LastPlacement, 0
		s.withLock(func() { s.reportCopies = func([]*wire.CopyReport) { s.withLock(func() { reportCount++ }) } })
		time.Sleep(10 * time.Minute)
		s.requireDiskCopies(file, holders...)
		s.withLock(func() {
			if volume := s.group.shard.GetVolume(file.volumeID); volume.LastPlacement != lastPlacement || reportCount == 0 || reportCount > 20 {
				s.t.Errorf("the last placement is %d after %d reads; expected %d, and 1 to 20 reads", volume.LastPlacement, reportCount, lastPlacement)
			}
		})
	})
}

func TestDamagedCopyOnFullHolderGivesItsSlotToRepair(t *testing.T) {
	for name, isAccepting := range map[string]bool{"accepting": true, "not accepting": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{8, 8, 3, 0}, func(s *simulation) {
				files := s.uploadFiles(2, smallFileSize)
				holder := s.listDiskCopies(files[0])[0]
				s.editPeers(func(peer *mockPeer) { peer.isFull, peer.isNotAccepting = true, !isAccepting }, holder)
				s.damageChunk(files[0], holder, 0)
				s.markDamaged(files[0], holder)
				s.waitForCondition("three copies are intact", policyDay, func() bool { return len(s.listIntactDiskCopies(files[0])) == 3 })
			})
		})
	}
}

func TestMarkedCopyKeepsItsSlotUntilItsFailureHasLasted(t *testing.T) {
	runSimulation(t, layout{8, 8, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		holders := s.listDiskCopies(file)
		s.editPeers(func(peer *mockPeer) { peer.isFull, peer.isNotAccepting = true, true }, holders[0])
		start := time.Now()
		s.markDamaged(file, holders[0])
		s.waitForCondition("the marked copy is gone", policyDay, func() bool { return !slices.Contains(s.listDiskCopies(file), holders[0]) })
		if elapsed, expected := time.Since(start), policyHour/6; elapsed < expected {
			s.t.Errorf("the marked copy was evicted after %v; expected at least %v", elapsed, expected)
		}
	})
}

// A passing read error marks a copy whose bytes are intact.
func TestMarkedCopyStaysBesideIntactOnes(t *testing.T) {
	runSimulation(t, layout{6, 6, 6, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		time.Sleep(policyHour) // The first inventories end.
		holders := s.listDiskCopies(file)
		s.markDamaged(file, holders[0])
		time.Sleep(policyHour)
		s.requireDiskCopies(file, holders...)
	})
}
