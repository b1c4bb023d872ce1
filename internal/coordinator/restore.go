package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The coordinator's side of holdfast restore.

func (c *coordinator) registerRestoreMethods(mux *link.Mux) {
	wire.RestoreGroup.Handle(mux, func(ctx context.Context, request *wire.RestoreGroupRequest) (*wire.Empty, error) {
		return &wire.Empty{}, c.host.RestoreFromStores(ctx, request.GroupId, request.StoreAddresses)
	})
	wire.GetConfirmedStatus.Handle(mux, c.getConfirmedStatus)
	wire.HaltGroups.Handle(mux, c.haltGroups)
	wire.StageRestore.HandleWithPayload(mux, c.stageRestore)
	logstore.ReadReplicaMethod.Handle(mux, c.readReplicaLog)
	wire.PrepareRestore.Handle(mux, c.prepareRestore)
	wire.CommitRestore.Handle(mux, c.commitRestore)
}

// leadershipTimeout is below the timeout of the operator's call.
const leadershipTimeout = 1500 * time.Millisecond

func (c *coordinator) getConfirmedStatus(ctx context.Context, request *wire.Empty) (*wire.CoordinatorStatus, error) {
	status, err := c.getCoordinatorStatus(ctx, request)
	ctx, cancel := context.WithTimeout(ctx, leadershipTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, replica := range status.GetReplicas() {
		var current consensus.Status
		group := c.host.GetGroup(replica.GroupId)
		if group != nil {
			current = group.GetStatus()
		}
		if replica.Ancestry = consensus.EncodeAncestry(current.GetAncestry()); replica.IsLeader {
			calls.Go(func() { replica.IsLeader = group != nil && group.ConfirmLeadership(ctx) == nil })
		}
	}
	calls.Wait()
	return status, err
}

// haltGroups waits for the commit of an interrupted run, which replaces the replicas.
func (c *coordinator) haltGroups(context.Context, *wire.Empty) (*wire.Empty, error) {
	c.bootstrapMutex.Lock()
	defer c.bootstrapMutex.Unlock()
	for _, group := range c.host.ListGroups() {
		group.Halt("holdfast restore --accept-loss has begun; run it again if it was interrupted")
	}
	return &wire.Empty{}, nil
}

func (c *coordinator) readReplicaLog(ctx context.Context, request *logstorepb.ReadReplicaLogRequest) (*logstorepb.ReadEntriesResponse, error) {
	group, err := c.findGroup(request.GroupId)
	if err != nil {
		return nil, err
	}
	entries, err := group.ReadLog(ctx, request.AfterIndex)
	return &logstorepb.ReadEntriesResponse{Entries: entries}, err
}

func (c *coordinator) stageRestore(_ context.Context, request *wire.StageRestoreRequest, records []byte) (*wire.Empty, []byte, error) {
	chunk := consensus.Chunk{Sequence: request.Chunk.GetSequence(), IsLast: request.Chunk.GetLast(), Records: records}
	return &wire.Empty{}, nil, c.host.ImportChunk(request.Chunk.GetGroupId(), uint64(request.Epoch), chunk)
}

// prepareRestore creates this coordinator's replicas of a new epoch, from the staged records or without any, but starts none.
func (c *coordinator) prepareRestore(_ context.Context, request *wire.PrepareRestoreRequest) (*wire.Empty, error) {
	c.bootstrapMutex.Lock()
	defer c.bootstrapMutex.Unlock()
	directory := request.Directory
	if err := errors.Join(directory.GetSettings().Validate(), catalog.CheckRestoreTime(time.UnixMilli(request.TimeMs))); err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	groups := map[uint32]consensus.RestoreOptions{}
	for index, members := range directory.Groups {
		if !slices.Contains(members.ListAddresses(), c.config.AdvertiseAddress) {
			continue
		}
		groupID := uint32(index)
		options := consensus.RestoreOptions{
			Voters: members.Voters, Learners: members.Learners, After: consensus.Position{Term: request.LostTerm, Index: request.LostIndex},
			Time: getLossTime(request), Seed: func(batch *pebble.Batch) error { return seedRestoredGroup(batch, groupID, request) },
		}
		if slices.Contains(request.StagedGroupIds, groupID) {
			options.ImportID = uint64(directory.Epoch)
		}
		groups[groupID] = options
	}
	return &wire.Empty{}, c.host.PrepareRestore(uint64(directory.Epoch), groups)
}

func (c *coordinator) commitRestore(_ context.Context, request *wire.CommitRestoreRequest) (*wire.Empty, error) {
	c.bootstrapMutex.Lock()
	defer c.bootstrapMutex.Unlock()
	return &wire.Empty{}, c.host.CommitRestore(uint64(request.Epoch))
}

// getLossTime returns a time above that of every known epoch, even if the operator's clock went back.
func getLossTime(request *wire.PrepareRestoreRequest) time.Time {
	return time.UnixMilli(max(request.TimeMs, request.Directory.EpochTimeMs))
}

func seedRestoredGroup(batch *pebble.Batch, groupID uint32, request *wire.PrepareRestoreRequest) error {
	switch isStaged := slices.Contains(request.StagedGroupIds, groupID); {
	case groupID == wire.RootGroup:
		return catalog.RestoreRoot(batch, request.Directory)
	case !isStaged:
		if err := catalog.SeedShard(batch, wire.GetGroupShard(groupID), request.Directory); err != nil {
			return err
		}
	}
	if groupID == wire.GetShardGroup(0) {
		if err := catalog.RestoreBuckets(batch, request.Buckets); err != nil {
			return err
		}
	}
	if err := catalog.UndoLostMoves(batch, request.LastVersionIds, getLossTime(request)); err != nil {
		return err
	}
	if request.KeepsCharges {
		return catalog.RestoreShardWithCharges(batch, request.Directory.Epoch, getLossTime(request))
	}
	return catalog.RestoreShard(batch, request.Directory.Epoch, getLossTime(request))
}
