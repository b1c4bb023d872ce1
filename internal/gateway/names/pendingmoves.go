package names

// A pending move has deleted its source, and lacks its last step. Its shard's leader has a gateway finish it within about a second.
// The requests that depend on its end finish it themselves.

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxConcurrentMoveCompletions = 32
	// maxPendingMoveAge is the age of a destination's reference from which a purge assumes that its move has sent its delete.
	maxPendingMoveAge = 10 * time.Minute
)

// finishMoves finishes the pending moves whose source is in shard. The fields of destination that are not empty select them.
// Concurrent calls are harmless, and so is a move that is still in progress.
func (s *Store) finishMoves(ctx context.Context, shard *shard, destination Name) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentMoveCompletions)
	err := scanRecords(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_PENDING_MOVES), func(_ []byte, move *wire.PendingMove) error {
		bucket, key := move.Destination.GetBucket(), move.Destination.GetKey()
		if cmp.Or(destination.Bucket, bucket) == bucket && cmp.Or(destination.Key, key) == key {
			calls.Go(func() error { return s.finishMove(ctx, shard, move) })
		}
		return nil
	})
	return cmp.Or(calls.Wait(), err)
}

func (s *Store) finishMove(ctx context.Context, shard *shard, move *wire.PendingMove) error {
	_, holder, err := s.findContentHolder(ctx, move.Destination)
	if err == nil {
		command := &wire.FinishMove{Reference: move.Consumption.Reference, ObservedId: move.Consumption.ObservedId, HasContentHolder: holder != nil}
		err = s.commitConsumption(ctx, shard, &wire.NameCommand{Command: &wire.NameCommand_FinishMove{FinishMove: command}})
	}
	return err
}

func (s *Store) finishMovesInAllShards(ctx context.Context, destination Name) error {
	shards, err := s.listShards(ctx)
	if err != nil || !s.hasCatalogVersion5() {
		return err
	}
	return visitShards(ctx, shards, func(ctx context.Context, shard *shard) error { return s.finishMoves(ctx, shard, destination) })
}

// finishMovesBeforePurge finishes the moves to name, whose sources would otherwise stay retained for lack of a destination. The purge
// must not proceed after an error. One pass over all shards serves the purges of all names that were maxPendingMoveAge old at its start.
func (s *Store) finishMovesBeforePurge(ctx context.Context, shard *shard, name Name) error {
	latest, err := shard.readVersion(ctx, name, math.MaxUint64)
	if err != nil || len(latest.GetReference()) != wire.ReferenceSize {
		return err
	}
	switch endMs, nowMs := wire.GetReferenceTime(latest.Reference)+maxPendingMoveAge.Milliseconds(), time.Now().UnixMilli(); {
	case endMs >= nowMs:
		return s.finishMovesInAllShards(ctx, name)
	case endMs >= s.movesFinishedMs.Load():
		if err = s.finishMovesInAllShards(ctx, Name{}); err == nil {
			s.movesFinishedMs.Store(nowMs)
		}
	}
	return err
}
