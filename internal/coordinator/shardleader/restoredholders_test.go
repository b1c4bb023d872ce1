package shardleader

import (
	"testing"
	"time"
)

func TestHolderAbsentSinceRollbackJustifiesNoEviction(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderIDs := s.listReadableCopies(file)
		expiredID, absentID := holderIDs[0], holderIDs[1]
		s.setOnline(false, expiredID)
		time.Sleep(4 * policyDay) // The clock is virtual.
		s.requireReadable(3, file)
		s.setOnline(false, absentID)
		s.acceptLoss(s.saveShard())
		s.setOnline(true, expiredID)
		time.Sleep(policyHour)
		if copies := s.listReadableCopies(file); len(copies) != 3 {
			s.t.Fatalf("readable copies are on %v; expected 3, because peer %d may have left in the lost history", copies, absentID)
		}
		s.setOnline(true, absentID)
		time.Sleep(policyHour)
		if copies := s.listDiskCopies(file); len(copies) != 3 {
			s.t.Fatalf("after the return of peer %d, copies are on %v; expected 3", absentID, copies)
		}
	})
}
