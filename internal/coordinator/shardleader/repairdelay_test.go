package shardleader

import (
	"testing"
	"time"
)

func TestChangesOfLeaderDoNotExtendRepairDelay(t *testing.T) {
	runSimulation(t, layout{24, 6, 8, 4}, func(s *simulation) {
		// Peers that have always returned make the policy wait.
		for range 14 {
			for group := range 6 {
				s.setOnline(false, s.listGroup(group)...)
				time.Sleep(4 * policyHour)
				s.setOnline(true, s.listGroup(group)...)
			}
		}
		file := s.uploadFiles(1, volumeFileSize)[0]
		time.Sleep(policyHour)
		s.setOnline(false, s.listDiskCopies(file)[2:]...)
		for range 7 {
			time.Sleep(2 * policyHour)
			s.stopLeader()
			s.startLeader()
		}
		s.requireReadable(3, file)
	})
}
