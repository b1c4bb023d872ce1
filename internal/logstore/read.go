package logstore

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// readTimeout bounds the time without progress of each call of ReadSnapshot and ReadEntries.
const readTimeout = time.Minute

// ReadSnapshot passes each chunk of a store's snapshot at position to visit.
func ReadSnapshot(ctx context.Context, store link.Caller, groupID uint32, position *logstorepb.Position, visit func(chunk []byte, isLast bool) error) error {
	request := &logstorepb.ReadSnapshotRequest{GroupId: groupID, Position: position}
	for {
		callCtx, cancel := link.WithProgressTimeout(ctx, readTimeout)
		response, chunk, err := ReadSnapshotMethod.CallWithPayload(callCtx, store, request, nil)
		cancel()
		if err != nil {
			return err
		}
		if err := visit(chunk, response.IsLast); err != nil || response.IsLast {
			return err
		}
		request.Offset = response.NextOffset
	}
}

// ReadEntries passes a store's entries after previous, through last, to visit in batches. It recomputes the chain, so
// the entries are those of last's history if it returns nil.
func ReadEntries(ctx context.Context, store link.Caller, groupID uint32, previous, last *logstorepb.Position, visit func([]StoredEntry) error) error {
	for previous.GetIndex() < last.GetIndex() {
		callCtx, cancel := link.WithProgressTimeout(ctx, readTimeout)
		response, err := ReadEntriesMethod.Call(callCtx, store, &logstorepb.ReadEntriesRequest{GroupId: groupID, Previous: previous})
		cancel()
		if err != nil {
			return err
		}
		if len(response.Entries) == 0 {
			break
		}
		entries := response.Entries[:min(uint64(len(response.Entries)), last.Index-previous.GetIndex())]
		chain, err := computeChain(&logstorepb.AppendRequest{Previous: previous, Entries: entries})
		if err != nil {
			return err
		}
		if err := visit(chain[1:]); err != nil {
			return err
		}
		previous = chain[len(chain)-1].Position
	}
	if !IsSamePosition(previous, last) {
		return link.Errorf(link.CodeAborted, "the store's log of group %d reaches %s; expected %s", groupID, FormatPosition(previous), FormatPosition(last))
	}
	return nil
}
