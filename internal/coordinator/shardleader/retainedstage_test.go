package shardleader

import (
	"fmt"
	"testing"
	"time"
)

// flapHolders takes holders offline for absenceTime, count times.
func (s *simulation) flapHolders(holderIDs []uint64, count int, absenceTime time.Duration) {
	for range count {
		s.setOnline(false, holderIDs...)
		time.Sleep(absenceTime)
		s.setOnline(true, holderIDs...)
		time.Sleep(policyHour / 3)
	}
}

func TestFlappingHoldersDoNotRestartRepair(t *testing.T) {
	// The absences end in the first batch, and in the second.
	for _, absenceTime := range []time.Duration{batchTime / 2, 3 * batchTime / 2} {
		t.Run(fmt.Sprint(absenceTime), func(t *testing.T) {
			runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
				files, holderIDs := s.uploadBatchedVolume()
				s.withLock(func() { s.ignoresExtraDestinations = true }) // Each copy then needs its own reads.
				s.flapHolders(holderIDs[1:], 20, absenceTime)
				time.Sleep(policyHour)
				addedCount := int64(len(s.listDiskCopies(files[batchFileCount-1])) - len(holderIDs))
				if sentBytes := s.getSentBytes(); addedCount == 0 || sentBytes > 2*addedCount*batchedVolumeBytes {
					t.Errorf("sources sent %.1f times the volume for %d copies; expected a copy, and at most twice the volume for each",
						float64(sentBytes)/batchedVolumeBytes, addedCount)
				}
				s.requireAccurateCatalog(files...)
			})
		})
	}
}

func TestRetainedStageEndsWithoutBecomingCopy(t *testing.T) {
	for name, end := range map[string]func(s *simulation, files []*simulatedFile){
		"timeout": func(*simulation, []*simulatedFile) { time.Sleep(policyHour) },
		"delete":  func(s *simulation, files []*simulatedFile) { s.require(s.deleteFile(files[0])) },
		"new leader": func(s *simulation, _ []*simulatedFile) {
			s.stopLeader()
			s.startLeader()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
				files, holderIDs := s.uploadBatchedVolume()
				s.flapHolders(holderIDs[1:], 1, 3*batchTime/2)
				if count := s.countStagedPacks(); count != 1 {
					t.Fatalf("%d packs are staged after the holders' return; expected 1", count)
				}
				end(s, files)
				time.Sleep(policyHour / 6)
				holderCount := len(s.group.shard.GetVolume(files[0].volumeID).Holders)
				if s.requireCopyCount(len(holderIDs), files[1:]...); s.countStagedPacks() > 0 || holderCount != len(holderIDs) {
					t.Errorf("%d packs are staged, and the volume has %d holders; expected 0 and %d", s.countStagedPacks(), holderCount, len(holderIDs))
				}
			})
		})
	}
}

func TestResumedRepairReplacesLostStagedFiles(t *testing.T) {
	runSimulation(t, layout{24, 12, 8, 4}, func(s *simulation) {
		files, holderIDs := s.uploadBatchedVolume()
		s.flapHolders(holderIDs[1:], 1, 3*batchTime/2)
		s.withLock(func() {
			for _, peer := range s.peers {
				clear(peer.getPack(files[0].volumeID).staged)
			}
		})
		s.setOnline(false, holderIDs[1:]...)
		time.Sleep(2 * policyHour)
		s.requireReadable(2, files...)
		s.requireAccurateCatalog(files...)
	})
}
