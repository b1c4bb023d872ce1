package names

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// RegisterHandlers lets a shard's leader have its shard swept, the references of its expired versions released, and its takedowns and moves finished.
func (s *Store) RegisterHandlers(mux *link.Mux) {
	wire.AdvanceTakedown.Handle(mux, s.serveTakedownStep)
	s.handleShardTask(mux, wire.ReleaseReferences, s.serveRelease)
	s.handleShardTask(mux, wire.FinishMoves, s.finishMoves)
	s.handleShardTask(mux, wire.SweepShard, func(ctx context.Context, shard *shard) error {
		cutoffs, err := s.recordClock(ctx, shard)
		if err == nil {
			err = s.sweepShard(ctx, shard, time.UnixMilli(cutoffs.GetReferenceMs()), time.UnixMilli(cutoffs.GetUploadMs()))
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the sweep of names is incomplete", "shard", shard.index, "error", err)
		}
		return err
	})
}

func (s *Store) handleShardTask(mux *link.Mux, method link.Method[wire.ShardRequest, wire.Empty], run func(context.Context, *shard) error) {
	method.Handle(mux, func(ctx context.Context, request *wire.ShardRequest) (*wire.Empty, error) {
		shards, err := s.listShards(ctx)
		if err != nil {
			return nil, err
		}
		if int64(request.Shard) >= int64(len(shards)) {
			return nil, link.Errorf(link.CodeInvalid, "shard is %d; expected less than %d", request.Shard, len(shards))
		}
		return &wire.Empty{}, run(ctx, shards[request.Shard])
	})
}

// Sweep aborts the multipart uploads that are idle since uploadCutoff and the changes that began before
// referenceCutoff, and removes the references that no name uses. Concurrent sweeps are harmless.
func (s *Store) Sweep(ctx context.Context, referenceCutoff, uploadCutoff time.Time) error {
	shards, err := s.listShards(ctx)
	for _, shard := range shards {
		err = errors.Join(err, s.sweepShard(ctx, shard, referenceCutoff, uploadCutoff))
	}
	return err
}

// recordClock passes this gateway's time to a shard, and returns the cutoffs that the shard trusts. Below catalog version 5 it trusts none.
func (s *Store) recordClock(ctx context.Context, shard *shard) (*wire.SweepCutoffs, error) {
	if !s.hasCatalogVersion5() {
		return nil, nil
	}
	result, err := shard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_RecordClock{RecordClock: &wire.RecordClock{WallMs: time.Now().UnixMilli()}}})
	return result.GetCutoffs(), err
}

func (s *Store) sweepShard(ctx context.Context, shard *shard, referenceCutoff, uploadCutoff time.Time) error {
	_, err := s.abortReferences(ctx, shard, shard.index, &wire.AbortReferences{BeforeMs: referenceCutoff.UnixMilli()})
	if err == nil {
		err = errors.Join(s.expireUploads(ctx, shard, uploadCutoff), s.removeLeakedReferences(ctx, shard, referenceCutoff))
	}
	return errors.Join(err, s.releaseReferences(ctx, shard))
}

func (s *Store) expireUploads(ctx context.Context, shard *shard, cutoff time.Time) error {
	return scanRecords(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS), func(key []byte, upload *Upload) error {
		if upload.ModifiedMs < cutoff.UnixMilli() {
			// The upload may get a part after this scan.
			abort := newIdleUploadAbort(key, cutoff.UnixMilli())
			if _, err := s.changeName(ctx, shard, abort, nil); !errors.Is(err, ErrNoUpload) && !errors.Is(err, ErrConditionFailed) {
				return err
			}
		}
		return nil
	})
}

// newIdleUploadAbort takes a key of the table of uploads.
func newIdleUploadAbort(key []byte, idleBeforeMs int64) *wire.ChangeName {
	fields := strings.Split(string(key[1:]), "\x00")
	return &wire.ChangeName{Kind: wire.ChangeName_KIND_ABORT_UPLOAD, Bucket: fields[0], Key: fields[1], UploadId: fields[2], IdleBeforeMs: &idleBeforeMs}
}
