package catalog

// An accepted loss can continue from a state that an earlier one has passed over, such as the later of two backups. The history
// of that earlier loss lacked the state's deletes, so it may have acknowledged their generations again. The peers' positions
// reveal such a history. The state's dead generations then become unknown ones, which only holdfast recover decides.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// recordLossWithLineage is recordLoss for a shard whose replicas all implement catalog version 5.
func (t *shardTransaction) recordLossWithLineage(now time.Time) {
	// A restore by release 1 has only RestoreTimeMs until convertFirstReleaseRestore.
	previousTimeMs := cmp.Or(GetLossOrigin(t.meta).GetTimeMs(), t.meta.RestoreTimeMs)
	origin := &wire.LossOrigin{PreviousTimeMs: previousTimeMs, PreviousChangeCount: t.meta.History.GetChangeCount()}
	t.recordLoss(now)
	origin.TimeMs = t.meta.History.RollbackTimeMs
	t.meta.Lineage = &catalogpb.Lineage{
		Origin: origin, RollbackTimeMs: origin.TimeMs, GenerationBase: t.meta.GenerationBase, KnownTimesMs: append(t.meta.Lineage.GetKnownTimesMs(), previousTimeMs),
	}
}

// hasCurrentLineage is false without an accepted loss, and if the rules of an earlier catalog version recorded the last one.
func hasCurrentLineage(meta *catalogpb.ShardMeta) bool {
	return meta.Lineage != nil && meta.Lineage.RollbackTimeMs == meta.History.GetRollbackTimeMs()
}

// GetLossOrigin returns the origin for the peers' positions, or nil without an accepted loss.
func GetLossOrigin(meta *catalogpb.ShardMeta) *wire.LossOrigin {
	switch timeMs := meta.History.GetRollbackTimeMs(); {
	case timeMs == 0:
		return nil
	case hasCurrentLineage(meta):
		return meta.Lineage.Origin
	default:
		return &wire.LossOrigin{TimeMs: timeMs}
	}
}

// MayLackDeletes reports whether other, which may be nil, begins another history that may lack deletes of the state from
// which the last loss in meta continued. It is false once the shard has reopened its dead generations for other.
func MayLackDeletes(other *wire.LossOrigin, meta *catalogpb.ShardMeta) bool {
	if other == nil || !hasCurrentLineage(meta) {
		return false
	}
	own := meta.Lineage.Origin
	isKnown := other.TimeMs == own.TimeMs || slices.Contains(meta.Lineage.KnownTimesMs, other.TimeMs)
	includesState := other.PreviousTimeMs == own.PreviousTimeMs && own.PreviousChangeCount != 0 && other.PreviousChangeCount >= own.PreviousChangeCount
	return !isKnown && !includesState
}

// reopenDeadGenerations makes the generations unknown that were dead at the last loss. That includes purged ones, because
// the history of other may have written them to further peers.
func (t *shardTransaction) reopenDeadGenerations(other *wire.LossOrigin, now time.Time) {
	if !MayLackDeletes(other, t.meta) {
		return
	}
	lineage := t.meta.Lineage
	lineage.KnownTimesMs = append(lineage.KnownTimesMs, lineage.Origin.TimeMs, other.TimeMs)
	// A backup from before this command has the generations as dead, so its restore must not know the new origin.
	lineage.Origin = &wire.LossOrigin{TimeMs: max(now.UnixMilli(), slices.Max(lineage.KnownTimesMs)+1)}
	t.clearRecoveryTables()
	t.fail(scanRecords(t.batch, prefixHashDelete, func(key []byte, record *catalogpb.HashDeleteRecord) error {
		// A delete after a later loss follows every upload of that history.
		if record.RollbackTimeMs < other.TimeMs && record.RollbackTimeMs != lineage.RollbackTimeMs {
			t.remove(key)
		}
		return nil
	}))
	t.setPurgedVolumes("")
	volumeIDs, err := ListVolumeIDs(t.batch, 0, math.MaxInt)
	t.fail(err)
	for _, volumeID := range volumeIDs {
		volume := t.getVolume(volumeID)
		reopened := volume.ListDead().Intersect(seqset.Range(0, lineage.GenerationBase+1)).Subtract(volume.Inherited)
		if !reopened.IsEmpty() && isRecoverable(t.meta, volumeID) {
			t.editVolume(volumeID).reopenGenerations(reopened)
		}
	}
}
