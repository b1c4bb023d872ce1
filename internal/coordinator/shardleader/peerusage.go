package shardleader

import (
	"context"
	"errors"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var errOtherPeerTable = errors.New("the shard's leader has another peer table")

// PeerUsageSum adds up each peer's totals over the leaders of one coordinator.
type PeerUsageSum struct {
	table *peertable.PeerTable
	// peers is indexed by the table's policy.PeerIndex.
	peers []peerTotals
}

// NewPeerUsageSum returns an empty sum for the leaders that use table.
func NewPeerUsageSum(table *peertable.PeerTable) *PeerUsageSum { return &PeerUsageSum{table: table} }

// AddShard adds a leader's totals as of its last assessment. After an error, it has added nothing.
func (s *PeerUsageSum) AddShard(ctx context.Context, leader *Leader) error {
	if leader.PeerTable != s.table {
		return errOtherPeerTable
	}
	return leader.maintenance.runner.inspectState(ctx, func() {
		peers := leader.maintenance.usage.peers
		s.peers = append(s.peers, make([]peerTotals, max(0, len(peers)-len(s.peers)))...)
		for index, totals := range peers {
			sum := &s.peers[index]
			sum.storedBytes += totals.storedBytes
			sum.filesAtRisk += totals.filesAtRisk
			sum.unreachableFiles += totals.unreachableFiles
		}
	})
}

// Encode returns the sums of the peers that have a copy.
func (s *PeerUsageSum) Encode() *wire.PeerUsage {
	count := len(s.peers)
	usage := &wire.PeerUsage{
		PeerIds: make([]uint64, 0, count), StoredBytes: make([]int64, 0, count), FilesAtRisk: make([]int64, 0, count), UnreachableFiles: make([]int64, 0, count),
	}
	s.table.Read(func(table *peertable.Table) {
		for index, totals := range s.peers {
			if totals != (peerTotals{}) {
				usage.PeerIds, usage.StoredBytes = append(usage.PeerIds, table.Peers[index].ID), append(usage.StoredBytes, totals.storedBytes)
				usage.FilesAtRisk, usage.UnreachableFiles = append(usage.FilesAtRisk, totals.filesAtRisk), append(usage.UnreachableFiles, totals.unreachableFiles)
			}
		}
	})
	return usage
}
