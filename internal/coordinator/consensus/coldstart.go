package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// stateQueryTimeout bounds a call that needs no disk, and fenceTimeout one that syncs a ballot.
	stateQueryTimeout = time.Second
	fenceTimeout      = 5 * time.Second
	// slowStoreTimeout is how much longer than its quorum a store may take for a fence. The leader fences a slower one later.
	slowStoreTimeout = 250 * time.Millisecond
)

var errIncarnationEnded = errors.New("the replica has seen a higher ballot")

// runAttempt makes the calls of one attempt to recover. It runs outside the Raft loop.
func (g *Group) runAttempt(options recovery.Options) *recovery.Attempt {
	// The delay lets the stores that an old disk does not know announce themselves.
	if !options.IsStoreless && (options.MayPreempt || options.Own.IsNew) {
		options.PossibleStores, options.FilledStores = g.host.config.ListPossibleStores(g.id), g.host.config.ListFilledStores(g.id)
		options.MayLackStores = g.host.config.MayLackStores(g.id)
	}
	ctx, cancel := context.WithCancel(g.ctx)
	fenceContext, cancelFences := context.WithCancel(ctx)
	defer cancelFences()
	replies, outstandingCount := make(chan recovery.Reply), 0
	attempt, calls := recovery.Start(options)
	for !attempt.IsDone() {
		g.isColdStarting.Store(attempt.IsColdStarting())
		for _, call := range calls {
			outstandingCount++
			callContext := ctx
			if call.Fence != nil {
				callContext = fenceContext
			}
			go func() { replies <- g.makeCall(callContext, call) }()
		}
		calls = attempt.HandleReply(<-replies)
		if outstandingCount--; attempt.HasFencedQuorum() {
			time.AfterFunc(slowStoreTimeout, cancelFences)
		}
	}
	g.isColdStarting.Store(false)
	cancel()
	for range outstandingCount {
		<-replies
	}
	if attempt.IsColdStarting() && attempt.Err == nil {
		ballot := g.GetStatus().Ballot
		g.logger.Info("cold start finished", "ballot", ballot)
		if recovery.IsTrusted(ballot) {
			g.logger.Warn("--trust-disk has overridden the quorum of log stores; if the voters' disks are old, changes are lost")
		}
	}
	return attempt
}

func (g *Group) makeCall(ctx context.Context, call recovery.Call) recovery.Reply {
	reply := recovery.Reply{Call: call}
	if call.Install != nil {
		if err := g.installLog(ctx, call.Address, call.Install); err != nil {
			reply.Err = fmt.Errorf("installing the log of %s: %w", call.Address, err)
		}
		return reply
	}
	timeout := stateQueryTimeout
	if call.Fence != nil || call.StateQuery.GetBallot() != 0 {
		timeout = fenceTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, g.scaleDuration(timeout))
	defer cancel()
	switch pool := g.host.config.Pool; {
	case call.StateQuery != nil && call.Address == g.host.config.Address:
		reply.Answer, reply.Err = g.host.handleStateQuery(ctx, call.StateQuery)
	case call.StateQuery != nil:
		request := proto.CloneOf(call.StateQuery)
		// The first cold start of an accepted loss, which has no stores yet, must not meet the replaced history.
		if status := g.GetStatus(); len(status.Stores) > 0 {
			request.LossBallot = status.LossBallot
		}
		reply.Answer, reply.Err = stateQueryMethod.Call(ctx, pool.Get(call.Address), request)
	case call.Report != nil:
		// A gateway of a release without stores does not know the method, and has no log.
		response, err := logstore.ReportMethod.Call(ctx, pool.Get(call.Address), call.Report)
		if reply.Store = cmp.Or(response.GetStates()[g.id], &logstorepb.State{}); link.GetCode(err) != link.CodeInvalid {
			reply.Err = err
		}
	default:
		var result *logstorepb.Result
		if result, reply.Err = logstore.FenceMethod.Call(ctx, pool.Get(call.Address), call.Fence); result.GetOutcome() == logstorepb.Outcome_OUTCOME_ACCEPTED {
			reply.Store = result.State
		}
	}
	return reply
}

// logInstaller copies the winning log of a cold start to the replica. A crash at any point leaves the replica with every
// entry of that log that it had before.
type logInstaller struct {
	*Group
	address     string
	incarnation uint64
}

func (g *Group) installLog(ctx context.Context, address string, install *recovery.Install) error {
	installer := logInstaller{g, address, install.Incarnation}
	if install.Source != nil {
		if err := installer.copyLog(ctx, install.Source); err != nil {
			return err
		}
	}
	if install.Restored == nil {
		return nil
	}
	change, err := encodeMembershipChange(install.Restored)
	if err != nil {
		return err
	}
	data, err := proto.Marshal(change)
	if err != nil {
		return err
	}
	return installer.callInIncarnation(ctx, func(r *replica) error {
		return r.storeEntries([]*logstorepb.Entry{{Term: r.member.Ballot, Index: install.Restored.Index, Type: uint32(raftpb.EntryConfChange), Data: data}})
	})
}

// makeReadCaller returns a Caller of the store whose calls take turns with those of the other groups. They end with ctx, because
// their own timeout would include that wait.
func (i logInstaller) makeReadCaller(ctx context.Context) link.Caller {
	store, window := link.WithBackground(i.host.config.Pool.Get(i.address)), i.host.storeWindows.GetWindow(i.address)
	return link.CallerFunc(func(_ context.Context, request link.Request) (response link.Response, err error) {
		turn, err := window.WaitForTurn(ctx)
		if err == nil {
			err = turn.RunCall(ctx, logstore.MaxBatchBytes, snapshotChunkTimeout, func(ctx context.Context) (err error) {
				response, err = store.Call(ctx, request)
				return err
			})
		}
		return response, err
	})
}

// callInIncarnation runs function in the Raft loop, with both workers idle, unless the replica has moved on.
func (i logInstaller) callInIncarnation(ctx context.Context, function func(*replica) error) error {
	var endedErr error
	err := i.callInLoop(ctx, func(r *replica) error {
		if r.member.Incarnation != i.incarnation {
			endedErr = cmp.Or(r.getHaltError(), errIncarnationEnded)
			return nil
		}
		if err := r.drainWorkers(); err != nil {
			return err
		}
		if err := function(r); err != nil {
			return err
		}
		return r.startNode(recovery.ComputeInitialCommit(r.log.applied.Index, r.log.pendingMemberships))
	})
	return cmp.Or(err, endedErr)
}

func (i logInstaller) copyLog(ctx context.Context, source *logstorepb.State) error {
	var previous *logstorepb.Position
	err := i.callInIncarnation(ctx, func(r *replica) error {
		for _, snapshot := range source.Snapshots {
			if index := snapshot.Position.Index; index <= r.log.applied.Index || r.log.hasEntry(recovery.GetEntryID(snapshot.Position)) {
				previous = r.log.getPosition(max(index, r.log.applied.Index))
			}
		}
		return nil
	})
	if err == nil && previous == nil {
		snapshot := logstore.GetNewestSnapshot(source)
		previous, err = snapshot.Position, i.copySnapshot(ctx, snapshot)
	}
	if err != nil {
		return err
	}
	err = logstore.ReadEntries(ctx, i.makeReadCaller(ctx), i.id, previous, source.Last, func(stored []logstore.StoredEntry) error {
		entries := make([]*logstorepb.Entry, len(stored))
		for offset := range stored {
			entries[offset] = stored[offset].Entry
		}
		return i.callInIncarnation(ctx, func(r *replica) error { return r.storeEntries(entries) })
	})
	if code := link.GetCode(err); (code == link.CodeNotFound || code == link.CodeAborted) && i.isUnchanged(ctx, source) {
		i.Halt(i.describeConflict(recovery.GetEntryID(previous)))
	}
	return err
}

// isUnchanged reports whether the store still has the log that won.
func (i logInstaller) isUnchanged(ctx context.Context, source *logstorepb.State) bool {
	ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
	defer cancel()
	response, err := logstore.ReportMethod.Call(ctx, i.host.config.Pool.Get(i.address), &logstorepb.ReportRequest{GroupIds: []uint32{i.id}})
	return err == nil && proto.Equal(response.States[i.id], source)
}

func (i logInstaller) describeConflict(applied entryID) string {
	return fmt.Sprintf("%s has applied entry %d of term %d, which is not in the log stores' history", i.host.config.Address, applied.Index, applied.Term)
}

// storeEntries syncs the consecutive entries that the log lacks, in place of a conflicting tail. The replica is outside Raft.
func (r *replica) storeEntries(entries []*logstorepb.Entry) error {
	task := writeTask{deleteTo: r.log.last.Index + 1, hardState: r.log.hardState}
	for _, entry := range entries {
		if task.entries != nil || !r.log.hasEntry(entryID{Term: entry.Term, Index: entry.Index}) {
			task.entries = append(task.entries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: raftpb.EntryType(entry.Type).Enum(), Data: entry.Data})
		}
	}
	if task.entries == nil {
		return nil
	}
	if err := r.log.appendEntries(task.entries); err != nil {
		return err
	}
	task.deleteFrom = r.log.last.Index + 1
	return r.writeLog([]writeTask{task})
}

func (i logInstaller) copySnapshot(ctx context.Context, snapshot *logstorepb.Snapshot) (err error) {
	state := &consensuspb.AppliedState{}
	if err := proto.Unmarshal(snapshot.Metadata, state); err != nil {
		return fmt.Errorf("decoding the snapshot's metadata: %w", err)
	}
	i.receiver.mutex.Lock()
	defer i.receiver.mutex.Unlock()
	defer func() { err = errors.Join(err, i.clearStaging()) }()
	if err := i.beginStaging(&consensuspb.SnapshotChunk{State: state}); err != nil {
		return err
	}
	staged := i.receiver.staged
	err = logstore.ReadSnapshot(ctx, i.makeReadCaller(ctx), i.id, snapshot.Position, func(chunk []byte, _ bool) error { return DecodeRecords(chunk, staged.addRecord) })
	if err != nil {
		return err
	}
	if err := staged.finishTable(); err != nil {
		return err
	}
	return i.callInIncarnation(ctx, func(r *replica) error {
		if applied := r.log.applied; applied.Term >= state.Membership.LossBallot && !isInBallots(state.BallotStarts, applied) {
			return r.halt(i.describeConflict(applied))
		}
		r.stagedSnapshot = staged
		defer func() { r.stagedSnapshot = nil }()
		return r.installSnapshot()
	})
}
