package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// distrustOnlyDestination leaves a file below floor, and peer 1, the only other peer, distrusted and without a copy.
func (s *simulation) distrustOnlyDestination() *simulatedFile {
	file := s.uploadFiles(1, volumeFileSize)[0]
	s.editPeers(func(peer *mockPeer) { peer.readCode = link.CodeInternal }, 1)
	s.waitForCondition("peer 1 is distrusted and has no copy", policyDay, func() bool {
		return s.peerTable.GetPeer(1).Distrusted && len(s.listDiskCopies(file)) == 2
	})
	return file
}

func TestDistrustedPeerWithoutCopiesDelaysNoRepair(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		file := s.distrustOnlyDestination()
		s.editPeers(func(peer *mockPeer) { peer.readCode = 0 }, 1)
		s.waitForCondition("the file is at floor", 2*time.Minute, func() bool {
			return len(s.listRecordedCopies(file)) == 3 && !s.peerTable.GetPeer(1).Distrusted
		})
		s.requireReadable(3, file)
	})
}

func TestPeerThatFailsItsProbesStaysDistrustedAndCostsFewCopies(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		file, initialBytes := s.distrustOnlyDestination(), s.getCopiedBytes()
		s.requireDistrustDuring(20*time.Minute, true)
		if count := (s.getCopiedBytes() - initialBytes) / volumeFileSize; count > 6 || len(s.listRecordedCopies(file)) != 2 {
			s.t.Fatalf("%d copies were written and %v are on record; expected at most 6, and 2", count, s.listRecordedCopies(file))
		}
	})
}
