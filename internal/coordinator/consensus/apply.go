package consensus

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// applyResult has, for each applied entry, the results of its commands.
type applyResult struct {
	commandResults [][]any
	err            error
}

// applyTask is a run of entries, and the state after the last.
type applyTask struct {
	entries []*raftpb.Entry
	state   *consensuspb.AppliedState
}

// commitEntries tells Raft at once that committed entries are applied, so that elections and changes of the membership do not
// wait for the stores.
func (r *replica) commitEntries(message *raftpb.Message) {
	previous := r.log.getRaftMembership()
	r.log.committedIndex = message.Entries[len(message.Entries)-1].GetIndex()
	if membership := r.log.getRaftMembership(); membership != previous {
		r.changeRaftMembership(previous, membership)
	}
	r.deliverResponses(message.Responses)
}

// queueApply gives an idle applier the next entries that are both committed and durable.
func (r *replica) queueApply() error {
	limit := min(r.log.committedIndex, r.durableIndex)
	if !r.applier.isIdle() || limit <= r.log.applied.Index {
		return nil
	}
	entries, err := r.log.Entries(r.log.applied.Index+1, limit+1, maxApplyingBytes)
	if err != nil {
		return fmt.Errorf("reading the entries after %d: %w", r.log.applied.Index, err)
	}
	lastIndex := entries[len(entries)-1].GetIndex()
	state := &consensuspb.AppliedState{Entry: r.log.getPosition(lastIndex), Membership: r.log.getMembershipAt(lastIndex), BallotStarts: r.log.ballotStarts}
	for _, entry := range entries {
		state.BallotStarts = recordBallot(state.BallotStarts, entryID{Term: entry.GetTerm(), Index: entry.GetIndex()})
	}
	r.applier.queued = []applyTask{{entries, state}}
	return nil
}

// applyEntries runs in the applier, with one task. The batch is not synced, because the log that reproduces it is. It shares a
// write-ahead log with log compaction, so a crash never keeps a compaction and loses an earlier apply.
func (g *Group) applyEntries(tasks []applyTask) applyResult {
	task, batch, options := tasks[0], g.db.NewIndexedBatch(), pebble.NoSync
	defer batch.Close()
	commandResults := make([][]any, len(task.entries))
	for i, entry := range task.entries {
		var err error
		if entry.GetType() == raftpb.EntryConfChange {
			options = pebble.Sync
		} else if commandResults[i], err = g.applyCommands(batch, entry.Data); err != nil {
			return applyResult{err: fmt.Errorf("applying entry %d: %w", entry.GetIndex(), err)}
		} else if slices.ContainsFunc(commandResults[i], needsSync) {
			options = pebble.Sync
		}
	}
	err := writeMessage(batch, []byte{appliedPrefix}, task.state)
	if err == nil {
		err = batch.Commit(options)
	}
	if err != nil {
		return applyResult{err: fmt.Errorf("committing entries through %d: %w", task.state.Entry.Index, err)}
	}
	g.stateMachine.Publish()
	return applyResult{commandResults: commandResults}
}

// needsSync reports whether a command's result asks for a synced apply, because a cold start reads its effect before it can apply the log.
func needsSync(result any) bool {
	synced, ok := result.(interface{ NeedsSync() bool })
	return ok && synced.NeedsSync()
}

func (g *Group) applyCommands(batch *pebble.Batch, data []byte) (results []any, err error) {
	err = decodeCommands(data, func(command []byte) error {
		result, err := g.stateMachine.Apply(batch, command)
		results = append(results, result)
		return err
	})
	return results, err
}

// DecodeCommands passes the state machine's commands in a store's entry to visit.
func DecodeCommands(entry *logstorepb.Entry, visit func(command []byte) error) error {
	if raftpb.EntryType(entry.Type) != raftpb.EntryNormal {
		return nil
	}
	return decodeCommands(entry.Data, visit)
}

// decodeCommands reads an entry's data: formatVersion, then one field per command. A new leader's entry has no data.
func decodeCommands(data []byte, visit func(command []byte) error) error {
	if len(data) == 0 {
		return nil
	}
	if data[0] != formatVersion {
		return fmt.Errorf("format version is %d; this build supports %d", data[0], formatVersion)
	}
	for data = data[1:]; len(data) > 0; {
		command, rest, err := cutField(data)
		if err == nil {
			err = visit(command)
		}
		if err != nil {
			return err
		}
		data = rest
	}
	return nil
}

func (r *replica) finishApply(result applyResult) error {
	if result.err != nil {
		return result.err
	}
	task := r.applier.finishBatch()[0]
	r.log.applied, r.log.ballotStarts = recovery.GetEntryID(task.state.Entry), task.state.BallotStarts
	if task.state.Membership != r.log.membership {
		r.applyMembership(task.state.Membership)
	}
	r.forgetDestroyedStores()
	if r.leadership == nil && r.softState.RaftState == raft.StateLeader && r.log.applied.Term == r.getTerm() {
		r.beginLeadership()
	}
	r.publishStatus()
	if r.leadership != nil {
		for i, entry := range task.entries {
			r.finishProposals(entry.GetIndex(), result.commandResults[i])
		}
		r.finishReads()
	}
	return nil
}
