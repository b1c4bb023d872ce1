package catalog

// The order to remove a generation covers the file's lower generations in the volume. Content whose generation precedes a
// rollback may have been acknowledged, or uploaded again, in the lost history. So it must not return to its volume, where
// an abort or the delete of its last name would remove that copy. A holder's slot is transferred to the upload's
// volume, or else the upload is refused.
// If the generation was pending or being removed, the record keeps only its location.

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// IsExcludedFromVolume reports whether a new generation of a file in volume, which is that of its record or nil, could
// cover a generation that a lost history acknowledged.
func IsExcludedFromVolume(reader pebble.Reader, meta *catalogpb.ShardMeta, volume *Volume, fileID []byte, file *catalogpb.FileRecord) (bool, error) {
	switch {
	case volume == nil, HasGeneration(file):
		return false, nil
	case isUnfinishedAtRollback(file):
		return true, nil
	case meta.CatalogVersion < wire.CatalogVersion3, !mayPrecedeLostGeneration(meta, volume, file.Generation):
		return false, nil
	}
	// A delete by hash applies to the lost generations too.
	isDeleted, err := IsDeletedSinceRollback(reader, meta, fileID)
	return !isDeleted, err
}

// mayPrecedeLostGeneration reports whether generation was issued before the last rollback, and is below an unknown one.
func mayPrecedeLostGeneration(meta *catalogpb.ShardMeta, volume *Volume, generation uint64) bool {
	rollbackTimeMs := meta.History.GetRollbackTimeMs()
	if rollbackTimeMs == 0 || volume.Unknown.Subtract(seqset.Range(0, generation)).IsEmpty() {
		return false
	}
	// An inherited generation can be above the rollback's base if an earlier clock was ahead.
	return volume.Inherited.Contains(generation) || generation <= computeGenerationBase(time.UnixMilli(rollbackTimeMs))
}

// isUnfinishedAtRollback reports whether a record is the result of markUnfinished.
func isUnfinishedAtRollback(file *catalogpb.FileRecord) bool {
	return file.State == catalogpb.FileRecord_STATE_UNSPECIFIED && file.Generation != 0
}

func (t *shardTransaction) markUnfinished(fileID []byte, file *catalogpb.FileRecord) {
	if t.hasCatalogVersion3() {
		t.write(makeFileKey(fileID), &catalogpb.FileRecord{VolumeId: file.VolumeId, Generation: file.Generation})
	} else {
		t.remove(makeFileKey(fileID))
	}
}

// listRestoredSlots returns the peers of the unexpired holders that may have a copy of a generation from before a rollback.
// An inventory ends the slot of an unknown generation, because recovery records the copy if there is one.
func (t *shardTransaction) listRestoredSlots(volume *Volume, generation uint64) (peerIDs []uint64) {
	for _, holder := range volume.Holders {
		hasSlot := holder.Unremoved.Contains(generation)
		if volume.Unknown.Contains(generation) {
			hasSlot = !holder.Unreserved.Contains(generation) && t.meta.History.GetMayLackFiles() &&
				!t.read(makeKey(prefixInventoried, holder.PeerID), &wire.Empty{})
		}
		if hasSlot && holder.State != HolderExpired {
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	return peerIDs
}

// canTransferSlots reports whether the volume of command can count the slots that peerIDs have of a generation in previous.
// A returning peer confirms its orders in the two volumes separately. So the generation must be dead, the peers offline,
// and no initial copy may depend on a transferred slot being freed.
func (t *shardTransaction) canTransferSlots(previous *Volume, generation uint64, peerIDs []uint64, command *catalogpb.BeginUpload) bool {
	isOnline := func(peerID uint64) bool { return !slices.Contains(command.OfflinePeerIds, peerID) }
	return !previous.Unknown.Contains(generation) && !slices.ContainsFunc(peerIDs, isOnline) &&
		len(peerIDs)+int(command.TargetCount) <= int(t.meta.CopyLimit)
}

// killRestoredUpload orders the removal of a tombstone's generation if it was pending at the rollback, so that each
// holder keeps its slot until it confirms.
func (t *shardTransaction) killRestoredUpload(volume *Volume, tombstone *wire.FileEntry) {
	file := t.readFile(tombstone.FileId)
	if isUnfinishedAtRollback(file) && file.VolumeId == volume.ID && file.Generation == tombstone.Generation && volume.Unknown.Contains(file.Generation) {
		volume.killGeneration(file.Generation)
	}
}
