package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// verifyFile returns the finding of a verification of file. duringReads, if not nil, runs while the copies are being read.
func (s *simulation) verifyFile(file *simulatedFile, duringReads func()) *wire.Finding {
	s.t.Helper()
	if duringReads != nil {
		time.AfterFunc(time.Millisecond, duringReads)
	}
	response, err := s.leader.Load().CheckFiles(s.t.Context(), &wire.CheckFilesRequest{FileIds: [][]byte{file.id}, Verify: true})
	if s.require(err); len(response.Findings) != 1 {
		s.t.Fatalf("findings are %v; expected one", response.Findings)
	}
	return response.Findings[0]
}

func (s *simulation) requireFinding(finding *wire.Finding, goodCount, badCount, absentCount int, problems ...string) {
	s.t.Helper()
	if int(finding.GoodCopyCount) != goodCount || int(finding.BadCopyCount) != badCount || len(finding.AbsentCopies) != absentCount ||
		!slices.Equal(finding.Problems, problems) {
		s.t.Fatalf("finding is %v; expected %d good, %d bad and %d absent copies, and the problems %v", finding, goodCount, badCount, absentCount, problems)
	}
}

func TestVerificationCallsNoUnreadCopyBad(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		s.requireFinding(s.verifyFile(file, nil), 3, 0, 0)
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, 1)
		s.requireFinding(s.verifyFile(file, nil), 2, 0, 1, "unread_copy")
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, 2, 3)
		s.requireFinding(s.verifyFile(file, nil), 0, 0, 3, "unread_copy", "unverified")
	})
}

func TestVerificationCallsDamagedCopyBad(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeCorrupt }, 1, 2, 3)
		s.requireFinding(s.verifyFile(file, nil), 0, 3, 0, wire.ProblemBadCopy, wire.ProblemLost)
	})
}

func TestHolderThatLeavesDuringVerificationIsAbsent(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, 1)
		s.requireFinding(s.verifyFile(file, func() { s.setOnline(false, 1) }), 2, 0, 1, wire.ProblemBelowFloor)
	})
}

func TestHolderThatReturnsDuringVerificationDoesNotCount(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		s.setOnline(false, 2, 3)
		time.Sleep(time.Second)
		s.editPeers(func(peer *mockPeer) { peer.uplink = smallFileSize / 2 }, 1)
		s.requireFinding(s.verifyFile(file, func() { s.setOnline(true, 2, 3) }), 1, 0, 2, wire.ProblemBelowFloor)
	})
}

func TestCopyOfDistrustedHolderCountsOnlyIfVerified(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		file := s.uploadFiles(1, smallFileSize)[0]
		defer s.peerTable.Distrust(1)()
		defer s.peerTable.Distrust(2)()
		checked, err := s.leader.Load().CheckFiles(s.t.Context(), &wire.CheckFilesRequest{FileIds: [][]byte{file.id}})
		s.require(err)
		s.requireFinding(checked.Findings[0], 1, 0, 2, wire.ProblemBelowFloor)
		s.requireFinding(s.verifyFile(file, nil), 3, 0, 0)
	})
}

func TestFileDependsOnItsOnlyTrustedHolder(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		s.uploadFiles(1, smallFileSize)
		for expected, distrustedID := range []uint64{1, 2} {
			defer s.peerTable.Distrust(distrustedID)()
			response, err := s.leader.Load().CountDependentFiles(s.t.Context(), &wire.DependentFilesRequest{PeerIds: []uint64{3}})
			if s.require(err); response.FileCount != int64(expected) {
				s.t.Errorf("with %d distrusted holders, %d files depend on peer 3; expected %d", distrustedID, response.FileCount, expected)
			}
		}
	})
}
