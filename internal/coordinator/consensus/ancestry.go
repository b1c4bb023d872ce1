package consensus

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// CompareAncestries orders histories by their accepted losses and then as Raft does. Only the greater can contain the other.
// It reads no BallotStarts.
func CompareAncestries(a, b *logstorepb.Ancestry) int {
	return cmp.Or(cmp.Compare(a.LossBallot, b.LossBallot), cmp.Compare(a.Last.GetTerm(), b.Last.GetTerm()), cmp.Compare(a.Last.GetIndex(), b.Last.GetIndex()))
}

// ContainsHistory reports whether history is known to have every committed entry of other, whose BallotStarts it does not read.
// A history that goes back continues in a new ballot, and within a ballot the later log has all that was committed.
func ContainsHistory(history, other *logstorepb.Ancestry) bool {
	return history.LossBallot == other.LossBallot && CompareAncestries(history, other) >= 0 && isInBallots(history.BallotStarts, recovery.GetEntryID(other.Last))
}

// EncodeAncestry returns the form that the messages of package wire have, which peers share and so cannot import the type.
func EncodeAncestry(ancestry *logstorepb.Ancestry) []byte {
	encoded, _ := proto.Marshal(ancestry) // Only a string can make it fail.
	return encoded
}

// DecodeAncestry returns nil, for an unknown history, if encoded is empty or invalid.
func DecodeAncestry(encoded []byte) *logstorepb.Ancestry {
	ancestry := &logstorepb.Ancestry{}
	if proto.Unmarshal(encoded, ancestry) != nil || ancestry.Last == nil {
		return nil
	}
	return ancestry
}

func describeAppliedState(state *consensuspb.AppliedState) *logstorepb.Ancestry {
	return &logstorepb.Ancestry{Last: recovery.GetEntryID(state.Entry).Encode(), BallotStarts: state.BallotStarts, LossBallot: state.Membership.GetLossBallot()}
}

// GetAncestry describes the replica's whole log. Its last index is zero if the replica is empty.
func (s Status) GetAncestry() *logstorepb.Ancestry {
	return &logstorepb.Ancestry{Last: s.last.Encode(), BallotStarts: s.ballotStarts, LossBallot: s.LossBallot}
}

// listBallotStarts includes the ballots that have no applied entry yet.
func (l *raftLog) listBallotStarts() []*logstorepb.Position {
	starts := l.ballotStarts
	for _, start := range l.termStarts[l.findTermStart(l.applied.Index)+1:] {
		starts = recordBallot(starts, start)
	}
	return starts
}

// ReadStoreAncestry describes the log of a store, which has reported state.
func ReadStoreAncestry(ctx context.Context, store link.Caller, groupID uint32, state *logstorepb.State) (*logstorepb.Ancestry, error) {
	snapshot, applied := logstore.GetNewestSnapshot(state), &consensuspb.AppliedState{}
	if err := proto.Unmarshal(snapshot.Metadata, applied); err != nil {
		return nil, fmt.Errorf("decoding the snapshot's metadata: %w", err)
	}
	ancestry := describeAppliedState(applied)
	ancestry.Last = recovery.GetEntryID(state.Last).Encode()
	if recovery.GetBallot(state.Last.Term) == recovery.GetBallot(snapshot.Position.Term) {
		return ancestry, nil
	}
	return ancestry, logstore.ReadEntries(ctx, store, groupID, snapshot.Position, state.Last, func(entries []logstore.StoredEntry) error {
		for _, stored := range entries {
			ancestry.BallotStarts = recordBallot(ancestry.BallotStarts, recovery.GetEntryID(stored.Position))
		}
		return nil
	})
}
