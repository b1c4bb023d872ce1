package catalog

// A generation that was pending or being removed at a rollback may have been acknowledged, or uploaded again, in the lost
// history. Its content must not return to its volume, where an abort would remove that copy, and another volume would
// not count its slots. So the file's record keeps only its location, and uploads are refused while a holder has a slot.

import (
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// IsUnfinishedAtRollback reports whether a record is the result of markUnfinished.
func IsUnfinishedAtRollback(file *catalogpb.FileRecord) bool {
	return file.State == catalogpb.FileRecord_STATE_UNSPECIFIED && file.Generation != 0
}

func (t *shardTransaction) markUnfinished(fileID []byte, file *catalogpb.FileRecord) {
	if t.hasCatalogVersion3() {
		t.write(makeFileKey(fileID), &catalogpb.FileRecord{VolumeId: file.VolumeId, Generation: file.Generation})
	} else {
		t.remove(makeFileKey(fileID))
	}
}

// countRestoredSlots counts the unexpired holders that may have a copy of a generation that was unfinished at a rollback.
// An inventory ends the slot of an unknown generation, because recovery records the copy if there is one.
func (t *shardTransaction) countRestoredSlots(volume *Volume, generation uint64) (count int) {
	if !volume.Unknown.Contains(generation) {
		return volume.countUnremoved(generation)
	}
	for _, holder := range volume.Holders {
		hasSlot := holder.State != HolderExpired && !holder.Unreserved.Contains(generation)
		if hasSlot && t.meta.History.GetMayLackFiles() && !t.read(makeKey(prefixInventoried, holder.PeerID), &wire.Empty{}) {
			count++
		}
	}
	return count
}

// killRestoredUpload orders the removal of a tombstone's generation if it was pending at the rollback, so that each
// holder keeps its slot until it confirms.
func (t *shardTransaction) killRestoredUpload(volume *Volume, tombstone *wire.FileEntry) {
	file := t.readFile(tombstone.FileId)
	if IsUnfinishedAtRollback(file) && file.VolumeId == volume.ID && file.Generation == tombstone.Generation && volume.Unknown.Contains(file.Generation) {
		volume.killGeneration(file.Generation)
	}
}
