package catalog

// An accepted loss can continue from a state that an earlier one has passed over, such as the later of two backups. The history
// of that earlier loss lacked the state's deletes, so it may have acknowledged their generations again. The peers' positions
// reveal such a history. The state's dead generations then become unknown ones, which only holdfast recover decides.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxEarlierStates bounds wire.LossOrigin.EarlierStates. No more fit a peer's record of a position.
const maxEarlierStates = 3

// listRestoredStates returns the known states from which the history of origin descends, the latest first. origin may be nil.
func listRestoredStates(origin *wire.LossOrigin) []*wire.RestoredState {
	if origin.GetPreviousChangeCount() == 0 {
		return nil
	}
	return slices.Concat([]*wire.RestoredState{{OriginTimeMs: origin.PreviousTimeMs, ChangeCount: origin.PreviousChangeCount}}, origin.EarlierStates)
}

// recordLossWithLineage is recordLoss for a shard whose replicas all implement catalog version 5.
func (t *shardTransaction) recordLossWithLineage(now time.Time) {
	// A restore by release 1 has only RestoreTimeMs until convertFirstReleaseRestore.
	previousTimeMs := cmp.Or(GetLossOrigin(t.meta).GetTimeMs(), t.meta.RestoreTimeMs)
	origin := &wire.LossOrigin{PreviousTimeMs: previousTimeMs, PreviousChangeCount: t.meta.History.GetChangeCount()}
	earlierStates := listRestoredStates(GetLossOrigin(t.meta))
	origin.EarlierStates = earlierStates[:min(len(earlierStates), maxEarlierStates)]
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
	includesState := own.PreviousChangeCount != 0 && slices.ContainsFunc(listRestoredStates(other), func(state *wire.RestoredState) bool {
		return state.OriginTimeMs == own.PreviousTimeMs && state.ChangeCount >= own.PreviousChangeCount
	})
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
		reopened := t.getVolume(volumeID).listDeadAtLoss(lineage)
		if !reopened.IsEmpty() && isRecoverable(t.meta, volumeID) {
			t.editVolume(volumeID).reopenGenerations(reopened)
		}
	}
}

func (v *Volume) listDeadAtLoss(lineage *catalogpb.Lineage) seqset.Set {
	return v.ListDead().Intersect(seqset.Range(0, lineage.GenerationBase+1)).Subtract(v.Inherited)
}

// ListReopenableGenerations returns the dead generations of a volume that the position of a peer could still reopen, while the
// recovery of the last loss has not ended. The volume may be purged.
func (s *Shard) ListReopenableGenerations(volumeID uint64) seqset.Set {
	meta := s.GetMeta()
	if !meta.History.GetMayLackFiles() || !hasCurrentLineage(meta) || !isRecoverable(meta, volumeID) {
		return ""
	}
	if volume := s.GetVolume(volumeID); volume != nil {
		return volume.listDeadAtLoss(meta.Lineage)
	}
	if s.IsVolumePurged(volumeID) {
		return seqset.Range(0, meta.Lineage.GenerationBase+1)
	}
	return ""
}

// listAllReopenable returns ListReopenableGenerations of each volume from firstVolumeID on that has any.
func (s *Shard) listAllReopenable(firstVolumeID uint64) map[uint64]seqset.Set {
	meta, reopenable := s.GetMeta(), map[uint64]seqset.Set{}
	if !meta.History.GetMayLackFiles() {
		return reopenable
	}
	s.mutex.RLock()
	volumeIDs, purgedIDs := s.volumes.listVolumeIDs(), s.purgedVolumes
	s.mutex.RUnlock()
	for id := range purgedIDs.All() {
		// truncateVolumeID has dropped the highest bit of the shard's index.
		if wire.GetVolumeShard(id) != meta.Shard {
			id |= ^uint64(seqset.MaxValue)
		}
		volumeIDs = append(volumeIDs, id)
	}
	for _, id := range volumeIDs {
		if id < firstVolumeID {
			continue
		}
		if generations := s.ListReopenableGenerations(id); !generations.IsEmpty() {
			reopenable[id] = generations
		}
	}
	return reopenable
}

// MayBeRecovered reports whether holdfast recover would record a copy of a file whose dead generation is reopened. An inherited
// takedown may yet be lifted, and one that a client has requested since the loss is a delete.
func (s *Shard) MayBeRecovered(reader pebble.Reader, fileID []byte) (bool, error) {
	if isDeleted, err := IsDeletedSinceRollback(reader, s.GetMeta(), fileID); isDeleted || err != nil {
		return false, err
	}
	file, err := ReadFile(reader, fileID)
	return err == nil && !HasGeneration(file), err
}
