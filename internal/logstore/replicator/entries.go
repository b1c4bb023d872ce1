package replicator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
)

const (
	// probeInterval is how often an idle store is asked whether it still has the log and the ballot.
	probeInterval = time.Second
	// Calls can overtake each other, so each append repeats the entries that are not yet acknowledged. Up to
	// maxInflightAppends overlap, as long as the latest has at most maxRepeatedBytes, and no other group waits for the link.
	maxInflightAppends = 3
	maxRepeatedBytes   = 64 << 10
)

type appendResult struct {
	endIndex uint64
	// isCurrent is true if endIndex was at least the applied index when the request was built.
	isCurrent bool
	state     *logstorepb.State
	err       error
}

// streamEntries sends the entries after matchedIndex as they are committed, until an append fails or ctx ends.
func (s *sender) streamEntries(ctx context.Context, matchedIndex uint64) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeTimer := time.NewTimer(0)
	defer probeTimer.Stop()
	results := make(chan appendResult, maxInflightAppends)
	var isCompacting atomic.Bool
	// probedState is the store's state if its last answer was to a probe, and left nothing to do.
	var probedState *logstorepb.State
	for sentIndex, isRepeatable, inflightCount := matchedIndex, false, 0; ; {
		isProbeDue := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.commitAdvanced:
		case <-probeTimer.C:
			// A confirmation that found the store unchanged has shown what a probe would.
			if confirmed := s.confirmedState.Swap(nil); probedState != nil && proto.Equal(confirmed, probedState) {
				probeTimer.Reset(syncutil.GetTimeToTick(probeInterval))
			} else {
				isProbeDue = inflightCount == 0
			}
		case result := <-results:
			if result.err != nil {
				return result.err
			}
			if probedState = nil; result.endIndex == matchedIndex && !s.isSnapshotDue(result.state) {
				probedState = result.state
			}
			inflightCount, matchedIndex = inflightCount-1, max(matchedIndex, result.endIndex)
			probeTimer.Reset(probeInterval)
			// A store that is catching up gets one snapshot, at the end.
			if result.isCurrent && s.isSnapshotDue(result.state) && !isCompacting.Swap(true) {
				goroutines.Go(func() {
					defer isCompacting.Store(false)
					s.compactStore(ctx)
				})
			}
		}
		canSend := inflightCount == 0 || inflightCount < maxInflightAppends && isRepeatable && !s.window.IsCongested()
		if isProbeDue || canSend && sentIndex < s.commitIndex.Load() {
			commitIndex := s.commitIndex.Load()
			request, turn, err := s.prepareAppend(ctx, matchedIndex, commitIndex)
			if err != nil {
				return err
			}
			sentIndex, inflightCount = getEndIndex(request), inflightCount+1
			isRepeatable = sentIndex >= commitIndex && (turn == nil || proto.Size(request) <= maxRepeatedBytes)
			goroutines.Go(func() {
				goroutine.GrowStack()
				results <- s.sendAppendRequest(ctx, request, turn)
			})
		}
	}
}

// prepareAppend returns the request for the entries after afterIndex, and its turn. A few entries that reach commitIndex need none.
func (s *sender) prepareAppend(ctx context.Context, afterIndex, commitIndex uint64) (*logstorepb.AppendRequest, *flowcontrol.Turn, error) {
	request, err := s.buildAppendRequest(ctx, afterIndex, flowcontrol.MaxExemptBytes)
	if err != nil || getEndIndex(request) >= commitIndex && proto.Size(request) <= flowcontrol.MaxExemptBytes {
		return request, nil, err
	}
	turn, err := s.window.WaitForTurn(ctx)
	if err != nil {
		return nil, nil, err
	}
	if request, err = s.buildAppendRequest(ctx, afterIndex, uint64(turn.MaxBytes)); err != nil {
		turn.Cancel()
	}
	return request, &turn, err
}

func getEndIndex(request *logstorepb.AppendRequest) uint64 {
	return request.Previous.GetIndex() + uint64(len(request.Entries))
}

func (s *sender) buildAppendRequest(ctx context.Context, afterIndex, maxBytes uint64) (*logstorepb.AppendRequest, error) {
	commitIndex, now := s.commitIndex.Load(), time.Now()
	previous, entries, err := s.config.Source.ReadEntries(ctx, afterIndex, maxBytes)
	request := &logstorepb.AppendRequest{
		GroupId: s.config.GroupID, Authority: s.config.Authority, Previous: previous, Entries: entries, AppliedIndex: s.appliedIndex.Load(),
	}
	// A probe has no time, because the store would sync it.
	if len(entries) > 0 && getEndIndex(request) >= commitIndex {
		request.TimeMs = now.UnixMilli()
	}
	return request, err
}

func (s *sender) sendAppendRequest(ctx context.Context, request *logstorepb.AppendRequest, turn *flowcontrol.Turn) appendResult {
	var result *logstorepb.Result
	call := func(ctx context.Context) (err error) {
		result, err = logstore.AppendMethod.Call(ctx, s.config.Pool.Get(s.address), request)
		return err
	}
	var err error
	if turn == nil {
		err = s.window.RunExemptCall(ctx, callTimeout, call)
	} else {
		err = turn.RunCall(ctx, proto.Size(request), callTimeout, call)
	}
	if err != nil {
		return appendResult{err: err}
	}
	endIndex := getEndIndex(request)
	isCurrent := endIndex >= request.AppliedIndex
	err = s.checkResult(result, func(progress *Progress) {
		if progress.SyncedIndex = max(progress.SyncedIndex, endIndex); isCurrent {
			progress.Err = nil
		}
	})
	return appendResult{endIndex, isCurrent, result.State, err}
}
