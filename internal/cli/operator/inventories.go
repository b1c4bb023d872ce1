package operator

// How a recovery finds the volumes that it must list.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// peerConcurrency is the number of peers that are asked for their inventories at once, each for one shard at a time.
const peerConcurrency = 512

// findDifferingVolumes sets peersByVolume and allPeersByVolume.
func (r *recovery) findDifferingVolumes(ctx context.Context, peerIDs []uint64) error {
	var finishedCount atomic.Int64
	defer syncutil.StartPeriodic(progressInterval, func() {
		r.logger.Info("comparing inventories", "finished_peers", finishedCount.Load(), "peers", len(peerIDs))
	})()
	return visitConcurrently(ctx, uint32(len(peerIDs)), peerConcurrency, func(ctx context.Context, index uint32) error {
		defer finishedCount.Add(1)
		peerID := peerIDs[index]
		response, err := wire.ListVolumes.Call(ctx, r.getPeer(peerID), &wire.Empty{})
		if err != nil {
			r.recordPeerFailure(peerID, fmt.Errorf("list the volumes: %w", err))
			return nil
		}
		differingIDs, err := r.compareInventories(ctx, peerID, response.VolumeIds)
		r.updateState(func() {
			for _, volumeID := range response.VolumeIds {
				r.allPeersByVolume[volumeID] = append(r.allPeersByVolume[volumeID], peerID)
			}
			for _, volumeID := range differingIDs {
				r.peersByVolume[volumeID] = append(r.peersByVolume[volumeID], peerID)
			}
		})
		return err
	})
}

// compareInventories returns volumeIDs without the volumes in which a peer's complete inventory has only copies that are on record for it.
func (r *recovery) compareInventories(ctx context.Context, peerID uint64, volumeIDs []uint64) ([]uint64, error) {
	isDiffering, hasShard := map[uint64]bool{}, map[uint32]bool{}
	for _, volumeID := range volumeIDs {
		isDiffering[volumeID], hasShard[wire.GetVolumeShard(volumeID)] = true, true
	}
	// The map's random order spreads the calls over the leaders.
	for shard := range hasShard {
		if shard >= r.shardCount {
			continue
		}
		inventory, err := wire.Inventory.Call(ctx, r.getPeer(peerID), &wire.InventoryRequest{Shard: shard})
		if err != nil {
			break // The listings report a failure that lasts.
		}
		if inventory.IsIncomplete {
			continue
		}
		request := &wire.CompareInventoryRequest{Shard: shard, PeerId: peerID, Volumes: inventory.Volumes}
		response, err := wire.CompareInventory.Call(ctx, r.getShardLeader(shard), request)
		if err != nil {
			return nil, fmt.Errorf("compare an inventory with shard %d: %w", shard, err)
		}
		unsettledIDs := map[uint64]bool{}
		for _, volumeID := range response.DifferingVolumeIds {
			unsettledIDs[volumeID] = true
		}
		for _, volume := range inventory.DamagedVolumes {
			unsettledIDs[volume.VolumeId] = true
		}
		for _, volume := range inventory.Volumes {
			if !unsettledIDs[volume.VolumeId] {
				delete(isDiffering, volume.VolumeId)
			}
		}
	}
	return slices.Collect(maps.Keys(isDiffering)), nil
}
