package shardleader

import (
	"math"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// getStoredBytes returns the encrypted size of all shards' files and uploads in progress.
func (a *shardAccess) getStoredBytes() int64 {
	if a.GetStoredBytes == nil {
		return a.Shard.GetStoredBytes() * int64(a.Settings.ShardCount)
	}
	return a.GetStoredBytes()
}

// checkStoredBytes refuses new content whose space the stored files need. It visits no volume and no peer.
func (a *shardAccess) checkStoredBytes(request *wire.BeginUploadRequest) (err error) {
	storedBytes, addedBytes := a.getStoredBytes(), max(request.SealedSize-request.SealedPartBytes, 0)
	a.PeerTable.Read(func(table *peertable.Table) {
		err = table.Population.GetCapacity().CheckUpload(storedBytes, addedBytes)
	})
	if err != nil {
		return link.Errorf(link.CodeUnavailable, "%v", err)
	}
	return nil
}

// selectHolders returns the holders of a new volume. They have room for volumeBytes, unless more peers have room for its first file.
func (p *placer) selectHolders(volumeBytes, fileBytes int64, excluded ...policy.PeerIndex) ([]policy.PeerIndex, error) {
	holders, err := p.planner.SelectHolders(volumeBytes, excluded...)
	if fileBytes < volumeBytes && (err != nil || len(holders) < int(p.Settings.Target) && p.planner.HasFurtherUploadHolder(holders, fileBytes)) {
		return p.planner.SelectHolders(fileBytes, excluded...)
	}
	return holders, err
}

// describeCapacity returns nil while nothing limits the uploads.
func describeCapacity(table *peertable.Table, storedBytes int64) *wire.Capacity {
	capacity := table.Population.GetCapacity()
	if capacity.LimitBytes == math.MaxInt64 {
		return nil
	}
	return &wire.Capacity{LimitBytes: capacity.LimitBytes, CopyCount: capacity.CopyCount, RepairableLoss: capacity.EstimateRepairableLoss(storedBytes)}
}
