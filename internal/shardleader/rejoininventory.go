package shardleader

import (
	"context"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/seqset"
)

// rejoinInventory records which holders of a volume were inventoried since its rejoining holders last changed. The
// others may have copies that are not on record, from writes that were permitted before a return.
type rejoinInventory struct {
	rejoiningPlacements seqset.Set
	// inventoried maps placement numbers to a version of the volume that reflects their inventory.
	inventoried sync.Map
}

// isRecorded reports whether a version of a volume reflects a holder's inventory. r may be nil.
func (r *rejoinInventory) isRecorded(volume *catalog.Volume, holder *catalog.Holder) bool {
	if r == nil {
		return false
	}
	value, _ := r.inventoried.Load(holder.Placement)
	version, ok := value.(uint64)
	return ok && volume.Version >= version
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
		state.rejoinInventory = &rejoinInventory{rejoiningPlacements: placements}
		m.rejoinInventories.Store(state.volume.ID, state.rejoinInventory)
	}
}

// planInventory returns the step that inventories a holder and adds it to inventory.
func (l *Leader) planInventory(inventory *rejoinInventory, holder *catalog.Holder) cleanupStep {
	return cleanupStep{holder: holder, run: func(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
		err := l.takeInventory(ctx, holder.PeerID, []uint64{volume.ID})
		if err == nil {
			inventory.inventoried.Store(holder.Placement, l.Shard.GetVolume(volume.ID).Version)
		}
		return err
	}}
}
