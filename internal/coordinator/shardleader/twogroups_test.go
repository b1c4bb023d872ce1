package shardleader

import (
	"slices"
	"testing"
	"time"
)

func TestFileInTwoGroupsReturnsToCopyLimit(t *testing.T) {
	const copyLimit = 12
	runSimulation(t, layout{60, 3, 8, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		initialHolders := s.listDiskCopies(file)
		s.setOnline(false, s.listGroup(2)...)
		var expired []uint64
		for len(expired) <= copyLimit {
			expired = append(expired, s.listReadableCopies(file)[1:]...)
			// The policy would learn a further group from peers that both depart and return together.
			for _, peerID := range expired {
				s.setOnline(false, peerID)
				time.Sleep(policyHour / 10)
			}
			time.Sleep(5 * policyDay)
			s.requireReadable(3, file)
		}
		s.setOnline(true, expired...)
		time.Sleep(policyHour)
		if copies := s.listReadableCopies(file); len(copies) != copyLimit || s.getStatus().OverLimitFiles != 0 {
			s.t.Fatalf("reachable copies are on %v and status is %v; expected %d copies", copies, s.getStatus(), copyLimit)
		}

		// A repeated upload replaces a copy to regain the third group, whose holders stay expired.
		s.setOnline(true, slices.DeleteFunc(s.listGroup(2), func(peerID uint64) bool { return slices.Contains(initialHolders, peerID) })...)
		time.Sleep(policyHour)
		repeated, err := s.storeFile(file.id, volumeFileSize, copyLimit)
		s.require(err)
		s.require(s.commitFile(repeated))
		if copies := s.listReadableCopies(file); len(copies) != copyLimit || s.countGroups(copies) != 3 {
			s.t.Fatalf("reachable copies are on %v; expected %d in three groups", copies, copyLimit)
		}
	})
}
