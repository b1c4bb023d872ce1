package shardleader

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// failedRecheck is the state of a peer when a copy that it lists as intact last failed its second verification.
type failedRecheck struct {
	connectionID, inventoryVersion uint64
	time                           time.Time
}

// reconcileDamage brings Holder.Corrupt into agreement with a peer's inventory, in which listed has the intact copies by volume.
// It returns the copies for recheckCopies.
func (r *reconciler) reconcileDamage(ctx context.Context, peerID uint64, volumes map[uint64]*catalog.Volume, listed map[uint64]seqset.Set) (rechecks []*catalogpb.CopyUpdate, err error) {
	listContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	for volumeID := range volumes {
		holder := r.getVolume(volumeID).FindPeer(peerID)
		if holder == nil || !holder.HasCopies() {
			continue
		}
		if files := holder.Corrupt.Intersect(listed[volumeID]).Subtract(holder.Unremoved); !files.IsEmpty() {
			rechecks = append(rechecks, &catalogpb.CopyUpdate{VolumeId: volumeID, PeerId: peerID, Placement: holder.Placement, Verified: []byte(files)})
		}
		unlisted := holder.SelectReserved(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Undelivered).Subtract(listed[volumeID])
		if unlisted.IsEmpty() {
			continue
		}
		// A failure leaves the copies on record as missing, which the guard of removals does not rely on.
		if damaged, _ := r.peerClient.fetchDamagedCopies(listContext, holderKey{volumeID, peerID}); !damaged.Intersect(unlisted).IsEmpty() {
			update := &catalogpb.CopyUpdate{VolumeId: volumeID, PeerId: peerID, Placement: holder.Placement, Corrupt: []byte(damaged.Intersect(unlisted))}
			if err := r.updateHolder(ctx, update); err != nil {
				return nil, err
			}
		}
	}
	return rechecks, nil
}

// recheckCopies reads back the copies that failed a read and that their peer lists as intact, and records those that pass.
// A failed read causes an inventory, so after a failure it waits for a change of the peer or for the periodic inventory.
func (r *reconciler) recheckCopies(ctx context.Context, peerID uint64, rechecks []*catalogpb.CopyUpdate) error {
	peer := r.PeerTable.GetPeer(peerID)
	if value, _ := r.failedRechecks.Load(peerID); value != nil {
		last := value.(failedRecheck)
		if last.connectionID == peer.ConnectionID && last.inventoryVersion == peer.InventoryVersion && time.Since(last.time) < inventoryInterval/2 {
			return nil
		}
	}
	for _, update := range rechecks {
		job := &copyJob{volumeID: update.VolumeId, files: seqset.Set(update.Verified), sourcePeerIDs: []uint64{peerID}}
		readErr := r.copier.runCopyJob(ctx, job)
		if update.Verified = []byte(job.copied); len(update.Verified) > 0 {
			if err := r.updateHolder(ctx, update); err != nil {
				return err
			}
		}
		if job.hasPeerFailed {
			r.failedRechecks.Store(peerID, failedRecheck{peer.ConnectionID, peer.InventoryVersion, time.Now()})
		} else if readErr != nil {
			return readErr
		}
	}
	return nil
}
