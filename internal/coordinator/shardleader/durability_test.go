package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *simulation) countProblems(problem string) int64 {
	response, err := s.leader.Load().CheckShard(s.t.Context(), &wire.CheckShardRequest{})
	s.require(err)
	return response.ProblemCounts[problem]
}

func TestFileBelowFloorWaitsForAbsentHoldersUntilTheyAreProbablyLost(t *testing.T) {
	runSimulation(t, layout{12, 6, 8, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.setOnline(false, s.listDiskCopies(file)[:5]...)
		time.Sleep(policyDay)
		if copiedBytes := s.getCopiedBytes(); copiedBytes > 0 {
			s.t.Errorf("%d bytes were copied within a day; expected 0", copiedBytes)
		}
		usage, err := s.leader.Load().GetUsage(s.t.Context(), &wire.ShardUsageRequest{})
		s.require(err)
		if count := s.countProblems(wire.ProblemBelowFloor); count > 0 || len(usage.VolumesAtRisk) > 0 {
			s.t.Errorf("fsck reports %d files, and the volumes at risk are %v; expected none", count, usage.VolumesAtRisk)
		}
		time.Sleep(5 * policyDay)
		s.requireReadable(6, file)
	})
}

func TestRepairOfLostCopyOmitsFilesWhoseHoldersAreOnlyAbsent(t *testing.T) {
	runSimulation(t, layout{12, 6, 8, 4}, func(s *simulation) {
		files := s.uploadFiles(40, volumeFileSize/40)
		holders := s.listDiskCopies(files[0])
		s.setRefusesWrites(true, holders[0])
		s.loseFile(true, files[0], holders[0])
		s.setOnline(false, holders[1:4]...)
		time.Sleep(8 * policyHour)
		for index, file := range files {
			if copies := s.listDiskCopies(file); len(copies) != 8 {
				s.t.Errorf("file %d is on %v; expected 8 peers", index, copies)
			}
		}
	})
}

// A first absence is never ordinary, so a file with two reachable copies does not wait.
func TestFsckReportsFileWithTwoReachableCopiesDuringFirstAbsence(t *testing.T) {
	runSimulation(t, layout{8, 4, 8, 4}, func(s *simulation) {
		s.uploadFiles(1, volumeFileSize)
		time.Sleep(2 * policyDay)
		holders := s.ListOnlinePeers()
		s.setOnline(false, holders[:5]...)
		time.Sleep(policyHour)
		if actual := s.countProblems(wire.ProblemBelowFloor); actual != 0 {
			s.t.Errorf("%d files are below_floor with three reachable copies; expected 0", actual)
		}
		s.setOnline(false, holders[5])
		for hour := 1; hour <= 14; hour++ {
			time.Sleep(policyHour)
			if actual := s.countProblems(wire.ProblemBelowFloor); actual != 1 {
				s.t.Errorf("%d files are below_floor after %d hours with two reachable copies; expected 1", actual, hour)
			}
		}
	})
}

func TestFsckReportsFileWithTwoReachableCopiesOnlyAfterLongerThanANight(t *testing.T) {
	runSimulation(t, layout{8, 4, 8, 4}, func(s *simulation) {
		s.uploadFiles(1, volumeFileSize)
		absentPeers := s.ListOnlinePeers()[:6]
		for range 2 { // These nights make an absence of 14 hours ordinary.
			s.setOnline(false, absentPeers...)
			time.Sleep(11 * policyHour)
			s.setOnline(true, absentPeers...)
			time.Sleep(13 * policyHour)
		}
		s.setOnline(false, absentPeers...)
		for expected := range int64(2) {
			time.Sleep(7 * policyHour)
			if actual := s.countProblems(wire.ProblemBelowFloor); actual != expected {
				s.t.Errorf("%d files are below_floor after %d hours; expected %d", actual, 7*(expected+1), expected)
			}
		}
	})
}
