package catalog

import (
	"fmt"
	"math"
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
	// lossPlacementGap is how far an accepted loss puts the placement base ahead of the clock. It does not accumulate, so a later loss
	// exceeds an earlier one that it has no record of. Before catalog version 4, each rollback added minPlacementGap.
	lossPlacementGap = 64 * minPlacementGap
	// minLossPlacementStep covers the placements of a loss that was accepted seconds earlier, which renumbered every holder. The
	// clock overtakes it in half a minute, so it does not accumulate beyond what a later loss would skip.
	minLossPlacementStep = 1 << 6
	// earlyLossPlacementStep covers the placements of a lost history whose base is further ahead, as after a wrong clock.
	earlyLossPlacementStep = 1 << 10
	// maxLossVolumeStep bounds the random step of the volume counter at an accepted loss.
	maxLossVolumeStep = 1 << 22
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
		t.meta.GenerationBase = max(t.meta.GenerationBase, computeGenerationBase(now))
		t.meta.PlacementBase = max(t.meta.PlacementBase, computePlacementBase(now))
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

// skipLostNumbers moves the generations, placement numbers and volume IDs of a new epoch past those of the lost history.
func (t *shardTransaction) skipLostNumbers(now time.Time) {
	t.meta.GenerationBase = max(t.meta.GenerationBase, computeGenerationBase(now)) + generationsPerSecond
	if base := computePlacementBase(now) + lossPlacementGap; t.meta.PlacementBase > base+earlyLossPlacementStep {
		t.meta.PlacementBase += earlyLossPlacementStep
	} else {
		t.meta.PlacementBase = max(t.meta.PlacementBase+minLossPlacementStep, base)
	}
	// The epoch is random, and equal on all replicas.
	t.meta.NextVolumeCounter = max(t.meta.NextVolumeCounter, uint64(t.meta.PlacementBase/placementsPerVolume)) + uint64(t.meta.Epoch%maxLossVolumeStep)
}

func computePlacementBase(now time.Time) uint32 {
	return uint32(now.Sub(numberingOrigin).Milliseconds() * placementsPerSecond / 1000)
}
