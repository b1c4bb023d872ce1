package shardleader

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// GetRecoveryState returns the generations of a volume that RecoverVolume may change.
func (l *Leader) GetRecoveryState(ctx context.Context, request *wire.VolumeRequest) (*wire.RecoveryState, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	unknown, inherited := l.Shard.GetRecoveryState(request.VolumeId)
	return &wire.RecoveryState{Unknown: []byte(unknown), Inherited: []byte(inherited)}, nil
}

// RecoverVolume commits what the peers' packs show about a volume of an earlier epoch.
func (l *Leader) RecoverVolume(ctx context.Context, request *wire.RecoverVolumeRequest) (*wire.RecoverVolumeResponse, error) {
	for _, copies := range request.Copies {
		if _, err := seqset.Parse(copies.Generations); err != nil {
			return nil, link.Errorf(link.CodeInvalid, "generations of peer %016x: %v", copies.PeerId, err)
		}
	}
	result, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_RecoverVolume{RecoverVolume: request}})
	if err == nil && result.Recovery.DeletedCount > 0 {
		err = l.leases.waitForGateways(ctx, l.Shard.GetMeta().DeleteCount)
	}
	return result.Recovery, err
}

// checkNoUnknownCopies fails if a holder has a generation that the catalog has no record of. Dropping the holder would
// destroy a file that was acknowledged after the backup from which the shard was restored.
func (l *Leader) checkNoUnknownCopies(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if volume.Unknown.IsEmpty() || holder == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	response, err := wire.Inventory.Call(ctx, l.Network.Route(holder.PeerID), &wire.InventoryRequest{Shard: wire.GetVolumeShard(volume.ID)})
	if err != nil {
		return fmt.Errorf("inventory of peer %016x: %w", holder.PeerID, err)
	}
	for _, inventory := range response.Volumes {
		if inventory.VolumeId != volume.ID {
			continue
		}
		if listed, err := seqset.Parse(inventory.Generations); err != nil || !listed.Intersect(volume.Unknown).IsEmpty() {
			return fmt.Errorf("peer %016x has files of volume %016x that holdfast recover has not recorded", holder.PeerID, volume.ID)
		}
	}
	return nil
}
