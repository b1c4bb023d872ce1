package shardleader

import (
	"slices"
	"testing"
	"time"
)

func TestCopyOfLostHistoryWithoutWitnessIsDropped(t *testing.T) {
	runSimulation(t, layout{peerCount: 24, groupCount: 6, target: 3, spare: 1}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		formerIDs, backup := s.listDiskCopies(file), s.saveShard()
		s.acceptLoss(s.saveShard())
		s.acceptLoss(s.saveShard())
		s.moveAllCopies(file)
		s.setLeaving(false, formerIDs...)
		leavingID := s.listDiskCopies(file)[0]
		s.acceptLoss(backup)
		s.setLeaving(true, leavingID)
		if time.Sleep(policyHour); slices.Contains(s.listDiskCopies(file), leavingID) {
			s.t.Error("the leaving peer keeps its copy")
		}
	})
}
