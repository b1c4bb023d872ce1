package shardleader

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// shareComputer makes peers declare one computer.
func (s *simulation) shareComputer(computerID uint64, peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) {
		peer.spec = proto.CloneOf(peer.spec)
		peer.spec.ComputerId = computerID
	}, peerIDs...)
	time.Sleep(time.Second) // The clock is virtual.
}

func TestCopiesOnOneComputerAreRepairedLikeLastCopy(t *testing.T) {
	for name, driveCount := range map[string]int{"three drives": 3, "floor drives": 6} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{16, 16, 8, 4}, func(s *simulation) {
				file := s.uploadFiles(1, volumeFileSize)[0]
				holders, others := s.listDiskCopies(file), s.listPeersWithout(file)
				// Five of the eight possible destinations are on that computer too.
				drives := slices.Concat(holders[:driveCount], others[:5])
				s.shareComputer(1, drives...)
				s.setOnline(false, holders[driveCount:]...)
				s.waitForCondition("two other computers have the file", policyHour, func() bool {
					return countCommon(s.listReadableCopies(file), others[5:]) >= 2
				})
				if count := countCommon(s.listDiskCopies(file), drives); count != driveCount {
					s.t.Errorf("the shared computer has %d copies; expected %d", count, driveCount)
				}
			})
		})
	}
}

func TestFsckReportsFileWhoseCopiesShareOneComputer(t *testing.T) {
	runSimulation(t, layout{8, 8, 8, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		s.setOnline(false, holders[3:]...)
		time.Sleep(time.Second)
		for expected := range int64(2) {
			if actual := s.countProblems(wire.ProblemBelowFloor); actual != expected {
				s.t.Errorf("%d files are below_floor; expected %d", actual, expected)
			}
			s.shareComputer(1, holders[:3]...)
		}
	})
}

func TestClusterOfThreeComputersKeepsTargetCopiesAndAddsNone(t *testing.T) {
	runSimulation(t, layout{12, 3, 8, 4}, func(s *simulation) {
		for group := range 3 {
			s.shareComputer(uint64(group+1), s.listGroup(group)...)
		}
		file := s.uploadFiles(1, volumeFileSize)[0]
		time.Sleep(policyDay)
		if copies := s.listDiskCopies(file); len(copies) != 8 {
			s.t.Errorf("peers %v have the file; expected 8", copies)
		}
	})
}
