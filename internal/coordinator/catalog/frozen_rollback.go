package catalog

import (
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The files named frozen_*.go have the rules of catalog versions 1 to 3 that version 4 lacks. A replica that an earlier release
// stored can have unapplied commands, so these rules must not change; TestCommandsOfEarlierVersionsReplayUnchanged pins them.
// No command of version 4 is subject to them.
const (
	prefixTermEnd    = 't' // term ID -> the change count at which the term ended
	prefixSeenPeer   = 'W' // peer ID -> empty; the peers that a recovery awaits even if the peer table lacks them
	prefixUnrecorded = 'q' // file ID -> wire.RecoverVolumeRequest; the verified files that recovery found on too few peers
)

// isPositionLost reports whether a gateway has seen a state that neither precedes meta nor belongs to a recorded
// rollback. meta must be current, and reader at least as new.
func isPositionLost(reader pebble.Reader, meta *catalogpb.ShardMeta, position *wire.HistoryPosition) (bool, error) {
	if hasHigherBase(position, meta) {
		return true, nil
	}
	// A restore records its own rollback. A position of a later epoch shows a return to the disks from before a restore.
	if position.TermId == 0 || precedesRestore(position, meta) || position.TermId == meta.History.GetTermId() {
		return false, nil
	}
	// A lost history can have many terms, and a witness of any of them can return late. A position without a base is
	// from a leader of an earlier release, which preceded catalog version 3.
	if position.GenerationBase < meta.ProvenRollbackBase {
		return false, nil
	}
	termEnd := &wrapperspb.UInt64Value{}
	_, err := readRecord(reader, makeKey(prefixTermEnd, position.TermId), termEnd)
	return err == nil && position.ChangeCount > termEnd.Value, err
}

// precedesRestore reports whether position is of another epoch, and its term began before the last restore in meta.
// That is assumed of a position without a base, which is from a leader of an earlier release.
func precedesRestore(position *wire.HistoryPosition, meta *catalogpb.ShardMeta) bool {
	epochBase := meta.EpochBase
	// The restore of an earlier release stored only its time.
	if epochBase == 0 && meta.RestoreTimeMs != 0 {
		epochBase = computeGenerationBase(time.UnixMilli(meta.RestoreTimeMs))
	}
	return position.Epoch != meta.Epoch && position.GenerationBase <= epochBase
}

// applyDetectedRollback treats the volumes of earlier terms as a restore does. lostPosition may be nil.
func (t *shardTransaction) applyDetectedRollback(lostPosition *wire.HistoryPosition, now time.Time) (isRecorded bool) {
	if lostPosition != nil {
		isLost, err := isPositionLost(t.batch, t.meta, lostPosition)
		if t.fail(err); !isLost {
			return false
		}
		t.adoptNumberBases(lostPosition)
		// Other gateways will report the same term.
		t.write(makeKey(prefixTermEnd, lostPosition.TermId), wrapperspb.UInt64(math.MaxUint64))
		t.forgetHashDeletes()
	}
	isProven := lostPosition != nil || t.meta.History.RollbackTimeMs == 0
	if t.beginRollback(now); isProven && t.hasCatalogVersion3() {
		t.meta.ProvenRollbackBase = t.meta.GenerationBase
	}
	volumeIDs, err := ListVolumeIDs(t.batch, 0, math.MaxInt)
	t.fail(err)
	for _, volumeID := range volumeIDs {
		if !IsOfCurrentTerm(t.meta, volumeID) {
			t.restoreVolume(t.editVolume(volumeID))
		}
	}
	return true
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

// mayReusePlacements reports whether position precedes a recorded rollback, and meta's placement base is less than
// minPlacementGap above its base. Each rollback puts the base ahead of the clock, so that is possible if the lost history
// had rollbacks of its own. It is false for every position of meta's own history.
func mayReusePlacements(meta *catalogpb.ShardMeta, position *wire.HistoryPosition) bool {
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
	if !mayReusePlacements(t.meta, position) {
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

func (t *shardTransaction) recordTermEnd() {
	if !t.hasCatalogVersion4() {
		t.write(makeKey(prefixTermEnd, t.meta.History.TermId), wrapperspb.UInt64(t.meta.History.ChangeCount))
	}
}

func (t *shardTransaction) beginRollback(now time.Time) {
	history := t.meta.History
	history.RollbackTimeMs = max(now.UnixMilli(), history.RollbackTimeMs+1)
	history.MayLackNames, history.MayLackFiles = true, true
	t.clearRecoveryTables()
	t.advanceNumberBases(now)
	t.meta.GenerationBase += generationsPerSecond
	t.meta.PlacementBase += minPlacementGap
}
