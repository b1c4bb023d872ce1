package shardleader

import (
	"context"
	"errors"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// unusedSlots is empty slots of one holder that no copy is expected to fill.
type unusedSlots struct {
	holder *catalog.Holder
	files  seqset.Set
}

// listUnusedSlots returns the empty slots that an online holder should lose. Once it has departed, they can no longer be
// fenced: they would block repairs, and make a returning holder's copy an excess.
func (c *cleanupScheduler) listUnusedSlots(state *volumeState, holder *catalog.Holder) seqset.Set {
	volume, empty := state.volume, holder.SelectReserved(holder.Missing).Subtract(holder.Corrupt)
	if empty.IsEmpty() || !holder.IsWritable() {
		return ""
	}
	var unused seqset.Set
	if state.isFailedDestination(holder.PeerID) {
		unused = state.failedDestinations[holder.PeerID].refusedFiles
	}
	// The holder lost its copy, or did not take it. Without another reachable copy, its drive may yet return with the last one.
	// A repair that is due fills the slots of its files instead, unless their holders may refuse them since an accepted loss.
	minReachableCount := int(c.Settings.Floor)
	if state.work != nil && state.work.waitUntil > 0 || !volume.Inherited.IsEmpty() {
		minReachableCount = 1
	}
	unneeded := state.reachable.listAtLeast(minReachableCount).Union(state.counted.listAtLeast(int(c.Settings.Target)))
	superseded := listPossibleSuccessors(volume, holder).Intersect(state.reachable.listBelow(int(c.Settings.Floor)))
	unused = unused.Union(unneeded.Subtract(holder.Undelivered).Subtract(superseded))
	// The policy keeps a file's last slot in reserve, so a repair can need two.
	if !c.index.peers[holder.PeerID].Accepting && state.work != nil {
		lacking := state.work.atRisk.Union(state.work.reconstruction.files)
		unused = unused.Union(lacking.Intersect(volume.ListExcess(c.Settings.GetCopyLimit()-2, volume.ListSlots)))
	}
	return unused.Intersect(empty)
}

// evictUnusedSlots fences each holder's slots and then takes its inventory, so that a late write is either refused or
// recorded.
func (r *remover) evictUnusedSlots(ctx context.Context, volume *catalog.Volume, slots []unusedSlots) (err error) {
	for _, unused := range slots {
		err = errors.Join(err, r.evictHolderSlots(ctx, volume.ID, unused))
	}
	return err
}

func (r *remover) evictHolderSlots(ctx context.Context, volumeID uint64, unused unusedSlots) error {
	selectIdleFiles := func(files seqset.Set) seqset.Set {
		return files.Subtract(r.placer.listWrittenFiles(volumeID, files, uploadTimeout))
	}
	fenced := selectIdleFiles(unused.files)
	if err := r.fenceEmptySlots(ctx, volumeID, unused.holder, fenced); err != nil {
		return err
	}
	if err := r.reconciler.takeInventory(ctx, unused.holder.PeerID, []uint64{volumeID}); err != nil && !errors.Is(err, errFalseInventory) {
		return err
	}
	// The command is rejected if no file is left.
	return r.slots.evictEmptySlots(ctx, volumeID, unused.holder.Placement, selectIdleFiles(fenced))
}

// fenceEmptySlots makes a holder refuse, under its placement number, those of generations of which it has no bytes.
// If no eviction follows, a transfer to such a slot is refused until the slot counts as unused again.
func (r *remover) fenceEmptySlots(ctx context.Context, volumeID uint64, holder *catalog.Holder, generations seqset.Set) error {
	for !generations.IsEmpty() {
		files, batch, err := r.readManifest(volumeID, generations, maxRemovalFiles, unlimitedBytes)
		if err != nil || len(files) == 0 {
			return err
		}
		callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
		_, err = wire.Remove.Call(callContext, r.Network.Route(holder.PeerID), &wire.RemoveRequest{VolumeId: volumeID, FencedFiles: files, Placement: holder.Placement})
		if cancel(); err != nil {
			return fmt.Errorf("fence %d slots of volume %016x on peer %016x: %w: %w", len(files), volumeID, holder.PeerID, errPeerRequestFailed, err)
		}
		generations = generations.Subtract(batch)
	}
	return nil
}
