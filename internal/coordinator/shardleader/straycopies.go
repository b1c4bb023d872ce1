package shardleader

// This file removes bytes of which the catalog has no record, and which no removal on record would reach.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// discardEndedTransfers repeats the discards that a peer has missed. A placement is on record before its first append, and never
// returns to the record, so one that is absent after the peer has listed it has ended.
func (r *reconciler) discardEndedTransfers(ctx context.Context, peerID uint64, staged []*wire.PlacementRequest) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	for _, listed := range staged {
		volume := r.getVolume(listed.VolumeId)
		holder := volume.FindPeer(peerID)
		isIssued := listed.Placement <= volume.LastPlacement || r.Shard.IsVolumePurged(listed.VolumeId)
		if isIssued && (holder == nil || holder.Placement > listed.Placement) && ctx.Err() == nil {
			r.slots.discardStagedFiles(ctx, peerID, &wire.PlacementRequest{VolumeId: listed.VolumeId, Placement: listed.Placement, KeepsResumableWrites: true})
		}
	}
}

// removeBlockedCopies has a peer remove those of its unrecorded copies that a takedown has deleted.
func (r *reconciler) removeBlockedCopies(ctx context.Context, peerID uint64, listed map[uint64]seqset.Set) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, listPageTimeout+peerCallTimeout)
	defer cancel()
	for volumeID, generations := range listed {
		unrecorded := r.listUnrecorded(volumeID, generations)
		if unrecorded.IsEmpty() {
			continue
		}
		var hasTakedowns bool
		if err := r.Group.View(func(reader pebble.Reader) (err error) {
			hasTakedowns, err = catalog.HasTakedowns(reader)
			return err
		}); err != nil || !hasTakedowns {
			return err
		}
		if err := r.removeListedFiles(ctx, peerID, volumeID, unrecorded, r.selectBlockedFiles); err != nil {
			failure = fmt.Errorf("remove blocked files of volume %016x on peer %016x: %w", volumeID, peerID, err)
		}
	}
	return failure
}

// selectBlockedFiles omits the copies under a restored takedown, which a lost history may have lifted.
func (r *reconciler) selectBlockedFiles(key holderKey, files []*wire.FileEntry) (blocked []*wire.FileEntry, err error) {
	err = r.Group.View(func(reader pebble.Reader) error {
		classes, err := r.Shard.ClassifyCopies(reader, key.volumeID, files)
		for index, class := range classes {
			if class == wire.CopyClass_COPY_CLASS_DELETED {
				record, readErr := catalog.ReadTakedown(reader, files[index].FileId)
				if err = errors.Join(err, readErr); record.GetTakedown().IsBlocking() {
					blocked = append(blocked, files[index])
				}
			}
		}
		return err
	})
	return blocked, err
}

// removeBlockedCopiesOnDemand runs for the term. After each notification it visits the online peers with unrecorded copies.
func (r *reconciler) removeBlockedCopiesOnDemand(ctx context.Context, takedowns <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-takedowns:
		}
		var visits errgroup.Group
		visits.SetLimit(probeWindow)
		for peerID := range r.history.countUnrecordedCopies() {
			visits.Go(func() error {
				response, err := r.peerClient.fetchInventory(ctx, peerID)
				if err != nil {
					return err
				}
				return r.removeBlockedCopies(ctx, peerID, addDamagedCopies(map[uint64]seqset.Set{}, slices.Concat(response.Volumes, response.DamagedVolumes)))
			})
		}
		if err := visits.Wait(); err != nil {
			r.Logger.Debug("blocked copies stay until their peer's next inventory", "error", err)
		}
	}
}
