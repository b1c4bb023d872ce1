package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// writeTask is a change to the stored log. Every field is optional.
type writeTask struct {
	// deleteFrom and deleteTo are a half-open range of indexes, deleted before entries are written.
	deleteFrom, deleteTo uint64
	entries              []*raftpb.Entry
	compacted            *logstorepb.Position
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
		task.deleteTo = r.log.last.Index + 1
		if err := r.log.appendEntries(task.entries); err != nil {
			return err
		}
		task.deleteFrom = r.log.last.Index + 1
	}
	switch count := len(r.writer.queued); {
	case !mustSync && r.writer.isIdle():
		r.deliverResponses(task.responses)
	case !mustSync && count > 0:
		r.writer.queued[count-1].addResponses(task.responses)
	case mustSync || len(task.responses) > 0:
		r.writer.queued = append(r.writer.queued, task)
	}
	return nil
}

// addResponses replaces the earlier responses of the same kind, so that the messages that arrive during a stalled write take no memory.
func (t *writeTask) addResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		t.responses = append(slices.DeleteFunc(t.responses, func(earlier *raftpb.Message) bool {
			return earlier.GetTo() == response.GetTo() && earlier.GetType() == response.GetType() && earlier.GetReject() == response.GetReject() &&
				earlier.GetTerm() == response.GetTerm() && earlier.Snapshot == nil && (earlier.GetIndex() <= response.GetIndex() || earlier.GetReject())
		}), response)
	}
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
