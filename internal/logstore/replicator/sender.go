package replicator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	callTimeout = 10 * time.Second
	retryDelay  = 100 * time.Millisecond
	// fullDiskRetryDelay is longer, because the attempt may have streamed most of a snapshot.
	fullDiskRetryDelay = 2 * time.Second
)

var (
	errNeedsSnapshot = errors.New("the store needs a snapshot")
	errUnmatched     = errors.New("the store's log does not connect to the request")
)

// sender replicates to one store.
type sender struct {
	*Replicator
	address        string
	logger         *slog.Logger
	commitAdvanced chan struct{}
	window         *flowcontrol.Window
	progress       Progress
	// failedAt is when the latest attempt ended. The mutex guards it.
	failedAt time.Time
	// isQueued is set while the sender waits for the Confirmer's next call, or for a retry. isStopped is set once its store is no longer used.
	isQueued, isStopped atomic.Bool
	// confirmedState is the store's state at its last confirmation. The next probe clears it.
	confirmedState atomic.Pointer[logstorepb.State]
}

func newSender(r *Replicator, address string) *sender {
	return &sender{
		Replicator: r, address: address, logger: r.config.Logger.With("log_store", address),
		commitAdvanced: make(chan struct{}, 1), window: r.config.Windows.GetWindow(address),
	}
}

// describeProgress requires the mutex. It omits the error of an attempt if the next has lasted, while the store took some group's
// data: on a slow link, that attempt may wait long for its turn. Only the end of a snapshot shows that a full disk has room again.
func (s *sender) describeProgress() Progress {
	progress := s.progress
	if progress.Err != nil && link.GetCode(progress.Err) != link.CodeFull &&
		time.Since(s.failedAt) > callTimeout && time.Since(s.window.GetDeliveryTime()) < callTimeout {
		progress.Err = nil
	}
	return progress
}

func (s *sender) getProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

func (s *sender) updateProgress(update func(*Progress)) {
	s.mutex.Lock()
	previousErr := s.progress.Err
	update(&s.progress)
	err := s.progress.Err
	s.mutex.Unlock()
	s.config.Notify()
	if previousErr == nil && err != nil {
		s.logger.Warn("a log store is not receiving entries", "error", err)
	} else if previousErr != nil && err == nil {
		s.logger.Info("a log store has caught up")
	}
}

// checkResult records what an answer shows about the store, and returns nil if the request was accepted. It then also calls recordAcceptance.
func (s *sender) checkResult(result *logstorepb.Result, recordAcceptance func(*Progress)) (err error) {
	s.updateProgress(func(progress *Progress) {
		progress.HeardAt, progress.Relocation = time.Now(), result.State.GetRelocation().GetPosition()
		switch result.Outcome {
		case logstore.Accepted:
			recordAcceptance(progress)
		case logstore.Superseded:
			progress.HigherBallot = max(progress.HigherBallot, result.State.GetBallot())
			err = fmt.Errorf("the store has ballot %#x, which supersedes %#x", result.State.GetBallot(), s.config.Authority.GetBallot())
		case logstore.Conflict:
			err = fmt.Errorf("log store %s has another history, which ends at %s", s.address, logstore.FormatPosition(result.State.GetLast()))
			progress.Conflict, progress.SyncedIndex = err, 0
		case logstore.NeedsSnapshot:
			err = errNeedsSnapshot
		default:
			err = errUnmatched
		}
	})
	return err
}

func (s *sender) replicateLog(ctx context.Context) {
	for {
		startIndex, err := s.findStartIndex(ctx)
		if err == nil {
			err = s.streamEntries(ctx, startIndex)
		}
		if errors.Is(err, errNeedsSnapshot) || errors.Is(err, ErrCompacted) {
			if startIndex, err = s.refillStore(ctx); err == nil {
				err = s.streamEntries(ctx, startIndex)
			}
		}
		if ctx.Err() != nil {
			return
		}
		s.updateProgress(func(progress *Progress) { progress.Err, s.failedAt = err, time.Now() })
		if link.GetCode(err) == link.CodeFull {
			syncutil.Sleep(ctx, fullDiskRetryDelay)
		} else {
			syncutil.Sleep(ctx, retryDelay)
		}
	}
}

// findStartIndex returns an index at which the store's log must agree with the leader's.
func (s *sender) findStartIndex(ctx context.Context) (uint64, error) {
	for s.commitIndex.Load() == 0 {
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-s.commitAdvanced:
		}
	}
	var report *logstorepb.ReportResponse
	err := s.window.RunExemptCall(ctx, callTimeout, func(ctx context.Context) (err error) {
		report, err = logstore.ReportMethod.Call(ctx, s.config.Pool.Get(s.address), &logstorepb.ReportRequest{GroupIds: []uint32{s.config.GroupID}})
		return err
	})
	if err != nil {
		return 0, err
	}
	state := report.States[s.config.GroupID]
	s.updateProgress(func(progress *Progress) {
		if state.GetLast().GetIndex() < progress.SyncedIndex || state.GetBallot() < s.config.Authority.GetBallot() {
			progress.SyncedIndex = 0
		}
	})
	if !logstore.IsFilled(state) {
		return 0, errNeedsSnapshot
	}
	return min(state.Applied.Index, s.commitIndex.Load()), nil
}
