package operator

import (
	"context"
	"encoding/hex"
	"fmt"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// restoreTakedowns gives every shard the latest state of each takedown. The gateways resume only the unfinished ones, and this must
// precede the adoption of a file, which gateways would otherwise serve.
func (r *recovery) restoreTakedowns(ctx context.Context) error {
	latest, isUnfinished := map[string]*wire.Takedown{}, map[string]bool{}
	currentShardCounts := map[string]uint32{}
	for shard := range r.shardCount {
		err := wire.ScanTakedowns(ctx, r.getShardLeader(shard), shard, func(record *wire.TakedownRecord) {
			fileID := string(record.Takedown.FileId)
			if record.Takedown.Follows(latest[fileID]) {
				latest[fileID], currentShardCounts[fileID] = record.Takedown, 0
			}
			if !latest[fileID].Follows(record.Takedown) {
				currentShardCounts[fileID]++
			}
			isUnfinished[fileID] = isUnfinished[fileID] || record.NeedsGateway || record.AwaitsRequest
		})
		if err != nil {
			return fmt.Errorf("list the takedowns of shard %d: %w", shard, err)
		}
	}
	for fileID, takedown := range latest {
		if !isUnfinished[fileID] && currentShardCounts[fileID] == r.shardCount {
			continue
		}
		awaitsRequest, err := r.replicateTakedown(ctx, takedown)
		if err != nil {
			return fmt.Errorf("restore the takedown of %x: %w; run recover again to continue", takedown.Sha256, err)
		}
		if awaitsRequest {
			r.logger.Warn("a blocked file or its names are kept; lift or repeat its takedown", "sha256", hex.EncodeToString(takedown.Sha256))
			r.report.SuspendedTakedowns++
		}
	}
	return nil
}

// replicateTakedown commits takedown in its file's shard, and that shard's resulting state in the others.
// It reports whether any shard's record has AwaitsRequest.
func (r *recovery) replicateTakedown(ctx context.Context, takedown *wire.Takedown) (bool, error) {
	var awaitsRequest atomic.Bool
	commitState := func(ctx context.Context, shard uint32, state *wire.Takedown) (*wire.SyncTakedownResponse, error) {
		request := &wire.SyncTakedownRequest{Shard: shard, BlockedFileId: state.FileId, Command: &wire.SetTakedown{Takedown: state}, SupportsInheritedTakedowns: true}
		response, err := wire.SyncTakedown.Call(ctx, r.getShardLeader(shard), request)
		if response.GetRecord().GetAwaitsRequest() {
			awaitsRequest.Store(true)
		}
		return response, err
	}
	response, err := commitState(ctx, takedown.FileShard, takedown)
	if err != nil {
		return false, err
	}
	err = visitConcurrently(ctx, r.shardCount, volumeConcurrency, func(ctx context.Context, shard uint32) (err error) {
		if shard != takedown.FileShard {
			_, err = commitState(ctx, shard, response.Record.Takedown)
		}
		return err
	})
	return awaitsRequest.Load(), err
}
