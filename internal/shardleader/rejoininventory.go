package shardleader

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/seqset"
)

// lateCopyTimeout bounds the time for which a stalled holder delays the next attempt to reconcile another.
const lateCopyTimeout = 2 * time.Second

// rejoinInventory records which holders of a volume were inventoried since its rejoining holders last changed. The
// others may have copies that are not on record, from writes that were permitted before a return.
type rejoinInventory struct {
	rejoiningPlacements seqset.Set
	// pending is the generations that were pending at that change. Inventories omit those, so they are aborted first.
	pending seqset.Set
	// inventoried maps placement numbers to a version of the volume that reflects their inventory.
	inventoried sync.Map
}

// listUnrecordedFiles returns the files that a holder may have although a version of its volume does not show them.
// r may be nil.
func (r *rejoinInventory) listUnrecordedFiles(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	if r == nil {
		return holder.Missing.Union(volume.Pending)
	}
	value, _ := r.inventoried.Load(holder.Placement)
	if version, ok := value.(uint64); ok && volume.Version >= version {
		return ""
	}
	return holder.Missing.Union(r.pending.Intersect(volume.Pending))
}

// findRejoinInventory returns nil unless maintenance has seen exactly rejoiningPlacements rejoin the volume.
func (l *Leader) findRejoinInventory(volumeID uint64, rejoiningPlacements seqset.Set) *rejoinInventory {
	value, _ := l.rejoinInventories.Load(volumeID)
	if inventory, ok := value.(*rejoinInventory); ok && inventory.rejoiningPlacements == rejoiningPlacements {
		return inventory
	}
	return nil
}

// updateRejoinInventory replaces a volume's rejoinInventory if its rejoining holders changed.
func (m *maintenance) updateRejoinInventory(state *volumeState) {
	switch placements := listRejoiningPlacements(state.volume, m.getAssessedClass); {
	case placements.IsEmpty():
		if state.rejoinInventory != nil {
			state.rejoinInventory = nil
			m.rejoinInventories.Delete(state.volume.ID)
		}
	case m.findRejoinInventory(state.volume.ID, placements) == nil:
		state.rejoinInventory = &rejoinInventory{rejoiningPlacements: placements, pending: state.volume.Pending}
		m.rejoinInventories.Store(state.volume.ID, state.rejoinInventory)
	}
}

// planInventory returns the step that inventories a holder and adds it to inventory.
func (l *Leader) planInventory(inventory *rejoinInventory, holder *catalog.Holder) cleanupStep {
	return cleanupStep{holder: holder, run: func(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
		for generation := range inventory.pending.Intersect(volume.Pending).All() {
			if err := l.abortUpload(ctx, uploadKey{volume.ID, generation}); err != nil {
				return err
			}
		}
		err := l.takeInventory(ctx, holder.PeerID, []uint64{volume.ID})
		if err == nil {
			inventory.inventoried.Store(holder.Placement, l.Shard.GetVolume(volume.ID).Version)
		}
		return err
	}}
}

// findLateCopies inventories the holders that lack files of a kept holder. A write that was cancelled or abandoned may
// have reached one since its last inventory, and made the kept copy surplus.
func (l *Leader) findLateCopies(ctx context.Context, volume *catalog.Volume, kept *catalog.Holder) error {
	ctx, cancel := context.WithTimeout(ctx, lateCopyTimeout)
	defer cancel()
	var inventories errgroup.Group
	for _, holder := range volume.Holders {
		if l.getClass(&holder).includes(classReliable) && !holder.Missing.Intersect(volume.ListCopies(kept)).IsEmpty() {
			inventories.Go(func() error { return l.takeInventory(ctx, holder.PeerID, []uint64{volume.ID}) })
		}
	}
	return inventories.Wait()
}
