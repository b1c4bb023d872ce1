package shardleader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

const (
	// inventoryInterval is the mean real time between inventories of a peer that stays online.
	inventoryInterval    = time.Hour
	maxUpdatesPerCommand = 256
)

// errFalseInventory means that the catalog has all of a peer's intact copies on record, but the peer lists others.
var errFalseInventory = errors.New("the inventory is false")

// reconciler brings the catalog into agreement with a peer's inventory. It is safe for concurrent use.
type reconciler struct {
	*shardAccess
	peerClient *peerClient
	slots      *slotManager
	copier     *copier
	history    *historyMonitor

	// failedRechecks maps peer IDs to a failedRecheck.
	failedRechecks sync.Map
	// peersWithKeptFiles has the IDs of the peers whose running inventory has kept a dead generation.
	peersWithKeptFiles sync.Map
	lateCopies         lateCopyTable
}

// readBacks is the copies that a peer lists, and that count only once it has returned them.
type readBacks struct {
	peerID uint64
	// rechecks failed an earlier read, and claims are not on record.
	rechecks, claims []*catalogpb.CopyUpdate
}

// takeInventory reconciles a peer's copies in some volumes completely, which includes reading them back.
func (r *reconciler) takeInventory(ctx context.Context, peerID uint64, volumeIDs []uint64) error {
	pending, inventoryErr := r.recordInventory(ctx, peerID, volumeIDs)
	pending.claims = slices.DeleteFunc(pending.claims, func(claim *catalogpb.CopyUpdate) bool { return !slices.Contains(volumeIDs, claim.VolumeId) })
	return cmp.Or(r.recordReadBacks(ctx, pending), inventoryErr)
}

func (r *reconciler) recordReadBacks(ctx context.Context, pending readBacks) error {
	if err := r.recheckCopies(ctx, pending.peerID, pending.rechecks); err != nil {
		return err
	}
	return r.recordClaims(ctx, pending.claims)
}

// recordInventory compares a peer's disk with the catalog, records its losses and returns the copies to read back, also with
// errFalseInventory. It reads no file, and removes only dead generations.
func (r *reconciler) recordInventory(ctx context.Context, peerID uint64, volumeIDs []uint64) (readBacks, error) {
	// Only a copy that was on record before the peer answered can be called lost.
	volumes := make(map[uint64]*catalog.Volume, len(volumeIDs))
	for _, volumeID := range volumeIDs {
		volumes[volumeID] = r.getVolume(volumeID)
	}
	response, err := r.peerClient.fetchInventory(ctx, peerID)
	if err != nil {
		return readBacks{}, err
	}
	listed := make(map[uint64]seqset.Set, len(response.Volumes))
	for _, inventory := range response.Volumes {
		if listed[inventory.VolumeId], err = seqset.Parse(inventory.Generations); err != nil {
			return readBacks{}, fmt.Errorf("inventory of peer %016x, volume %016x: %w", peerID, inventory.VolumeId, err)
		}
		if _, isKnown := volumes[inventory.VolumeId]; !isKnown {
			// A volume that is newer than the index of volumes by peer has no lost copies to look for.
			if volume := r.Shard.GetVolume(inventory.VolumeId); volume != nil && volume.FindPeer(peerID) == nil {
				volumes[volume.ID] = volume
			}
		}
	}
	r.announceCommits(ctx, peerID, response.PendingVolumes)
	stored := addDamagedCopies(listed, response.DamagedVolumes)
	r.history.noteInventory(peerID, listed, !response.IsIncomplete && !r.history.hasUnrecordedCopy(stored))
	var losses, claims []*catalogpb.CopyUpdate
	for _, volume := range volumes {
		placement, lost, claimed := compareInventory(volume, peerID, listed[volume.ID])
		if !lost.IsEmpty() {
			losses = append(losses, &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: peerID, Placement: placement, Lost: []byte(lost)})
		}
		if !claimed.IsEmpty() {
			claims = append(claims, &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: peerID, Placement: placement, Listed: []byte(claimed)})
		}
	}
	if len(losses) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(stored)), func(files seqset.Set) bool { return !files.IsEmpty() }) {
		r.PeerTable.NoteLostDisk(peerID)
	}
	if len(losses) > 0 {
		losses = append(cancelUndeliveredCopies(volumes, peerID, listed), losses...)
	}
	for batch := range slices.Chunk(losses, maxUpdatesPerCommand) {
		if err := r.updateCopies(ctx, &catalogpb.UpdateCopies{Updates: batch}); err != nil {
			return readBacks{}, err
		}
	}
	rechecks, err := r.reconcileDamage(ctx, peerID, volumes, listed)
	if err != nil {
		return readBacks{}, err
	}
	r.discardEndedTransfers(ctx, peerID, response.StagedPlacements)
	if err = errors.Join(r.removeDeadCopies(ctx, peerID, stored), r.removeBlockedCopies(ctx, peerID, stored), r.listLateCopies(ctx, peerID, listed)); err != nil {
		err = fmt.Errorf("%w: %w", errFalseInventory, err)
	}
	return readBacks{peerID, rechecks, claims}, err
}

// cancelUndeliveredCopies returns the updates for a peer that has lost copies. An unlisted initial copy may be one of
// them, whose report ended with its gateway, so it too is replaced only below floor.
func cancelUndeliveredCopies(volumes map[uint64]*catalog.Volume, peerID uint64, listed map[uint64]seqset.Set) (updates []*catalogpb.CopyUpdate) {
	for _, volume := range volumes {
		holder := volume.FindPeer(peerID)
		if holder == nil {
			continue
		}
		// A copy without a slot was never written, or has been refused and goes to another peer.
		if files := holder.SelectReserved(holder.Undelivered).Subtract(listed[volume.ID]); !files.IsEmpty() {
			updates = append(updates, &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: peerID, Placement: holder.Placement, Cancelled: []byte(files)})
		}
	}
	return updates
}

// compareInventory returns the copies on record that a peer did not list, and the live files that only the peer lists.
func compareInventory(volume *catalog.Volume, peerID uint64, listed seqset.Set) (placement uint32, lost, claimed seqset.Set) {
	holder := volume.FindPeer(peerID)
	switch {
	case holder == nil:
		return 0, "", listed.Intersect(volume.Live)
	case !holder.HasCopies():
		return 0, "", ""
	}
	return holder.Placement, volume.ListCopies(holder).Subtract(listed), listed.Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved)
}

// recordClaims records the listed files that a peer returns intact. A peer is believed about a loss, but not about a
// copy. A false claim ends the work that it can cause in volumes that it does not hold.
func (r *reconciler) recordClaims(ctx context.Context, claims []*catalogpb.CopyUpdate) (falseClaim error) {
	for _, claim := range claims {
		if falseClaim != nil && claim.Placement == 0 {
			continue
		}
		job := &copyJob{volumeID: claim.VolumeId, files: seqset.Set(claim.Listed), sourcePeerIDs: []uint64{claim.PeerId}}
		readErr := r.readClaim(ctx, claim, job)
		if claim.Listed = []byte(job.copied); len(claim.Listed) > 0 {
			if err := r.slots.forgetFormerHolder(ctx, claim.VolumeId, claim.PeerId); err != nil {
				return err
			}
			if err := r.updateHolder(ctx, claim); err != nil {
				return err
			}
		}
		if readErr != nil && !job.hasPeerFailed {
			return readErr
		} else if readErr != nil {
			falseClaim = fmt.Errorf("%w: peer %016x lists files that it did not return: %w", errFalseInventory, claim.PeerId, readErr)
		}
	}
	return falseClaim
}
