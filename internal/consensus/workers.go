package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/selwyn-commons/holdfast/internal/consensus/consensuspb"
)

// stallTimeout is how long one write may take before a leader transfers the leadership. Heartbeats need no disk, so
// the followers would never depose it.
const stallTimeout = 2 * time.Second

// worker runs one batch of tasks at a time outside the Raft loop. Tasks queued meanwhile form the next batch, so
// batching adds no delay while the worker is idle. Raft's flow control bounds the queue. The fields belong to the loop.
type worker[Task, Result any] struct {
	queued, running []Task
	batches         chan []Task
	results         chan Result
	startTime       time.Time // of the running batch
}

func (w *worker[Task, Result]) start(goroutines *sync.WaitGroup, process func([]Task) Result) {
	w.batches, w.results = make(chan []Task, 1), make(chan Result, 1)
	goroutines.Go(func() {
		for batch := range w.batches {
			w.results <- process(batch)
		}
	})
}

func (w *worker[Task, Result]) dispatch() {
	if w.running == nil && w.queued != nil {
		w.running, w.queued, w.startTime = w.queued, nil, time.Now()
		w.batches <- w.running
	}
}

// finishBatch returns the tasks whose result the caller has received.
func (w *worker[Task, Result]) finishBatch() []Task {
	tasks := w.running
	w.running = nil
	return tasks
}

func (w *worker[Task, Result]) isIdle() bool { return w.running == nil && w.queued == nil }

func (w *worker[Task, Result]) isStalled() bool {
	return w.running != nil && time.Since(w.startTime) > stallTimeout
}

// drainWorkers finishes every write and apply.
func (r *replica) drainWorkers() error {
	for {
		err := r.processReady()
		if err != nil || r.writer.isIdle() && r.applier.isIdle() {
			return err
		}
		r.writer.dispatch()
		r.applier.dispatch()
		select {
		case writeErr := <-r.writer.results:
			err = r.finishWrite(writeErr)
		case result := <-r.applier.results:
			err = r.finishApply(result)
		}
		if err != nil {
			return err
		}
	}
}

// writeTask is a change to the stored log. Every field is optional.
type writeTask struct {
	// deleteFrom and deleteTo are a half-open range of indexes, deleted before entries are written.
	deleteFrom, deleteTo uint64
	entries              []*raftpb.Entry
	compacted            *consensuspb.EntryID
	// hardState makes the write synchronous.
	hardState *raftpb.HardState
	responses []*raftpb.Message
}

func (r *replica) queueWrite(message *raftpb.Message, mustSync bool) error {
	if message.Snapshot != nil {
		if err := r.installSnapshot(); err != nil {
			return fmt.Errorf("installing the snapshot at index %d: %w", message.Snapshot.Metadata.GetIndex(), err)
		}
	}
	task := writeTask{entries: message.Entries, responses: message.Responses}
	if mustSync {
		task.hardState = r.log.hardState
	}
	if len(task.entries) > 0 {
		task.deleteTo = r.log.last.index + 1
		if err := r.log.appendEntries(task.entries); err != nil {
			return err
		}
		task.deleteFrom = r.log.last.index + 1
	}
	if !mustSync && r.writer.isIdle() {
		r.deliverResponses(task.responses)
	} else if mustSync || len(task.responses) > 0 {
		r.writer.queued = append(r.writer.queued, task)
	}
	return nil
}

// writeLog runs in the writer. It commits all tasks in one batch with at most one sync.
func (g *Group) writeLog(tasks []writeTask) error {
	batch := g.db.NewBatch()
	defer batch.Close()
	var err error
	var hardState *raftpb.HardState
	for _, task := range tasks {
		if task.deleteFrom < task.deleteTo {
			err = errors.Join(err, batch.DeleteRange(makeLogKey(task.deleteFrom), makeLogKey(task.deleteTo), nil))
		}
		for _, entry := range task.entries {
			err = errors.Join(err, writeMessage(batch, makeLogKey(entry.GetIndex()), entry))
		}
		if task.compacted != nil {
			err = errors.Join(err, writeMessage(batch, []byte{compactedPrefix}, task.compacted))
		}
		if task.hardState != nil {
			hardState = task.hardState
		}
	}
	if hardState != nil {
		err = errors.Join(err, writeMessage(batch, []byte{hardStatePrefix}, hardState))
	}
	if err != nil || batch.Empty() {
		return err
	}
	return batch.Commit(&pebble.WriteOptions{Sync: hardState != nil})
}

func (r *replica) finishWrite(err error) error {
	if err != nil {
		return fmt.Errorf("writing the log: %w", err)
	}
	for _, task := range r.writer.finishBatch() {
		r.deliverResponses(task.responses)
	}
	return nil
}

// applyResult has, for each applied entry, the results of its commands.
type applyResult struct {
	commandResults [][]any
	err            error
}

// applyEntries runs in the applier. The batch is not synced, because the log that reproduces it is. It shares a
// write-ahead log with log compaction, so a crash never keeps a compaction and loses an earlier apply.
func (r *replica) applyEntries(messages []*raftpb.Message) applyResult {
	batch := r.db.NewIndexedBatch()
	defer batch.Close()
	// The loop changes r.log.membership, and replaces r.log, only while the applier is not running.
	state := &consensuspb.AppliedState{Membership: r.log.membership}
	options := pebble.NoSync
	var commandResults [][]any
	for _, message := range messages {
		for _, entry := range message.Entries {
			var results []any
			var err error
			if entry.GetType() == raftpb.EntryConfChange {
				_, state.Membership, err = decodeMembershipChange(entry)
				options = pebble.Sync
			} else {
				results, err = r.applyCommands(batch, entry.Data)
			}
			if err != nil {
				return applyResult{err: fmt.Errorf("applying entry %d: %w", entry.GetIndex(), err)}
			}
			commandResults = append(commandResults, results)
			state.Entry = entryID{entry.GetTerm(), entry.GetIndex()}.encode()
		}
	}
	err := writeMessage(batch, []byte{appliedPrefix}, state)
	if err == nil {
		err = batch.Commit(options)
	}
	if err != nil {
		return applyResult{err: fmt.Errorf("committing entries through %d: %w", state.Entry.Index, err)}
	}
	r.stateMachine.Publish()
	return applyResult{commandResults: commandResults}
}

// applyCommands applies an entry's data: formatVersion, then one field per command. A new leader's entry has no data.
func (g *Group) applyCommands(batch *pebble.Batch, data []byte) ([]any, error) {
	if len(data) == 0 {
		return nil, nil
	}
	if data[0] != formatVersion {
		return nil, fmt.Errorf("format version is %d; this build supports %d", data[0], formatVersion)
	}
	var results []any
	for data = data[1:]; len(data) > 0; {
		command, rest, err := cutField(data)
		if err != nil {
			return nil, err
		}
		result, err := g.stateMachine.Apply(batch, command)
		if err != nil {
			return nil, err
		}
		results, data = append(results, result), rest
	}
	return results, nil
}

func (r *replica) finishApply(result applyResult) error {
	if result.err != nil {
		return result.err
	}
	messages := r.applier.finishBatch()
	var entries []*raftpb.Entry
	for _, message := range messages {
		entries = append(entries, message.Entries...)
	}
	for _, entry := range entries {
		r.log.applied = entryID{entry.GetTerm(), entry.GetIndex()}
		if entry.GetType() == raftpb.EntryConfChange {
			if err := r.applyMembershipChange(entry); err != nil {
				return err
			}
		}
	}
	for _, message := range messages {
		r.deliverResponses(message.Responses)
	}
	if r.leadership == nil && r.softState.RaftState == raft.StateLeader && r.log.applied.term == r.getTerm() {
		r.beginLeadership()
	}
	r.publishStatus()
	if r.leadership != nil {
		for i, entry := range entries {
			r.finishProposals(entry.GetIndex(), result.commandResults[i])
		}
		r.finishReads()
	}
	return nil
}

// retentionPolicy says how much of the applied log a replica keeps.
type retentionPolicy struct {
	// entryCount entries are kept, or as many as fit in byteCount.
	entryCount, byteCount uint64
	// A leader also keeps up to maxByteCount for a member that is receiving a snapshot or was heard within memberTimeout.
	maxByteCount  uint64
	memberTimeout time.Duration
}

var defaultRetention = retentionPolicy{entryCount: 50_000, byteCount: 64 << 20, maxByteCount: 8 << 30, memberTimeout: 5 * time.Minute}

// compactLog deletes the applied entries that the retention policy does not keep, a quarter of the kept number or more at a time.
func (r *replica) compactLog() {
	policy, meanBytes, applied := r.host.config.retention, r.log.getMeanEntryBytes(), r.log.applied.index
	keptCount := min(policy.entryCount, policy.byteCount/meanBytes)
	limits := []uint64{applied - min(applied, keptCount)}
	if r.softState.RaftState == raft.StateLeader {
		oldestKept := applied - min(applied, policy.maxByteCount/meanBytes)
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if r.outgoingSnapshots[id] || time.Since(r.contacts[id].heardAt) < policy.memberTimeout {
				limits = append(limits, max(progress.Match, oldestKept))
			}
		})
	}
	if index := slices.Min(limits); index > r.log.compacted.index+keptCount/4 {
		task := writeTask{deleteFrom: r.log.compacted.index + 1, deleteTo: index + 1}
		r.log.compactThrough(index)
		task.compacted = r.log.compacted.encode()
		r.writer.queued = append(r.writer.queued, task)
	}
}
