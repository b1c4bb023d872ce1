package shardleader

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The second holder begins to fail shortly before the first has failed for minObstructionTime.
func TestFailingHolderInheritsNoTimeFromAnother(t *testing.T) {
	const obstructionTime = policyHour / (time.Hour / minObstructionTime)
	for _, recoversFirst := range []bool{false, true} {
		for firstIndex := range 2 {
			t.Run(fmt.Sprintf("holder %d fails first, recovers %t", firstIndex, recoversFirst), func(t *testing.T) {
				runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
					file := s.uploadFiles(1, smallFileSize)[0]
					holders := s.listDiskCopies(file)
					time.Sleep(policyHour) // The first inventories end.
					first, second := holders[firstIndex], holders[1-firstIndex]
					restoreFirst := s.peerTable.Distrust(first)
					time.Sleep(obstructionTime * 4 / 5)
					start := time.Now()
					if s.peerTable.Distrust(second); recoversFirst {
						restoreFirst()
					}
					time.Sleep(obstructionTime - time.Millisecond)
					if copies := s.listDiskCopies(file); !slices.Contains(copies, second) {
						s.t.Fatalf("the file is on %v after peer %d has failed for %v; expected its copy to stay for %v", copies, second, time.Since(start), obstructionTime)
					}
					evicted := first
					if recoversFirst {
						evicted = second
					}
					s.waitForCondition("the copy whose failure has lasted is gone", policyHour, func() bool { return !slices.Contains(s.listDiskCopies(file), evicted) })
				})
			})
		}
	}
}
