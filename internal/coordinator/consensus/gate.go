package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/replicator"
)

// gate is the state with which Raft's leader of one term holds committed entries back until the log stores have them.
type gate struct {
	// startIndex is the first entry of term.
	term, startIndex uint64
	replicator       *replicator.Replicator
	cancel           context.CancelFunc
	progress         map[string]replicator.Progress
	// announcedIndex is the commit index that the replicator has. latestCommit, which any goroutine may read, led up to it.
	announcedIndex uint64
	latestCommit   atomic.Pointer[entryBatch]

	// The last and the applied membership, and intended, gave the replicator its stores.
	membership, appliedMembership *logstorepb.Configuration
	intended                      *intendedStores
	// advancedAt is when no committed entry was waiting, or the durable index last rose.
	advancedAt time.Time
}

type intendedStores struct {
	addresses []string
	isTrial   bool
}

// destroyedStores is an operator's confirmation. It lasts until an entry after lastIndex is applied.
type destroyedStores struct {
	addresses []string
	lastIndex uint64
}

// SetStores sets the one to three log stores toward which this replica moves the group whenever it leads. In a trial cluster,
// a cold start ignores that stores and voters share hosts.
func (g *Group) SetStores(addresses []string, isTrial bool) {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	if current := g.intendedStores.Load(); current == nil || current.isTrial != isTrial || !slices.Equal(current.addresses, addresses) {
		g.intendedStores.Store(&intendedStores{addresses, isTrial})
	}
}

// ConfirmDestroyed states that the stores at addresses have lost their disks. Until the group applies entries again, a cold
// start of this replica counts them as empty, and as the leader it replaces them without their quorum.
func (g *Group) ConfirmDestroyed(addresses []string) {
	// An error here means that the replica has stopped.
	_ = g.callInLoop(g.ctx, func(r *replica) error {
		r.destroyed = destroyedStores{slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.destroyed.addresses, addresses)))), r.log.last.Index}
		r.logger.Warn("an operator has confirmed that log stores are destroyed", "stores", addresses)
		return nil
	})
}

// forgetDestroyedStores keeps a confirmation from covering a later store at the same address.
func (r *replica) forgetDestroyedStores() {
	if r.log.applied.Index > r.destroyed.lastIndex && r.log.applied.Term == r.getTerm() {
		r.destroyed = destroyedStores{}
	}
}

// followLeadership makes r.gate match Raft's state.
func (r *replica) followLeadership() {
	isLeader := r.softState.RaftState == raft.StateLeader
	if r.gate != nil && (!isLeader || r.gate.term != r.getTerm()) {
		r.gate.cancel()
		r.gate = nil
	}
	if r.gate != nil || !isLeader {
		return
	}
	ctx, cancel := context.WithCancel(r.ctx)
	started := &gate{term: r.getTerm(), startIndex: r.log.termStarts[len(r.log.termStarts)-1].Index, cancel: cancel, advancedAt: time.Now()}
	started.announcedIndex = r.log.committedIndex
	started.replicator = replicator.New(replicator.Config{
		GroupID: r.id, Authority: &logstorepb.Authority{Ballot: r.member.Ballot, LossBallot: r.log.membership.LossBallot},
		Pool: r.host.config.Pool, Confirmer: r.host.confirmer, Windows: r.host.storeWindows,
		Logger: r.logger, Source: logSource{r.Group, started}, Notify: func() { syncutil.Notify(r.storeWakeup) },
	})
	r.gate, r.durableIndex = started, max(r.durableIndex, recovery.ComputeInitialCommit(r.log.applied.Index, r.log.pendingMemberships))
	r.goroutines.Go(func() { started.replicator.Run(ctx) })
}

// advanceGate tells the replicator what to send, and raises the durable index.
func (r *replica) advanceGate() {
	gate := r.gate
	if gate == nil {
		return
	}
	membership, intended := r.log.getLastMembership(), r.intendedStores.Load()
	if r.log.applied.Term < recovery.FirstBallot {
		intended = nil // Entries without hashes could follow a snapshot.
	}
	if membership != gate.membership || r.log.membership != gate.appliedMembership || intended != gate.intended {
		gate.membership, gate.appliedMembership, gate.intended = membership, r.log.membership, intended
		gate.replicator.SetUnfillableStores(recovery.ListUnfillableStores(r.log.membership, r.log.pendingMemberships))
		gate.replicator.SetStores(recovery.ListStores(membership, cmp.Or(intended, &intendedStores{}).addresses...))
	}
	if gate.announcedIndex != r.log.committedIndex {
		// After an error the batch is nil, and the replicator's own read reports it.
		batch, _ := r.readCommittedEntries(gate.announcedIndex, logstore.MaxBatchBytes)
		gate.latestCommit.Store(batch)
		gate.announcedIndex = r.log.committedIndex
	}
	gate.replicator.Advance(r.log.committedIndex, r.log.applied.Index)
	index := recovery.ComputeDurableIndex(membership, gate.startIndex, r.log.hardState.GetCommit(), func(store string) uint64 { return gate.progress[store].SyncedIndex })
	if index > r.durableIndex || r.durableIndex >= r.log.committedIndex {
		r.durableIndex, gate.advancedAt = max(index, r.durableIndex), time.Now()
	}
}

func (r *replica) handleStoreProgress() error {
	if r.gate == nil {
		return nil
	}
	r.gate.progress = r.gate.replicator.GetProgress()
	for address, progress := range r.gate.progress {
		if progress.HigherBallot > r.member.Ballot {
			r.logger.Info("a log store has a higher ballot", "store", address)
			return r.leaveRaft(progress.HigherBallot)
		}
		if progress.Conflict != nil {
			return r.halt(fmt.Sprintf("the log store %s has another history than %s: %v", address, r.address, progress.Conflict))
		}
		// A crash can have undone the apply of this entry, and the store accepts no earlier snapshot.
		if moved := progress.Relocation; moved != nil && r.log.hasPosition(moved) {
			r.durableIndex = max(r.durableIndex, moved.Index)
		}
	}
	r.confirmReads()
	return nil
}

// planStoreChange returns the leader's next membership on the way to the intended stores, or nil.
func (r *replica) planStoreChange() *logstorepb.Configuration {
	current, intended := r.log.getLastMembership(), cmp.Or(r.gate.intended, &intendedStores{})
	if r.log.committedIndex < max(current.Index, r.gate.startIndex) { // Raft would refuse the change.
		return nil
	}
	return recovery.StoreChange{
		Current: current, IsApplied: r.leadership != nil && current == r.log.membership,
		Intended: intended.addresses, IsTrial: intended.isTrial, Destroyed: r.destroyed.addresses,
		IsFilled: func(store string) bool {
			progress := r.gate.progress[store]
			return progress.Err == nil && progress.SyncedIndex >= max(1, r.commitHistory[0])
		},
	}.Plan()
}

func (r *replica) getWaitReason() string {
	if r.gate != nil && time.Since(r.gate.advancedAt) > stallTimeout {
		return "committed entries wait for a write quorum of the log stores"
	}
	return r.recovery.waitReason
}
