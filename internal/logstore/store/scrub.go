package store

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const scrubInterval = 6 * time.Hour

// scrubPeriodically finds damage while a leader can still repair it. Nothing else reads a store before a disaster.
func (d *database) scrubPeriodically() {
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(d.ctx, scrubInterval) {
		for groupID := range d.getStates() {
			if err := d.scrubGroup(groupID); err != nil && link.GetCode(err) != link.CodeNotFound && d.ctx.Err() == nil {
				d.options.Logger.Warn("a group's log did not pass its verification", "group", groupID, "error", err)
			}
		}
	}
}

// scrubGroup verifies each snapshot of a group with the entries after it, and only then drops the unusable ones, so none is
// dropped in favor of another unusable one. A group without a usable one counts as empty, but see selectStoredState.
func (d *database) scrubGroup(groupID uint32) (cause error) {
	d.scrubMutex.Lock()
	defer d.scrubMutex.Unlock()
	verified, isDamaged := d.getStates()[groupID], map[uint64]bool{}
	for _, snapshot := range verified.GetSnapshots() {
		err := errors.Join(d.verifySnapshot(groupID, snapshot), d.verifyEntries(groupID, snapshot.Position, verified.Last.Index))
		isDamaged[snapshot.FileId], cause = errors.Is(err, errDamaged), errors.Join(cause, err)
	}
	if !errors.Is(cause, errDamaged) {
		return cause
	}
	isUnusable := func(snapshot *logstorepb.Snapshot) bool { return isDamaged[snapshot.FileId] }
	_, err := d.commitDecision(d.ctx, groupID, func(log logstore.Log) (logstore.Decision, error) {
		state := log.GetState()
		if slices.ContainsFunc(state.GetSnapshots(), isUnusable) {
			state = proto.CloneOf(state)
			if state.Snapshots = slices.DeleteFunc(state.Snapshots, isUnusable); !logstore.IsFilled(state) {
				state = logstore.ClearLog(state)
			}
			d.options.Logger.Error("a part of a log is damaged, and no longer used", "group", groupID, "is_still_filled", logstore.IsFilled(state), "error", cause)
		}
		return logstore.Decision{State: state}, nil
	})
	return errors.Join(cause, err)
}

func (d *database) verifyEntries(groupID uint32, previous *logstorepb.Position, lastIndex uint64) error {
	for previous.Index < lastIndex && d.ctx.Err() == nil {
		response, err := d.readChain(&logstorepb.ReadEntriesRequest{GroupId: groupID, Previous: previous})
		if len(response.GetEntries()) == 0 {
			return err
		}
		for _, entry := range response.Entries {
			previous = logstore.ComputePosition(previous, entry)
		}
	}
	return nil
}

func (d *database) verifySnapshot(groupID uint32, snapshot *logstorepb.Snapshot) (err error) {
	for offset := uint64(0); offset < snapshot.SizeBytes && err == nil; {
		if err = d.ctx.Err(); err == nil {
			_, offset, err = d.readSnapshotChunk(groupID, snapshot, offset)
		}
	}
	return err
}
