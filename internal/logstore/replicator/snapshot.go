package replicator

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	chunkTimeout         = time.Minute
	compactionRetryDelay = time.Minute
	// snapshotSizeDivisor bounds the entries that a restore applies, each byte of which takes 40 times as long as one of a
	// snapshot; see journal/large-catalog.md.
	snapshotSizeDivisor = 8
)

// refillStore replaces a log that the leader's entries cannot continue, and returns the index of the snapshot.
func (s *sender) refillStore(ctx context.Context) (index uint64, err error) {
	if s.isUnfillable() {
		return 0, errors.New("the store needs a snapshot, but the leader has yet to apply the entry that retired it")
	}
	startTime := time.Now()
	recordIndex := func(snapshotIndex uint64) {
		index = snapshotIndex
		s.updateProgress(func(progress *Progress) { progress.SyncedIndex, progress.SnapshotIndex = 0, index })
	}
	recordIndex(max(1, s.appliedIndex.Load()))
	err = s.sendSnapshot(ctx, recordIndex)
	if err != nil {
		index = 0
	} else {
		s.logger.Info("a log store was filled", "index", index, "duration", time.Since(startTime))
	}
	s.updateProgress(func(progress *Progress) { progress.SyncedIndex, progress.SnapshotIndex = index, 0 })
	return index, err
}

func (s *sender) isUnfillable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.unfillableStores, s.address)
}

func (r *Replicator) isSnapshotDue(state *logstorepb.State) bool {
	newest := logstore.GetNewestSnapshot(state)
	return state.GetAppendedBytes()-newest.GetAppendedBytes() >= max(r.config.MinSnapshotIntervalBytes, newest.GetSizeBytes()/snapshotSizeDivisor) &&
		r.appliedIndex.Load() > newest.GetPosition().GetIndex()
}

// compactStore gives the store a new snapshot while it receives entries, so that it can delete the oldest ones.
func (s *sender) compactStore(ctx context.Context) {
	err := s.sendSnapshot(ctx, func(snapshotIndex uint64) {
		// A snapshot beyond the end of the store's log would replace the log and both snapshots.
		for s.getProgress().SyncedIndex < snapshotIndex && ctx.Err() == nil {
			syncutil.Sleep(ctx, retryDelay)
		}
	})
	// The answers to appends that preceded the installation still show that a snapshot is due.
	delay := retryDelay
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("a log store did not take a snapshot, so its log keeps growing", "error", err)
		delay = compactionRetryDelay
	}
	syncutil.Sleep(ctx, delay)
}

// sendSnapshot streams the applied state, after it has passed the state's index to prepare.
func (s *sender) sendSnapshot(ctx context.Context, prepare func(snapshotIndex uint64)) (err error) {
	var reader SnapshotReader
	defer func() {
		if reader != nil {
			err = errors.Join(err, reader.Close())
		}
	}()
	store := link.WithBackground(s.config.Pool.Get(s.address))
	request := &logstorepb.InstallRequest{GroupId: s.config.GroupID, Authority: s.config.Authority, TransferId: rand.Uint64()}
	return s.window.SendStream(ctx, flowcontrol.Stream{
		Open: func() (err error) {
			if reader, err = s.config.Source.OpenSnapshot(); err == nil {
				request.Snapshot, request.TimeMs = reader.Describe(), time.Now().UnixMilli()
				prepare(request.Snapshot.GetPosition().GetIndex())
			}
			return err
		},
		ReadChunk: func(maxBytes int) ([]byte, bool, error) { return reader.ReadChunk(maxBytes) },
		SendChunk: func(ctx context.Context, payload []byte, isLast bool) error {
			request.IsLast = isLast
			result, _, err := logstore.InstallMethod.CallWithPayload(ctx, store, request, payload)
			if request.Sequence++; err != nil {
				return err
			}
			return s.checkResult(result, func(*Progress) {})
		},
		ChunkTimeout: chunkTimeout, LastChunkTimeout: chunkTimeout,
	})
}
