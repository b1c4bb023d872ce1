package shardleader

import (
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// postponeAudits ends the random audits, which reach every copy of a small cluster within seconds.
func (s *simulation) postponeAudits() {
	m := s.leader.Load().maintenance
	s.require(m.runner.inspectState(s.t.Context(), func() {
		for _, peer := range m.index.peers {
			peer.nextAudit = m.index.getUptime() + 100*policyDay
		}
	}))
}

func TestRepairDestinationThatKeepsNoBytesIsFoundAtOnce(t *testing.T) {
	runSimulation(t, layout{12, 12, 3, 4}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holders := s.listDiskCopies(file)
		var discardingID atomic.Uint64
		s.withLock(func() {
			s.onCopy = func(peer *mockPeer, _ *simulatedFile) {
				if discardingID.CompareAndSwap(0, peer.id) {
					peer.readCode = link.CodeCorrupt
				}
			}
		})
		s.postponeAudits()
		s.setOnline(false, holders[0])
		s.waitForCondition("a repair has written a copy", 2*policyDay, func() bool { return discardingID.Load() != 0 })
		s.waitForCondition("three other peers have a reachable copy", 2*policyDay, func() bool {
			return len(s.listPeers(func(peer *mockPeer) bool {
				return peer.isOnline && peer.hasFile(file) && peer.id != discardingID.Load()
			})) == 3
		})
	})
}
