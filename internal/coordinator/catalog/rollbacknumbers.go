package catalog

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Any term may follow a rollback, and cannot know which generations and placement numbers the lost history issued. So
// in the volumes of earlier terms it continues from numbers that grow with time faster than a volume uses them.
const (
	generationsPerSecond = 1 << 20
	placementsPerSecond  = 2
	// minPlacementGap separates the placement numbers after a known rollback from earlier ones, whatever the clock says.
	minPlacementGap = 1 << 16
	// placementsPerVolume derives a volume counter from the placement base: one in 4 s, and at most half of its range.
	placementsPerVolume = 8
)

var numberingOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// CheckRestoreTime returns an error if placement numbers cannot be derived from restoreTime.
func CheckRestoreTime(restoreTime time.Time) error {
	limit := numberingOrigin.Add((math.MaxUint32 - 256*minPlacementGap) / placementsPerSecond * time.Second)
	if restoreTime.Before(numberingOrigin) || restoreTime.After(limit) {
		return fmt.Errorf("the time is %v; expected a year from %d to %d; set the clock", restoreTime.UTC(), numberingOrigin.Year(), limit.Year())
	}
	return nil
}

func computeGenerationBase(now time.Time) uint64 {
	return uint64(max(now.Sub(numberingOrigin).Milliseconds(), 0)) * generationsPerSecond / 1000
}

// advanceNumberBases ignores a time outside the range of CheckRestoreTime.
func (t *shardTransaction) advanceNumberBases(now time.Time) {
	if CheckRestoreTime(now) == nil {
		elapsedMs := uint64(now.Sub(numberingOrigin).Milliseconds())
		t.meta.GenerationBase = max(t.meta.GenerationBase, computeGenerationBase(now))
		t.meta.PlacementBase = max(t.meta.PlacementBase, uint32(elapsedMs*placementsPerSecond/1000))
	}
}

// hasHigherBase reports whether a lost history issued generations that meta does not skip, because a clock was wrong.
// Terms of one history share a base while it is ahead of their clocks, but a restore must exceed it.
func hasHigherBase(position *wire.HistoryPosition, meta *catalogpb.ShardMeta) bool {
	base := position.GenerationBase
	return base > meta.GenerationBase || base != 0 && base == meta.GenerationBase && position.Epoch != meta.Epoch
}

// adoptNumberBases continues from the bases of a lost history, whatever the clock says.
func (t *shardTransaction) adoptNumberBases(position *wire.HistoryPosition) {
	t.meta.GenerationBase = max(t.meta.GenerationBase, position.GenerationBase)
	t.meta.PlacementBase = max(t.meta.PlacementBase, position.PlacementBase)
}

// MayReusePlacements reports whether position precedes a recorded rollback, and meta's placement base is less than
// minPlacementGap above its base. Each rollback puts the base ahead of the clock, so that is possible if the lost history
// had rollbacks of its own. It is false for every position of meta's own history.
func MayReusePlacements(meta *catalogpb.ShardMeta, position *wire.HistoryPosition) bool {
	base := position.GetPlacementBase()
	if base == 0 || base > math.MaxUint32-2*minPlacementGap {
		return false
	}
	precedesRollback := position.Epoch != meta.Epoch || position.GenerationBase < meta.ProvenRollbackBase
	return precedesRollback && meta.PlacementBase < base+minPlacementGap
}

// skipLostPlacements renumbers the holders of earlier terms' volumes above the placements of a lost history, because a
// peer ignores an order below the placement of its copy. Evictions and drops stay on record, since their orders may be in transit.
func (t *shardTransaction) skipLostPlacements(position *wire.HistoryPosition) {
	if !MayReusePlacements(t.meta, position) {
		return
	}
	t.meta.PlacementBase = position.PlacementBase + minPlacementGap
	volumeIDs, err := ListVolumeIDs(t.batch, 0, math.MaxInt)
	t.fail(err)
	for _, volumeID := range volumeIDs {
		if IsOfCurrentTerm(t.meta, volumeID) {
			continue
		}
		volume := t.editVolume(volumeID) // It raises LastPlacement to the base.
		// A peer finds a staged transfer by its placement number, so that transfer is fenced instead.
		volume.Holders = slices.DeleteFunc(volume.Holders, func(holder Holder) bool { return holder.State == HolderStaged })
		for index := range volume.Holders {
			volume.LastPlacement++
			volume.Holders[index].Placement = volume.LastPlacement
		}
	}
}

// IsOfCurrentTerm reports whether the shard's current term created a volume, which then has no lost history.
func IsOfCurrentTerm(meta *catalogpb.ShardMeta, volumeID uint64) bool {
	termID := meta.History.GetTermId()
	return termID != 0 && wire.GetVolumeTag(volumeID) == wire.GetTermTag(termID) && volumeID&wire.MaxVolumeCounter >= meta.FirstVolumeCounter
}

// skipEarlierVolumes separates a new term's volumes from those of an earlier term that drew the same tag.
func (t *shardTransaction) skipEarlierVolumes() {
	if t.hasCatalogVersion3() {
		t.meta.NextVolumeCounter = max(t.meta.NextVolumeCounter, uint64(t.meta.PlacementBase/placementsPerVolume)+1)
		t.meta.FirstVolumeCounter = t.meta.NextVolumeCounter
	}
}

// skipEarlierGenerations moves a volume past every generation that a lost history may have issued. After a rollback
// it moves new volumes too, so that a generation shows in any volume whether it was issued after a delete.
func (t *shardTransaction) skipEarlierGenerations(volume *Volume) {
	switch base := t.meta.GenerationBase; {
	case t.meta.History == nil:
	case !IsOfCurrentTerm(t.meta, volume.ID):
		t.skipEarlierNumbers(volume)
	case t.hasCatalogVersion3() && t.meta.History.RollbackTimeMs != 0 && volume.LastGeneration < base:
		volume.Purged, volume.LastGeneration = volume.Purged.Union(seqset.Range(volume.LastGeneration+1, base+1)), base
	}
}

// skipEarlierPlacements moves a volume past every placement number that a lost history may have issued.
func (t *shardTransaction) skipEarlierPlacements(volume *Volume) {
	if t.meta.History != nil && !IsOfCurrentTerm(t.meta, volume.ID) {
		volume.LastPlacement = max(volume.LastPlacement, t.meta.PlacementBase)
	}
}

func (t *shardTransaction) skipEarlierNumbers(volume *Volume) {
	volume.Unknown = volume.listUnrecorded(t.meta.GenerationBase)
	volume.LastGeneration = max(volume.LastGeneration, t.meta.GenerationBase)
	volume.LastPlacement = max(volume.LastPlacement, t.meta.PlacementBase)
}

func (v *Volume) listUnrecorded(generationBase uint64) seqset.Set {
	return v.Unknown.Union(seqset.Range(v.LastGeneration+1, generationBase+1))
}
