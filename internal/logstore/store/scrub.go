package store

import (
	"context"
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
		for groupID, state := range d.getStates() {
			var err error
			for _, snapshot := range state.Snapshots {
				err = errors.Join(err, d.scrubSnapshot(d.ctx, groupID, snapshot), d.scrubEntries(groupID, snapshot.Position, state.Last.Index))
			}
			if err != nil && link.GetCode(err) != link.CodeNotFound && d.ctx.Err() == nil {
				d.options.Logger.Warn("a group's log did not pass its verification", "group", groupID, "error", err)
			}
		}
	}
}

func (d *database) scrubEntries(groupID uint32, previous *logstorepb.Position, lastIndex uint64) error {
	for previous.Index < lastIndex && d.ctx.Err() == nil {
		response, err := d.readEntries(d.ctx, &logstorepb.ReadEntriesRequest{GroupId: groupID, Previous: previous})
		if len(response.GetEntries()) == 0 {
			return err
		}
		for _, entry := range response.Entries {
			previous = logstore.ComputePosition(previous, entry)
		}
	}
	return nil
}

func (d *database) scrubSnapshot(ctx context.Context, groupID uint32, snapshot *logstorepb.Snapshot) (err error) {
	for offset := uint64(0); offset < snapshot.SizeBytes && err == nil; {
		if err = errors.Join(ctx.Err(), d.ctx.Err()); err == nil {
			_, offset, err = d.readSnapshotChunk(groupID, snapshot, offset)
		}
	}
	return d.discardSnapshots(ctx, groupID, err, func(other *logstorepb.Snapshot) bool { return other.FileId == snapshot.FileId })
}

// discardDamagedEntry is discardSnapshots for the snapshots of state from which the entry at index must be replayed.
func (d *database) discardDamagedEntry(ctx context.Context, groupID uint32, state *logstorepb.State, index uint64, cause error) error {
	return d.discardSnapshots(ctx, groupID, cause, func(snapshot *logstorepb.Snapshot) bool {
		return hasSnapshot(state, snapshot) && snapshot.Position.Index < index
	})
}

// discardSnapshots returns cause. If that reports damage, it first drops the snapshots that have become unusable.
// A group that loses its last one is no longer filled.
func (d *database) discardSnapshots(ctx context.Context, groupID uint32, cause error, isUnusable func(*logstorepb.Snapshot) bool) error {
	if !errors.Is(cause, errDamaged) {
		return cause
	}
	_, err := d.commitDecision(ctx, groupID, func(log logstore.Log) (logstore.Decision, error) {
		state := log.GetState()
		if slices.ContainsFunc(state.GetSnapshots(), isUnusable) {
			state = proto.CloneOf(state)
			if state.Snapshots = slices.DeleteFunc(state.Snapshots, isUnusable); !logstore.IsFilled(state) {
				state = logstore.ClearLog(state)
			}
			d.options.Logger.Error("discarding a damaged part of a log", "group", groupID, "is_still_filled", logstore.IsFilled(state), "error", cause)
		}
		return logstore.Decision{State: state}, nil
	})
	return errors.Join(cause, err)
}
