package shardleader

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// markTimeout bounds the wait for holders to store marks. Once enough have, the others get lateMarkTimeout.
	markTimeout     = 2 * time.Second
	lateMarkTimeout = 100 * time.Millisecond
	// maxMarkedVolumes bounds the volumes whose marks one command sends at a time.
	maxMarkedVolumes = 64
)

// markingGroup sends a command's marks to the holders before it returns the result, whichever request proposed it.
type markingGroup struct {
	Group
	leader *Leader
	// network is not guarded, because a mark removes nothing.
	network Network
}

// Propose implements catalog.Proposer.
func (g markingGroup) Propose(ctx context.Context, command []byte) (any, error) {
	outcome, err := g.Group.Propose(ctx, command)
	result, _ := outcome.(catalog.Result)
	if len(result.Marks) == 0 {
		return outcome, err
	}
	requests := map[uint64]*wire.RemoveRequest{}
	for _, mark := range result.Marks {
		if requests[mark.VolumeID] == nil {
			requests[mark.VolumeID] = &wire.RemoveRequest{VolumeId: mark.VolumeID}
		}
		requests[mark.VolumeID].Files = append(requests[mark.VolumeID].Files, mark.Encode())
	}
	var volumes errgroup.Group
	volumes.SetLimit(maxMarkedVolumes)
	for _, request := range requests {
		volumes.Go(func() error {
			g.sendMarks(ctx, request)
			return nil
		})
	}
	_ = volumes.Wait() // The tasks return no error.
	return outcome, err
}

// sendMarks includes the holders without a copy, because they may have the tombstones. It cannot require any, since
// copying a name needs no peer. holdfast recover sends the marks again wherever it finds such tombstones.
func (g markingGroup) sendMarks(ctx context.Context, request *wire.RemoveRequest) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	holders := slices.DeleteFunc(slices.Clone(g.leader.getVolume(request.VolumeId).Holders), func(holder catalog.Holder) bool {
		peer := g.leader.Roster.GetPeer(holder.PeerID)
		return !peer.IsOnline()
	})
	results := make(chan error, len(holders))
	for _, holder := range holders {
		go func() {
			_, err := wire.Remove.Call(ctx, g.network.Route(holder.PeerID), request)
			results <- err
		}()
	}
	storedCount := 0
	for range holders {
		if <-results == nil {
			if storedCount++; storedCount == wire.AcknowledgementGroups {
				defer time.AfterFunc(lateMarkTimeout, cancel).Stop()
			}
		}
	}
}

// AcknowledgeFile records that a gateway is about to report a committed generation as stored, without a commit.
func (l *Leader) AcknowledgeFile(ctx context.Context, request *wire.GenerationRequest) (*wire.Empty, error) {
	l.waitForTerm()
	if !l.HasCatalogVersion(wire.CatalogVersion3) {
		return nil, link.Errorf(link.CodeUnavailable, "this coordinator has not learned of catalog version %d yet", wire.CatalogVersion3)
	}
	l.raiseShardVersion(ctx)
	file, err := l.readFile(request.FileId)
	if err != nil {
		return nil, err
	}
	// A generation of this term has no lost history. Without a known rollback, one command in each term is enough.
	meta, isLive := l.Shard.GetMeta(), file.State == catalogpb.FileRecord_STATE_COMMITTED
	isMarked := file.Acknowledgement == meta.GenerationBase && !l.getVolume(file.VolumeId).Inherited.Contains(file.Generation)
	if isLive && file.VolumeId == request.VolumeId && file.Generation == request.Generation && (isMarked || !catalog.NeedsAcknowledgement(meta, file)) {
		return &wire.Empty{}, l.Group.ConfirmLeadership(ctx)
	}
	_, err = catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AcknowledgeFile{AcknowledgeFile: request}})
	return &wire.Empty{}, err
}

// raiseShardVersion makes the shard apply the rules of catalog version 3, once every replica implements them. The
// leader calls it again after a failure.
func (l *Leader) raiseShardVersion(ctx context.Context) {
	if l.Shard.GetMeta().CatalogVersion < wire.CatalogVersion3 && l.HasCatalogVersion(wire.CatalogVersion3) {
		command := &catalogpb.ShardCommand_RaiseCatalogVersion{RaiseCatalogVersion: wire.CatalogVersion3}
		if _, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: command}); err != nil {
			l.Logger.Debug("the shard's catalog version was not raised", "error", err)
		}
	}
}
