package shardleader

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// leaderTerm is the lifetime and the clock of one Leader.
type leaderTerm struct {
	*shardAccess

	// termID is random, and identifies this Leader in the catalog.
	termID uint64
	// leaseID identifies this Leader in leases and deadlines. Unlike termID, it does not depend on Config.Seed.
	leaseID uint64
	// ctx is the context of Run, and is set before hasStarted is closed.
	ctx        context.Context
	hasStarted chan struct{}
	// proposals has one unit taken by each call of proposeInTerm, and all of them once Run has returned.
	proposals *semaphore.Weighted
}

// beginTerm commits the commands that must precede all others of a leader. It returns early only if ctx ends.
func (t *leaderTerm) beginTerm(ctx context.Context) {
	for t.Shard.GetMeta().History.GetTermId() != t.termID {
		term := &wire.HistoryCommand{TimeMs: time.Now().UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: t.termID}}
		batch := &catalogpb.CommandBatch{Commands: []*catalogpb.ShardCommand{
			{Command: &catalogpb.ShardCommand_RaiseCopyLimit{RaiseCopyLimit: uint32(t.Settings.GetCopyLimit())}},
			{Command: &catalogpb.ShardCommand_History{History: term}},
			{Command: &catalogpb.ShardCommand_RaiseTarget{RaiseTarget: t.Settings.Target}},
		}}
		_, err := catalog.Propose(ctx, t.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_Batch{Batch: batch}})
		if err == nil || !syncutil.Sleep(ctx, maintenanceInterval) {
			return
		}
	}
}

// waitForTerm returns a context that ends with the term. A command proposed with it is appended only in this term.
func (t *leaderTerm) waitForTerm() context.Context {
	<-t.hasStarted
	return t.ctx
}

// isRunning reports whether the term has begun and not ended.
func (t *leaderTerm) isRunning() bool {
	select {
	case <-t.hasStarted:
		return t.ctx.Err() == nil && cmp.Or(t.RaftTerm, t.ctx).Err() == nil
	default:
		return false
	}
}

// confirmTerm returns nil only if no later Leader of the shard existed when it was called.
func (t *leaderTerm) confirmTerm(ctx context.Context) error {
	if err := t.Group.ConfirmLeadership(ctx); err != nil {
		return err
	}
	// The replica may lead again in a later term, whose changes do not wait for this term's leases.
	if t.waitForTerm().Err() != nil {
		return newTermEndedError()
	}
	return nil
}

func newTermEndedError() error { return link.Errorf(link.CodeNotLeader, "the leader's term has ended") }

// proposeInTerm waits until the outcome is known or the Raft term ends, because a changed object must stay uncacheable for that long.
func (t *leaderTerm) proposeInTerm(command *catalogpb.ShardCommand) (catalog.Result, error) {
	term := t.waitForTerm()
	if t.proposals.Acquire(term, 1) != nil {
		return catalog.Result{}, newTermEndedError()
	}
	defer t.proposals.Release(1)
	raftTerm := cmp.Or(t.RaftTerm, term)
	result, err := catalog.Propose(raftTerm, t.Group, command)
	if err != nil && raftTerm.Err() != nil {
		err = newTermEndedError()
	}
	return result, err
}
