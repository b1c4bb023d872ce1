package operator

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	raftrecovery "github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// lossVoter is no coordinator's address, so a store that is reserved for it refuses every cold start until a new epoch fills it.
	lossVoter = "a new epoch (--accept-loss)"
	// maxFenceRounds bounds the state queries that find further servers to stop.
	maxFenceRounds = 8
)

// freezeHistories halts the coordinators and fences the log stores, so that no group acknowledges a change after its history
// was read. The fence stops the coordinators that this command cannot reach. It ends with a state query of stopped servers only.
func (a *lossAcceptance) freezeHistories(ctx context.Context) error {
	for range maxFenceRounds {
		haltedCount, err := a.haltGroups(ctx)
		if err != nil {
			return err
		}
		fenceCount, err := a.fenceStores(ctx)
		if err != nil || haltedCount+fenceCount == 0 {
			return err
		}
		a.logger.Info("histories frozen", "halted_coordinators", haltedCount, "fenced_logs", fenceCount)
		if err := a.planEpoch(ctx); err != nil {
			return err
		}
	}
	return link.Errorf(link.CodeUnavailable, "the log stores %v are not fenced after %d attempts; stop the former coordinators", a.report.LogStores, maxFenceRounds)
}

// haltGroups halts the coordinators that have a replica which is not halted.
func (a *lossAcceptance) haltGroups(ctx context.Context) (haltedCount int, err error) {
	for address, status := range a.stateQuery.coordinators {
		if !slices.ContainsFunc(status.Replicas, func(replica *wire.ReplicaStatus) bool { return replica.HaltReason == "" }) {
			continue
		}
		if _, err := wire.HaltGroups.Call(ctx, a.getServer(address), &wire.Empty{}); err != nil {
			return 0, fmt.Errorf("halt the groups on %s: %w", address, err)
		}
		haltedCount++
	}
	return haltedCount, nil
}

// fenceStores returns the number of its requests. The next state query shows any that a concurrent cold start has superseded.
func (a *lossAcceptance) fenceStores(ctx context.Context) (requestCount int, err error) {
	highestTerm, _ := a.stateQuery.findHighestPosition()
	var calls errgroup.Group
	for address, states := range a.stateQuery.stores {
		for groupID, state := range states {
			if state.RestoreVoter == lossVoter && state.RestoreBallot == state.Ballot && state.Last.GetTerm() < state.Ballot {
				continue
			}
			requestCount++
			request := &logstorepb.FenceRequest{
				GroupId: groupID, Ballot: raftrecovery.MakeBallotAbove(highestTerm, 0), Voter: lossVoter, IsRestore: true, ObservedBallot: state.Ballot,
			}
			calls.Go(func() error {
				if _, err := logstore.FenceMethod.Call(ctx, a.getServer(address), request); err != nil {
					return fmt.Errorf("fence group %d on %s, which can also be stopped to discard its history: %w", groupID, address, err)
				}
				return nil
			})
		}
	}
	return requestCount, calls.Wait()
}
