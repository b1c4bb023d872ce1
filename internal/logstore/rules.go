package logstore

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// The outcomes of a request.
const (
	Accepted      = logstorepb.Outcome_OUTCOME_ACCEPTED
	Superseded    = logstorepb.Outcome_OUTCOME_SUPERSEDED
	Unmatched     = logstorepb.Outcome_OUTCOME_UNMATCHED
	NeedsSnapshot = logstorepb.Outcome_OUTCOME_NEEDS_SNAPSHOT
	Conflict      = logstorepb.Outcome_OUTCOME_CONFLICT
)

// Log is what one store has of one group.
type Log interface {
	// GetState returns nil for a group that the store has never heard of.
	GetState() *logstorepb.State
	// ReadPosition returns the position of an entry after the older snapshot, up to State.Last.
	ReadPosition(index uint64) (*logstorepb.Position, error)
}

// StoredEntry is an entry and its position.
type StoredEntry struct {
	Entry    *logstorepb.Entry
	Position *logstorepb.Position
}

// Decision is a request's outcome, and the change that the store must sync atomically before it answers.
type Decision struct {
	Outcome logstorepb.Outcome
	// State is the result of Log.GetState itself if nothing changes. Entries and snapshots outside it can be deleted.
	State *logstorepb.State
	// Entries replace any stored entries with their indexes.
	Entries []StoredEntry
}

// GetResult returns the answer to the request.
func (d Decision) GetResult() *logstorepb.Result {
	return &logstorepb.Result{Outcome: d.Outcome, State: d.State}
}

// ClearLog returns the state of a store that lost its entries or snapshots, but still knows its fences and its relocation.
func ClearLog(state *logstorepb.State) *logstorepb.State {
	return &logstorepb.State{Ballot: state.GetBallot(), RestoreBallot: state.GetRestoreBallot(), RestoreVoter: state.GetRestoreVoter(), Relocation: state.GetRelocation()}
}

// copyState returns a copy, at ballot, that shares its messages and slices with state.
func copyState(state *logstorepb.State, ballot uint64) *logstorepb.State {
	next := ClearLog(state)
	next.Ballot, next.TimeMs, next.AppendedBytes = ballot, state.GetTimeMs(), state.GetAppendedBytes()
	next.Snapshots, next.Configurations = state.GetSnapshots(), state.GetConfigurations()
	next.Last, next.Applied = state.GetLast(), state.GetApplied()
	return next
}

// ContainsPosition reports whether position is in the part of the history that log still has.
func ContainsPosition(log Log, position *logstorepb.Position) (bool, error) {
	state, index := log.GetState(), position.GetIndex()
	switch {
	case !IsFilled(state):
		return false, nil
	case index >= state.Last.Index:
		return IsSamePosition(position, state.Last), nil
	case index <= state.Snapshots[0].Position.Index:
		return IsSamePosition(position, state.Snapshots[0].Position), nil
	}
	stored, err := log.ReadPosition(index)
	return err == nil && IsSamePosition(position, stored), err
}

// DecideFence decides a FenceRequest.
func DecideFence(state *logstorepb.State, request *logstorepb.FenceRequest) Decision {
	isReserved := state.GetLast().GetTerm() < state.GetRestoreBallot() && request.Voter != state.GetRestoreVoter()
	if request.Ballot <= state.GetBallot() || isReserved && !request.IsRestore || request.IsRestore && request.ObservedBallot != state.GetBallot() {
		return Decision{Outcome: Superseded, State: state}
	}
	next := copyState(state, request.Ballot)
	if request.IsRestore {
		next.RestoreBallot, next.RestoreVoter = request.Ballot, request.Voter
	}
	return Decision{Outcome: Accepted, State: next}
}

// DecideConfirm decides a ConfirmRequest. A store that is not filled may have forgotten a fence, so it confirms nothing.
func DecideConfirm(state *logstorepb.State, request *logstorepb.ConfirmRequest) Decision {
	switch ballot := request.GetAuthority().GetBallot(); {
	case ballot < state.GetBallot():
		return Decision{Outcome: Superseded, State: state}
	case !IsFilled(state):
		return Decision{Outcome: NeedsSnapshot, State: state}
	case ballot > state.Ballot:
		return Decision{Outcome: Unmatched, State: state}
	}
	return Decision{Outcome: Accepted, State: state}
}

// isProtected reports whether a sender at ballot whose history differs at index contradicts what the store must keep.
// An entry of the sender's ballot shows that the whole log is committed in it.
func isProtected(state *logstorepb.State, index, ballot uint64) bool {
	return index <= state.Applied.Index || state.Last.Term >= ballot
}

func isLossAccepted(state *logstorepb.State, authority *logstorepb.Authority) bool {
	return state.Last.Term < authority.GetLossBallot()
}

// compareHistories compares the store's log with the history that ends at position. If neither result is true, the
// position is outside the log, or conflicts only with a tail that the sender may truncate.
func compareHistories(log Log, position *logstorepb.Position, ballot uint64) (isContained, isConflict bool, err error) {
	state := log.GetState()
	if isContained, err = ContainsPosition(log, position); isContained || err != nil {
		return isContained, false, err
	}
	if position.Index >= state.Snapshots[0].Position.Index && position.Index <= state.Last.Index {
		return false, isProtected(state, position.Index, ballot), nil
	}
	return false, areContradictory(position, state.Applied) || state.Last.Term >= ballot && areContradictory(position, state.Last), nil
}

// computeChain returns request.Previous, without an entry, and then each entry with its position.
func computeChain(request *logstorepb.AppendRequest) ([]StoredEntry, error) {
	position := request.Previous
	if len(position.GetHash()) != HashSize {
		return nil, link.Errorf(link.CodeInvalid, "previous has a hash of %d bytes; expected %d", len(position.GetHash()), HashSize)
	}
	chain := append(make([]StoredEntry, 0, len(request.Entries)+1), StoredEntry{Position: position})
	for _, entry := range request.Entries {
		if entry.GetIndex() != position.Index+1 || entry.GetIndex() == 0 || entry.Term < position.Term {
			return nil, link.Errorf(link.CodeInvalid, "an entry with index %d and term %#x cannot follow %s", entry.GetIndex(), entry.GetTerm(), FormatPosition(position))
		}
		if entry.Configuration != nil && entry.Configuration.Index != entry.Index {
			return nil, link.Errorf(link.CodeInvalid, "entry %d has a configuration with index %d", entry.Index, entry.Configuration.Index)
		}
		position = ComputePosition(position, entry)
		chain = append(chain, StoredEntry{entry, position})
	}
	return chain, nil
}

// DecideAppend decides an AppendRequest. Its errors are those of log, and CodeInvalid for a malformed request.
func DecideAppend(log Log, request *logstorepb.AppendRequest) (Decision, error) {
	state, ballot := log.GetState(), request.GetAuthority().GetBallot()
	chain, err := computeChain(request)
	switch {
	case err != nil:
		return Decision{}, err
	case ballot < state.GetBallot():
		return Decision{Outcome: Superseded, State: state}, nil
	case !IsFilled(state):
		return Decision{Outcome: NeedsSnapshot, State: state}, nil
	}
	// The hashes are chained, so the last shared position stands for all earlier ones.
	for offset, element := range slices.Backward(chain) {
		isContained, isConflict, err := compareHistories(log, element.Position, ballot)
		switch {
		case err != nil:
			return Decision{}, err
		case isContained:
			return acceptEntries(log, request, chain[offset:])
		case isConflict && isLossAccepted(state, request.Authority):
			return Decision{Outcome: NeedsSnapshot, State: state}, nil
		case isConflict:
			return Decision{Outcome: Conflict, State: state}, nil
		}
	}
	return Decision{Outcome: Unmatched, State: state}, nil
}

// acceptEntries continues the log with chain, of which it has only the first position.
func acceptEntries(log Log, request *logstorepb.AppendRequest, chain []StoredEntry) (Decision, error) {
	state, shared, end := log.GetState(), chain[0].Position, chain[len(chain)-1].Position
	next := copyState(state, request.GetAuthority().GetBallot())
	if len(chain) > 1 {
		next.Last = end
		next.Configurations = slices.Clip(next.Configurations[:findConfiguration(next.Configurations, shared.Index)+1])
	}
	for _, added := range chain[1:] {
		next.AppendedBytes += EstimateEntryBytes(added.Entry)
		if added.Entry.Configuration != nil {
			next.Configurations = append(next.Configurations, added.Entry.Configuration)
		}
	}
	if index := min(request.AppliedIndex, end.Index); index > state.Applied.Index {
		var err error
		if index >= shared.Index {
			next.Applied = chain[index-shared.Index].Position
		} else if next.Applied, err = log.ReadPosition(index); err != nil {
			return Decision{}, err
		}
		next.Configurations = next.Configurations[findConfiguration(next.Configurations, index):]
	}
	if end.Index == next.Last.Index {
		next.TimeMs = cmp.Or(request.TimeMs, state.TimeMs)
	}
	if len(chain) == 1 && next.Ballot == state.Ballot && next.Applied == state.Applied && next.TimeMs == state.TimeMs {
		next = state
	}
	return Decision{Outcome: Accepted, State: next, Entries: chain[1:]}, nil
}

// findConfiguration returns the offset of the configuration that is in force at index, which is not before State.Applied.
func findConfiguration(configurations []*logstorepb.Configuration, index uint64) int {
	offset := len(configurations) - 1
	for offset > 0 && configurations[offset].Index > index {
		offset--
	}
	return offset
}

// DecideInstall decides an InstallRequest whose snapshot has sizeBytes. Only the last chunk's decision may be carried
// out; that of an earlier one shows whether the transfer is worth continuing.
func DecideInstall(log Log, request *logstorepb.InstallRequest, sizeBytes uint64) (Decision, error) {
	state, ballot, position := log.GetState(), request.GetAuthority().GetBallot(), request.GetSnapshot().GetPosition()
	if len(position.GetHash()) != HashSize || request.Snapshot.Configuration == nil {
		return Decision{}, link.Errorf(link.CodeInvalid, "the snapshot at %s needs a configuration and a hash of %d bytes", FormatPosition(position), HashSize)
	}
	if ballot < state.GetBallot() {
		return Decision{Outcome: Superseded, State: state}, nil
	}
	next := copyState(state, ballot)
	snapshot := &logstorepb.Snapshot{
		Position: position, Configuration: request.Snapshot.Configuration, Metadata: request.Snapshot.Metadata,
		SizeBytes: sizeBytes, AppendedBytes: next.AppendedBytes, FileId: request.Snapshot.FileId,
	}
	if IsFilled(state) {
		isContained, isConflict, err := compareHistories(log, position, ballot)
		switch {
		case err != nil:
			return Decision{}, err
		case isContained:
			addSnapshot(next, snapshot)
			return Decision{Outcome: Accepted, State: next}, nil
		case isLossAccepted(state, request.Authority):
		case isConflict:
			return Decision{Outcome: Conflict, State: state}, nil
		case position.Index <= state.Applied.Index:
			return Decision{Outcome: Unmatched, State: state}, nil
		}
	}
	// A deposed leader's snapshot would show old disks a current store without its successors.
	if moved := state.GetRelocation().GetPosition(); moved != nil && moved.Term >= request.Authority.GetLossBallot() {
		if areContradictory(position, moved) {
			return Decision{Outcome: Conflict, State: state}, nil
		} else if position.Index < moved.Index {
			return Decision{Outcome: Unmatched, State: state}, nil
		}
	}
	next.Relocation = nil
	next.Snapshots, next.Configurations = []*logstorepb.Snapshot{snapshot}, []*logstorepb.Configuration{snapshot.Configuration}
	next.Last, next.Applied, next.TimeMs = position, position, request.TimeMs
	return Decision{Outcome: Accepted, State: next}, nil
}

// DecideDelete decides a DeleteRequest. Its error is CodeInvalid, for a malformed request.
func DecideDelete(state *logstorepb.State, request *logstorepb.DeleteRequest) (Decision, error) {
	ballot, moved := request.GetAuthority().GetBallot(), request.GetRelocation().GetPosition()
	switch {
	case len(moved.GetHash()) != HashSize || len(request.Relocation.Stores) == 0 || moved.Index < request.ObservedLast.GetIndex():
		return Decision{}, link.Errorf(link.CodeInvalid, "the relocation at %s needs stores, a hash of %d bytes and an index of at least %d",
			FormatPosition(moved), HashSize, request.ObservedLast.GetIndex())
	case ballot < state.GetBallot():
		return Decision{Outcome: Superseded, State: state}, nil
	case !IsFilled(state) || !IsSamePosition(state.Last, request.ObservedLast):
		return Decision{Outcome: Unmatched, State: state}, nil
	}
	next := ClearLog(state)
	next.Ballot, next.Relocation = ballot, request.Relocation
	return Decision{Outcome: Accepted, State: next}, nil
}

// addSnapshot replaces the older snapshot of state with one that is on its chain, unless it has a later one.
func addSnapshot(state *logstorepb.State, snapshot *logstorepb.Snapshot) {
	index := snapshot.Position.Index
	if newest := GetNewestSnapshot(state); index > newest.Position.Index {
		state.Snapshots = []*logstorepb.Snapshot{newest, snapshot}
	}
	if index > state.Applied.Index {
		state.Applied, state.Configurations = snapshot.Position, state.Configurations[findConfiguration(state.Configurations, index):]
	}
}
