package names

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// releaseInterval is the least time between two batches of released references.
	releaseInterval      = 50 * time.Millisecond
	releaseRetryInterval = 10 * time.Second
	// releaseDelegationTimeout bounds the delay that a silent owner causes.
	releaseDelegationTimeout = 3 * time.Second
)

func (s *Store) initializeReleases(shard *shard) {
	shard.releases.Go, shard.releases.Call = s.readers.Go, func([]struct{}) []error { return []error{s.releaseReferences(s.ctx, shard)} }
	shard.releases.LimitRate(releaseInterval, callTimeout)
}

// joinRelease returns the result of a release that begins after the call. That continues if ctx ends.
func (s *shard) joinRelease(ctx context.Context) error {
	if err, ok := s.releases.Load(ctx, struct{}{}); ok {
		return err
	}
	return ctx.Err()
}

// requestRelease prefers the gateway that owns shard, because every release reads the same table and commits to the same shards.
func (s *Store) requestRelease(shard *shard) error {
	if s.config.Files != nil && s.config.Files.DelegateTask(s.ctx, uint64(shard.index), releaseDelegationTimeout, func(ctx context.Context, owner link.Caller) error {
		_, err := wire.ReleaseReferences.Call(ctx, owner, &wire.ShardRequest{Shard: shard.index})
		return err
	}) {
		return nil
	}
	return shard.joinRelease(s.ctx)
}

func (s *Store) releaseOnDemand(shard *shard) {
	var retry <-chan time.Time
	for syncutil.Sleep(s.ctx, releaseInterval) {
		select {
		case <-s.ctx.Done():
			return
		case <-shard.released:
		case <-retry:
		}
		if err := s.requestRelease(shard); err == nil || s.ctx.Err() != nil {
			retry = nil
		} else {
			if retry == nil {
				s.config.Logger.Warn("released references remain; retrying", "shard", shard.index, "error", err)
			}
			retry = time.After(releaseRetryInterval)
		}
	}
}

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

// serveRelease continues in the background what the leader's timeout or an error leaves.
func (s *Store) serveRelease(ctx context.Context, shard *shard) error {
	err := shard.joinRelease(ctx)
	if err != nil {
		syncutil.Notify(shard.released)
	}
	return err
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

// readReferences returns the oldest entries of a table of references.
func (s *shard) readReferences(ctx context.Context, table wire.NameTable) (entries []*wire.FileReference, hasMore bool, err error) {
	page, err := callShard(ctx, s, wire.ScanNames, &wire.ScanNamesRequest{Shard: s.index, Prefix: wire.MakeNameKey(table), Limit: MaxListEntries})
	for _, value := range page.GetValues() {
		entry := &wire.FileReference{}
		if err := decodeRecord(value, entry); err != nil {
			return nil, false, err
		}
		entries = append(entries, entry)
	}
	return entries, page.GetIsTruncated(), err
}

func (s *Store) settleReferences(ctx context.Context, shard *shard, command *wire.SettleReferences) (*wire.NameResult, error) {
	if err := s.addLostReferences(ctx, shard, command.Removed); err != nil {
		return nil, err
	}
	return shard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_SettleReferences{SettleReferences: command}})
}

// releaseReferences removes from their files the references that nameShard has released.
func (s *Store) releaseReferences(ctx context.Context, nameShard *shard) error {
	for {
		entries, hasMore, err := nameShard.readReferences(ctx, wire.NameTable_NAME_TABLE_RELEASED)
		groups := map[*shard][]*wire.FileReference{}
		for _, entry := range entries {
			fileShard := s.getFileShard(entry)
			groups[fileShard] = append(groups[fileShard], entry)
		}
		var removed []*wire.FileReference
		var mutex sync.Mutex
		var commits sync.WaitGroup
		for fileShard, group := range groups {
			commits.Go(func() {
				settleErr := s.removeReleasedReferences(ctx, fileShard, group)
				mutex.Lock()
				defer mutex.Unlock()
				if err = errors.Join(err, settleErr); settleErr == nil {
					removed = append(removed, group...)
				}
			})
		}
		commits.Wait()
		if len(removed) > 0 {
			_, settleErr := s.settleReferences(ctx, nameShard, &wire.SettleReferences{Forgotten: removed})
			err = errors.Join(err, settleErr)
		}
		if err != nil || !hasMore {
			return err
		}
	}
}

// removeLeakedReferences checks each of fileShard's references once, when it is older than cutoff.
func (s *Store) removeLeakedReferences(ctx context.Context, fileShard *shard, cutoff time.Time) error {
	for {
		entries, _, err := fileShard.readReferences(ctx, wire.NameTable_NAME_TABLE_UNCONFIRMED)
		entries = slices.DeleteFunc(entries, func(entry *wire.FileReference) bool {
			return wire.GetReferenceTime(entry.Reference) >= cutoff.UnixMilli()
		})
		if err != nil || len(entries) == 0 {
			return err
		}
		groups := map[uint32][]*wire.FileReference{}
		for _, entry := range entries {
			index := wire.GetReferenceShard(entry.Reference)
			groups[index] = append(groups[index], entry)
		}
		command := &wire.SettleReferences{Confirmed: entries}
		for index, group := range groups {
			aborted, err := s.abortReferences(ctx, fileShard, index, &wire.AbortReferences{BeforeMs: cutoff.UnixMilli(), References: group})
			if err != nil {
				return err
			}
			command.Removed = append(command.Removed, aborted...)
		}
		if _, err := s.settleReferences(ctx, fileShard, command); err != nil {
			return err
		}
	}
}

// pinFilesOfLostNames gives a hash reference to the files of those aborted references that are older than a loss in
// nameShard, because their names may have been acknowledged. An earlier release could record a loss in that shard alone.
func pinFilesOfLostNames(ctx context.Context, nameShard, fileShard *shard, aborted []*wire.FileReference) error {
	status, err := callShard(ctx, nameShard, wire.GetRecoveryStatus, &wire.ShardRequest{Shard: nameShard.index})
	request := &wire.PinFilesRequest{Shard: fileShard.index}
	for _, entry := range aborted {
		if wire.GetReferenceTime(entry.Reference) <= status.GetHistory().GetRollbackTimeMs() {
			request.FileIds = append(request.FileIds, entry.FileId)
		}
	}
	if err == nil && len(request.FileIds) > 0 {
		_, err = callShard(ctx, fileShard, wire.PinFiles, request)
	}
	return err
}
