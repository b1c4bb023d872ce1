package consensus

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
)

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
