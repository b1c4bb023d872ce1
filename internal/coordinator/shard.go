package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peerposition"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c *coordinator) registerShardMethods(mux *link.Mux) {
	wire.Lookup.Handle(mux, c.lookUpFile)
	wire.LookupBatch.Handle(mux, c.lookUpBatch)
	wire.LookupBatch.HandleInline(mux, c.lookUpBatchInline)
	wire.LookupObjects.Handle(mux, c.lookUpObjects)
	c.registerLocationIndexMethods(mux)
	handleOnLeader(c, mux, wire.BeginUpload, (*shardleader.Leader).BeginUpload)
	handleOnLeader(c, mux, wire.WriteBatch, (*shardleader.Leader).WriteBatch)
	handleOnLeader(c, mux, wire.RenewUpload, (*shardleader.Leader).RenewUpload)
	handleOnLeader(c, mux, wire.ReportCopies, (*shardleader.Leader).ReportCopies)
	handleOnLeader(c, mux, wire.DeleteFile, (*shardleader.Leader).DeleteFile)
	handleOnLeader(c, mux, wire.ListDeadCopies, (*shardleader.Leader).ListDeadCopies)
	handleOnLeader(c, mux, wire.ListCopies, listCopies)
	handleOnLeader(c, mux, wire.ApplyName, (*shardleader.Leader).ApplyName)
	handleOnLeader(c, mux, wire.GetNames, c.getNames)
	handleOnLeader(c, mux, wire.ScanNames, (*shardleader.Leader).ScanNames)
	handleOnLeader(c, mux, wire.SearchObjects, (*shardleader.Leader).SearchObjects)
	handleOnLeader(c, mux, wire.ReadFeed, (*shardleader.Leader).ReadFeed)
	handleOnLeader(c, mux, wire.InspectDelete, (*shardleader.Leader).InspectDelete)
	handleOnLeader(c, mux, wire.FindRequest, (*shardleader.Leader).FindRequest)
	handleOnLeader(c, mux, wire.SyncTakedown, (*shardleader.Leader).SyncTakedown)
	handleOnLeader(c, mux, wire.GetShardStatus, (*shardleader.Leader).GetStatus)
}

func listCopies(leader *shardleader.Leader, ctx context.Context, request *wire.LookupRequest) (*wire.ListCopiesResponse, error) { //nolint:revive // The order is that of a method expression.
	response, err := leader.ListCopies(ctx, request)
	if err == nil && !response.Found {
		err = leader.ConfirmFileAbsence(request.FileId)
	}
	return response, err
}

// getNames adds the directory's version to a leader's response.
func (c *coordinator) getNames(leader *shardleader.Leader, ctx context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) { //nolint:revive // The order is that of a method expression.
	response, err := leader.GetNames(ctx, request)
	if _, root := c.getRoot(); err == nil {
		response.DirectoryVersion = root.Directory.GetVersion()
	}
	return response, err
}

// handleOnLeader serves a method with the leader of the request's shard, and redirects it on other replicas.
func handleOnLeader[Request, Response any, Pointer interface {
	*Request
	GetShard() uint32
}](c *coordinator, mux *link.Mux, method link.Method[Request, Response],
	handler func(*shardleader.Leader, context.Context, Pointer) (*Response, error),
) {
	method.Handle(mux, func(ctx context.Context, request *Request) (*Response, error) {
		if named, ok := any(request).(interface{ GetFileId() []byte }); ok {
			if _, err := crypt.ParseFileID(named.GetFileId()); err != nil {
				return nil, link.Errorf(link.CodeInvalid, "%v", err)
			}
		}
		shard := Pointer(request).GetShard()
		leader := c.getLeader(shard)
		if leader == nil {
			return nil, c.makeRedirect(shard)
		}
		if err := checkShardOfRequest(request, shard, leader.Settings.ShardCount); err != nil {
			return nil, err
		}
		if isAboutNames(method.ID) {
			defer c.exportBarriers.waitForBarriers(wire.GetShardGroup(shard))
		}
		return handler(leader, ctx, request)
	})
}

func (c *coordinator) makeRedirect(shard uint32) error {
	redirect := &link.Error{Code: link.CodeNotLeader, Message: "coordinator " + c.config.AdvertiseAddress + " does not lead the shard"}
	if group := c.host.GetGroup(wire.GetShardGroup(shard)); group != nil {
		if status := group.GetStatus(); !status.IsLeader {
			redirect.Redirect = status.Leader
		}
	}
	return redirect
}

func (c *coordinator) leadShard(ctx, raftTerm context.Context, group *consensus.Group, current *loadedPeerTable) {
	for waitForLogStore(ctx, group) && ctx.Err() == nil {
		leaderContext, stopLeader := context.WithCancelCause(ctx)
		c.runShardLeader(leaderContext, raftTerm, group, current, c.newPositionMonitor(group, current, stopLeader))
		stopLeader(nil)
		// The leader has stopped, so none of its removals can follow the command.
		var diverged divergedHistoryError
		if !errors.As(context.Cause(leaderContext), &diverged) {
			return
		}
		c.reopenDeadGenerations(ctx, group, diverged)
	}
}

func (c *coordinator) runShardLeader(ctx, raftTerm context.Context, group *consensus.Group, current *loadedPeerTable, monitor *peerposition.Monitor) {
	shard := wire.GetGroupShard(group.ID())
	var worker sync.WaitGroup
	defer worker.Wait()
	worker.Go(func() { monitor.Run(ctx) })
	if !c.isBootstrapped.Load() {
		current.waitForPeerPositions(ctx, monitor)
	}
	if ctx.Err() != nil {
		return
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never returns an error.
	leader := shardleader.New(shardleader.Config{
		Group: group, RaftTerm: raftTerm, Shard: group.StateMachine().(*catalog.Shard), PeerTable: current.PeerTable, Network: c.newShardNetwork(group, monitor),
		Settings: current.settings, Logger: c.config.Logger.With("shard", shard), Seed: seed, Background: c.background,
		ReleaseReferences: func(ctx context.Context) { c.requestRelease(ctx, shard) }, AdvanceTakedown: c.requestTakedownStep,
		GetTransferCapacity: c.transferCapacities.getTotal,
		GetStoredBytes:      func() int64 { return c.estimateStoredBytes(current.settings.ShardCount) },
	})
	worker.Go(func() { c.requestMoveCompletions(ctx, shard, group.StateMachine().(*catalog.Shard)) })
	if shard == 0 {
		worker.Go(func() { c.runVerifications(ctx, leader) })
	}
	c.setLeader(shard, leader)
	removeFileLeases, removeNameLeases := c.fileLeases.AddTable(shard, leader.GetFileLeases()), c.nameLeases.AddTable(shard, leader.GetNameLeases())
	worker.Go(func() { c.requestSweeps(ctx, shard) })
	worker.Go(func() { c.resumeLostTakedowns(ctx, group) })
	// Requests are redirected as soon as the leadership ends, while its tasks are still stopping.
	redirecting := make(chan struct{})
	context.AfterFunc(ctx, func() { c.setLeader(shard, nil); removeFileLeases(); removeNameLeases(); close(redirecting) })
	leader.Run(ctx)
	<-redirecting
}

// getLeader returns nil unless this coordinator leads the shard.
func (c *coordinator) getLeader(shard uint32) *shardleader.Leader {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.leaders[shard]
}

func (c *coordinator) setLeader(shard uint32, leader *shardleader.Leader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaders[shard] = leader
}
