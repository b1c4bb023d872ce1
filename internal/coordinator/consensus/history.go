package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// maxRecordedBallots bounds AppliedState.BallotStarts, which every apply writes.
const maxRecordedBallots = 64

// ErrOutsideHistory means that a replica applied an entry that the group has lost.
var ErrOutsideHistory = errors.New("the position is outside the group's history")

// Position identifies an applied entry and, by Hash, the history up to it. Hash may be cut to a prefix, or be empty.
type Position struct {
	Term, Index uint64
	Hash        []byte
}

// GetPosition returns the last applied entry.
func (g *Group) GetPosition() Position {
	g.statusMutex.Lock()
	defer g.statusMutex.Unlock()
	return Position{g.appliedEntry.Term, g.appliedEntry.Index, bytes.Clone(g.appliedHash[:])}
}

// CheckPosition returns ErrOutsideHistory unless position, which some replica has applied, is in the group's history. A
// position passes if it precedes an accepted loss or the recorded ballots. Any other error means that this replica cannot tell.
func (g *Group) CheckPosition(ctx context.Context, position Position) error {
	var isContained bool
	check := func(r *replica) error { isContained = r.log.containsPosition(position); return nil }
	if err := g.callInLoop(ctx, check); err != nil || isContained {
		return err
	}
	if err := g.ConfirmLeadership(ctx); err != nil {
		return err
	}
	if err := g.callInLoop(ctx, check); err != nil || isContained {
		return err
	}
	return fmt.Errorf("entry %d of term %d: %w", position.Index, position.Term, ErrOutsideHistory)
}

func (l *raftLog) containsPosition(position Position) bool {
	entry := entryID{Term: position.Term, Index: position.Index}
	switch {
	case entry.Term < l.membership.GetLossBallot():
		return true
	case entry.Index > l.last.Index:
		return false
	case entry.Index < l.compacted.Index || entry.Term < recovery.FirstBallot:
		return isInBallots(l.ballotStarts, entry)
	default:
		return l.hasEntry(entry) && bytes.HasPrefix(l.hashes[entry.Index-l.compacted.Index][:], position.Hash)
	}
}

func (l *raftLog) getTrustedBallot() uint64 {
	for _, start := range slices.Backward(l.ballotStarts) {
		if recovery.IsTrusted(start.Term) {
			return recovery.GetBallot(start.Term)
		}
	}
	return 0
}

// isInBallots reports whether a history has an entry of the same ballot at entry's index. A history that goes back continues
// in a new ballot, so that identifies a compacted entry. All entries of releases without ballots count as one ballot.
func isInBallots(starts []*logstorepb.Position, entry entryID) bool {
	for _, start := range slices.Backward(starts) {
		if start.Index <= entry.Index {
			return recovery.GetBallot(start.Term) == recovery.GetBallot(entry.Term)
		}
	}
	return entry.Term < recovery.FirstBallot || len(starts) == maxRecordedBallots
}

// recordBallot returns starts, or a copy that includes entry if that is the first of its ballot.
func recordBallot(starts []*logstorepb.Position, entry entryID) []*logstorepb.Position {
	if entry.Term < recovery.FirstBallot || len(starts) > 0 && starts[len(starts)-1].Term >= recovery.GetBallot(entry.Term) {
		return starts
	}
	return append(slices.Clone(starts[max(0, len(starts)+1-maxRecordedBallots):]), entry.Encode())
}
