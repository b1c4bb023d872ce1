package shardleader

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// beginDrop commits the drop of a holder that is empty, or whose release has verified the other holders. The decision
// was made on volume, and holds only while nothing but deletes has changed it, so that two holders cannot each rely on the other.
func (r *remover) beginDrop(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	key := makeHolderKey(volume, holder)
	errUploading := fmt.Errorf("an upload may be writing to volume %016x", volume.ID)
	if !r.placer.closeIdleVolume(volume) {
		return errUploading
	}
	if !holder.Missing.IsEmpty() {
		// The decision does not cover copies that are not on record.
		if err := r.reconciler.takeInventory(ctx, holder.PeerID, []uint64{volume.ID}); err != nil {
			return err
		}
	}
	verdict, err := r.guard.guardRemoval(ctx, key, volume.Live)
	current := r.getVolume(volume.ID)
	switch {
	case err != nil:
		return err
	case !verdict.needed.IsEmpty():
		return newNeededBytesError(key, verdict.needed)
	case !hasOnlyDeletes(volume, current):
		return link.Errorf(link.CodeConflict, "volume %016x changed while the drop of placement %d was checked", volume.ID, holder.Placement)
	case !r.placer.closeIdleVolume(current):
		return errUploading
	}
	if err := r.peerClient.checkNoUnknownCopies(ctx, current, holder); err != nil {
		return err
	}
	r.guard.evidence.editEntry(key, func(entry *removalEvidence) { entry.releaseTime = time.Now() })
	return r.changeHolder(ctx, current, holder.Placement, catalogpb.ChangeHolder_CHANGE_BEGIN_DROP)
}

// hasOnlyDeletes reports whether current has no new file, and the same holders and copies of its files as previous.
func hasOnlyDeletes(previous, current *catalog.Volume) bool {
	newFiles := current.Live.Subtract(previous.Live).Union(current.Pending.Subtract(previous.Pending))
	return newFiles.IsEmpty() && slices.EqualFunc(previous.Holders, current.Holders, func(before, after catalog.Holder) bool {
		return before.Placement == after.Placement && before.State == after.State && before.Dropping == after.Dropping &&
			before.Missing.Intersect(current.Live) == after.Missing && before.Corrupt.Intersect(current.Live) == after.Corrupt
	})
}

// finishDrop requests a drop, or revokes it if its conditions may no longer hold.
func (r *remover) finishDrop(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	key := makeHolderKey(volume, holder)
	if r.isOutdated(holder.PeerID) {
		return r.revokeDrop(ctx, volume, holder)
	}
	if isStale, err := r.isReleaseStale(ctx, volume, holder); err != nil {
		return err
	} else if isStale {
		return r.revokeDrop(ctx, volume, holder)
	}
	verdict, err := r.guard.guardRemoval(ctx, key, volume.Live)
	if err != nil {
		return err
	}
	if !verdict.needed.IsEmpty() {
		return r.revokeDrop(ctx, volume, holder)
	}
	// The peer refuses the drop if it has bytes that the guard has not covered, or a copy from a late append.
	unrecorded := verdict.listed.Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved)
	expectedAbsent := r.getVolume(volume.ID).Live.Subtract(verdict.redundant.Subtract(unrecorded))
	callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	request := &wire.DropVolumeRequest{VolumeId: volume.ID, Placement: holder.Placement, ExpectedAbsent: []byte(expectedAbsent), FencingToken: verdict.fencingToken}
	_, err = wire.DropVolume.Call(callContext, r.Network.Route(holder.PeerID), request)
	r.guard.evidence.noteRequestResult(key, err)
	if code := link.GetCode(err); code == link.CodeConflict || code == link.CodeFenced {
		return r.revokeDrop(ctx, volume, holder)
	}
	if err != nil {
		return fmt.Errorf("drop volume %016x on peer %016x: %w: %w", volume.ID, holder.PeerID, errPeerRequestFailed, err)
	}
	command := &catalogpb.ChangeHolder{VolumeId: volume.ID, Placement: holder.Placement, Change: catalogpb.ChangeHolder_CHANGE_FINISH_DROP}
	// An evicted holder has no slots, but one that lost its copies has.
	if holder.Missing == volume.Live && !volume.Live.Subtract(holder.Unreserved).Subtract(holder.Unremoved).IsEmpty() {
		command.EmptiedTimeMs = time.Now().UnixMilli()
	}
	_, err = catalog.Propose(ctx, r.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_ChangeHolder{ChangeHolder: command}})
	return err
}

// isReleaseStale reports whether a dropping holder still has copies, and the release's decision cannot be used for an
// request. A decision permits one request, so a repeated one is decided again, if the peer still asks for it.
func (r *remover) isReleaseStale(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) (bool, error) {
	key, recorded := makeHolderKey(volume, holder), listDroppedFiles(volume, holder)
	var releaseTime time.Time
	r.guard.evidence.editEntry(key, func(entry *removalEvidence) { releaseTime, entry.releaseTime = entry.releaseTime, time.Time{} })
	if recorded.IsEmpty() || syncutil.GetAge(releaseTime) <= evidenceLifetime {
		return false, nil
	}
	intact, damaged, err := r.peerClient.listStoredFiles(ctx, key)
	return !recorded.Intersect(intact.Union(damaged)).IsEmpty(), err
}

// listDroppedFiles returns the copies that were on record for a holder at the start of its drop.
func listDroppedFiles(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	return volume.Live.Subtract(holder.Missing)
}

// revokeDrop makes a dropping holder's copies count again. First the peer raises its placement, so that it refuses a delayed request.
func (r *remover) revokeDrop(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	if _, err := copyproof.FenceDrops(ctx, r.Network.Route(holder.PeerID), volume.ID, holder.Placement+1); err != nil {
		return fmt.Errorf("fence the drop of volume %016x on peer %016x: %w: %w", volume.ID, holder.PeerID, errPeerRequestFailed, err)
	}
	// The new placement number causes an inventory.
	return r.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_REVOKE_DROP)
}
