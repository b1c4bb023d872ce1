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

// finishMoves finishes the pending moves whose source is in shard.
// Concurrent calls are harmless, and so is a move that is still in progress.
func (s *Store) finishMoves(ctx context.Context, shard *shard) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentMoveCompletions)
	err := scanRecords(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_PENDING_MOVES), func(_ []byte, move *wire.PendingMove) error {
		calls.Go(func() error { return s.finishMove(ctx, shard, move) })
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

// finishMovesBeforePurge finishes all pending moves, because any of them may lead to name through later moves, and its source would
// then stay retained for lack of a destination. The purge must not proceed after an error. One pass over all shards serves the purges of all
// names that were maxPendingMoveAge old at its start.
func (s *Store) finishMovesBeforePurge(ctx context.Context, shard *shard, name Name) error {
	if !s.hasCatalogVersion5() {
		return nil
	}
	writtenMs, err := s.findLatestWrite(ctx, shard, name)
	if err != nil || writtenMs == 0 || writtenMs+maxPendingMoveAge.Milliseconds() < s.movesFinishedMs.Load() {
		return err
	}
	startMs := time.Now().UnixMilli()
	if err = visitShards(ctx, *s.shards.Load(), s.finishMoves); err == nil {
		s.movesFinishedMs.Store(startMs)
	}
	return err
}

// findLatestWrite returns the Unix time of the latest write among a name's object, versions and history records, or zero.
func (s *Store) findLatestWrite(ctx context.Context, shard *shard, name Name) (timeMs int64, err error) {
	latest, err := shard.readVersion(ctx, name, math.MaxUint64)
	if len(latest.GetReference()) == wire.ReferenceSize {
		timeMs = wire.GetReferenceTime(latest.Reference)
	}
	// An object is later than all history records.
	if err != nil || latest != nil && latest.Retention == nil {
		return timeMs, err
	}
	record, err := s.findHistory(ctx, shard, name, func(*Object) bool { return true })
	return max(timeMs, record.GetRetention().GetEndedMs()), err
}
