package shardleader

import (
	"slices"
	"testing"
	"time"
)

func TestReturningHoldersAreDroppedWhileTheVolumeChanges(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(400, smallFileSize)
		kept := files[0]
		var expired []uint64
		for range 3 {
			expired = append(expired, s.listReadableCopies(kept)[0])
			s.setOnline(false, expired...)
			time.Sleep(4 * policyDay)
		}
		s.setOnline(true, expired...)
		for _, file := range files[1:] {
			s.require(s.deleteFile(file))
			time.Sleep(10 * time.Millisecond)
		}
		copies := s.listDiskCopies(kept)
		if len(copies) != 3 || slices.ContainsFunc(copies, func(peerID uint64) bool { return slices.Contains(expired, peerID) }) {
			s.t.Fatalf("copies are on %v; expected 3, and none on the returning holders %v", copies, expired)
		}
	})
}
