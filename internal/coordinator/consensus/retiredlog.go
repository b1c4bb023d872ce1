package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// DeleteRetiredLog makes the store at address delete its log of the group, and keep only where the group has moved. It fails
// unless this replica leads and does not use that store, and every current store has all of that log.
func (g *Group) DeleteRetiredLog(ctx context.Context, address string) error {
	reply := g.makeCall(ctx, recovery.Call{Address: address, Report: &logstorepb.ReportRequest{GroupIds: []uint32{g.id}}})
	if reply.Err != nil || !logstore.IsFilled(reply.Store) {
		return reply.Err
	}
	var request *logstorepb.DeleteRequest
	var refusal error
	err := g.callInLoop(ctx, func(r *replica) error {
		if refusal = r.checkRetiredLog(address, reply.Store.Last); refusal == nil {
			request = &logstorepb.DeleteRequest{
				GroupId: r.id, Authority: &logstorepb.Authority{Ballot: r.member.Ballot}, ObservedLast: reply.Store.Last,
				Relocation: &logstorepb.Relocation{Position: r.log.getPosition(r.log.applied.Index), Stores: r.log.membership.Stores},
			}
		}
		return nil
	})
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	result, err := logstore.DeleteMethod.Call(ctx, g.host.config.Pool.Get(address), request)
	if err == nil && result.Outcome != logstore.Accepted {
		err = fmt.Errorf("the log store %s has answered %v", address, result.Outcome)
	}
	return err
}

// checkRetiredLog returns nil if the log that ends at last, on the store at address, has nothing that the group could need.
func (r *replica) checkRetiredLog(address string, last *logstorepb.Position) error {
	// A leadership has applied an entry of its term, so no earlier leader's change of stores can still take effect.
	if r.leadership == nil {
		return r.newNotLeaderError(r.getLeaderAddress())
	}
	membership := r.log.membership
	lacksLog := func(store string) bool {
		progress := r.gate.progress[store]
		return progress.Err != nil || progress.SyncedIndex < max(last.Index, membership.Index)
	}
	switch {
	case len(r.log.pendingMemberships) > 0 || len(membership.OldStores) > 0 || len(membership.Stores) == 0:
		return errors.New("the group's members or log stores are changing")
	case slices.Contains(recovery.ListStores(membership, cmp.Or(r.intendedStores.Load(), &intendedStores{}).addresses...), address):
		return fmt.Errorf("the group uses the log store %s", address)
	case slices.ContainsFunc(membership.Stores, lacksLog):
		return fmt.Errorf("one of the log stores %v is not current", membership.Stores)
	case !r.log.hasAppliedPosition(last):
		return fmt.Errorf("the log ends at %s, which is not known to be in the group's history, so it may have the only copy of lost changes", logstore.FormatPosition(last))
	}
	return nil
}

func (l *raftLog) hasAppliedPosition(position *logstorepb.Position) bool {
	return position.Index <= l.applied.Index && l.hasPosition(position)
}

// hasPosition is stricter than containsPosition: it fails for a position that precedes an accepted loss or the recorded ballots.
func (l *raftLog) hasPosition(position *logstorepb.Position) bool {
	return position.Term >= l.membership.LossBallot && len(l.ballotStarts) > 0 && position.Index >= l.ballotStarts[0].Index &&
		l.containsPosition(Position{position.Term, position.Index, position.Hash})
}
