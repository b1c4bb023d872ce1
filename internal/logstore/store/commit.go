package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// A commit takes no more requests once it has maxCommitBytes or maxCommitTasks.
const (
	maxCommitBytes = 8 << 20
	maxCommitTasks = 1024
)

type decideFunc func(logstore.Log) (logstore.Decision, error)

// commitTask is a request that may change a group's log. Its results are valid once done is closed.
type commitTask struct {
	groupID uint32
	decide  decideFunc
	done    chan struct{}

	// replaced and stored are the states on disk before and after a change.
	replaced, stored *logstorepb.State
	decision         logstore.Decision
	err              error
}

// logView implements logstore.Log.
type logView struct {
	reader  pebble.Reader
	groupID uint32
	state   *logstorepb.State
}

func (v logView) GetState() *logstorepb.State { return v.state }

func (v logView) ReadPosition(index uint64) (*logstorepb.Position, error) {
	stored, err := readEntry(v.reader, v.groupID, index)
	return stored.Position, err
}

// commitDecision carries out the result of decide, and returns once that is synced. Nothing is queued while the disk
// stalls, so a request whose ctx ends holds no memory.
func (d *database) commitDecision(ctx context.Context, groupID uint32, decide decideFunc) (*logstorepb.Result, error) {
	task := &commitTask{groupID: groupID, decide: decide, done: make(chan struct{})}
	select {
	case d.tasks <- task:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-d.ctx.Done():
		return nil, context.Cause(d.ctx)
	}
	if <-task.done; task.err != nil {
		return nil, task.err
	}
	for _, snapshot := range task.replaced.GetSnapshots() {
		if !hasSnapshot(task.stored, snapshot) {
			d.removeSnapshot(groupID, snapshot)
		}
	}
	return task.decision.GetResult(), nil
}

// runCommits is the only writer of the database.
func (d *database) runCommits() {
	for d.ctx.Err() == nil {
		select {
		case <-d.ctx.Done():
		case task := <-d.tasks:
			d.commitTasks(task)
		}
	}
}

// commitTasks syncs task together with those that arrived during the previous sync. A refusal waits too, because
// it reports a state.
func (d *database) commitTasks(task *commitTask) {
	batch, states := d.db.NewIndexedBatch(), maps.Clone(d.getStates())
	defer batch.Close()
	var tasks []*commitTask
	var err error
	for task != nil {
		previous := states[task.groupID]
		tasks = append(tasks, task)
		task.decision, task.err = task.decide(logView{batch, task.groupID, previous})
		if errors.Is(task.err, errDamaged) {
			d.options.Logger.Error("a log is damaged, and no longer used", "group", task.groupID, "error", task.err)
			task.decision.State = logstore.ClearLog(previous)
		}
		if state := task.decision.State; state != nil && state != previous {
			task.replaced = cmp.Or(d.unusableLogs[task.groupID], previous)
			task.stored = d.selectStoredState(task.groupID, task.replaced, state)
			states[task.groupID], err = state, errors.Join(err, writeDecision(batch, task))
		}
		if task = nil; batch.Len() < maxCommitBytes && len(tasks) < maxCommitTasks {
			select {
			case task = <-d.tasks:
			default:
			}
		}
	}
	if err == nil && !batch.Empty() {
		err = batch.Commit(pebble.Sync)
	}
	if err = cmp.Or(context.Cause(d.ctx), err); err == nil {
		d.states.Store(&states)
	} else {
		d.fail(err)
	}
	for _, task := range tasks {
		task.err = cmp.Or(err, task.err)
		close(task.done)
	}
}

// selectStoredState returns what to store in place of replaced for a group whose state becomes next. Only another log or a relocation
// replaces a log: an unusable one may be the only copy, and usable at the next start. Until then, only its fences change.
func (d *database) selectStoredState(groupID uint32, replaced, next *logstorepb.State) *logstorepb.State {
	if logstore.IsFilled(next) || next.Relocation != nil || !logstore.IsFilled(replaced) {
		delete(d.unusableLogs, groupID)
		return next
	}
	stored := proto.CloneOf(replaced)
	stored.Ballot, stored.RestoreBallot, stored.RestoreVoter = next.Ballot, next.RestoreBallot, next.RestoreVoter
	d.unusableLogs[groupID] = stored
	return stored
}

// getEntryRange returns the indexes of a state's first entry and of the one after its last.
func getEntryRange(state *logstorepb.State) (firstIndex, endIndex uint64) {
	if !logstore.IsFilled(state) {
		return 0, 0
	}
	return state.Snapshots[0].Position.Index + 1, state.Last.Index + 1
}

func writeDecision(batch *pebble.Batch, task *commitTask) error {
	value, err := proto.Marshal(task.stored)
	err = errors.Join(err, batch.Set(makeStateKey(task.groupID), value, nil))
	previousFirstIndex, previousEndIndex := getEntryRange(task.replaced)
	firstIndex, endIndex := getEntryRange(task.stored)
	if firstIndex > previousFirstIndex {
		err = errors.Join(err, batch.DeleteRange(makeEntryKey(task.groupID, 0), makeEntryKey(task.groupID, firstIndex), nil))
	}
	if endIndex < previousEndIndex {
		err = errors.Join(err, batch.DeleteRange(makeEntryKey(task.groupID, endIndex), makeEntryKey(task.groupID, math.MaxUint64), nil))
	}
	for _, stored := range task.decision.Entries {
		value, encodeErr := encodeEntry(stored)
		err = errors.Join(err, encodeErr, batch.Set(makeEntryKey(task.groupID, stored.Entry.Index), value, nil))
	}
	return err
}
