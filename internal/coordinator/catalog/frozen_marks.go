package catalog

// A rollback can undo a delete, and the file can then be acknowledged again under the generation that the peers'
// tombstones name. Any term may follow a rollback, so every acknowledgement of an earlier term's generation is numbered
// with the term's generation base. A delete passes that number to the peers, and recovery obeys only tombstones that
// have the latest. The peers get the number at once, because this history may be lost too.

import (
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// needsAcknowledgement reports whether a lost history may have deleted a committed file's generation. That
// includes one that the current term issued in an earlier term's volume, because a purge of the volume covers every generation.
func needsAcknowledgement(meta *catalogpb.ShardMeta, file *catalogpb.FileRecord) bool {
	return meta.CatalogVersion == wire.CatalogVersion3 && !IsOfCurrentTerm(meta, file.VolumeId) && meta.GenerationBase != 0
}

// markAcknowledged precedes every answer that reports a committed file as stored. The caller writes file.
func (t *shardTransaction) markAcknowledged(file *catalogpb.FileRecord) {
	if needsAcknowledgement(t.meta, file) {
		file.Acknowledgement = t.meta.GenerationBase
	}
}

func (t *shardTransaction) acknowledgeFile(command *wire.GenerationRequest) Result {
	file := t.readFile(command.FileId)
	if file.State != catalogpb.FileRecord_STATE_COMMITTED || file.VolumeId != command.VolumeId || file.Generation != command.Generation {
		return reject(link.CodeNotFound, "generation %d of volume %016x is not live", command.Generation, command.VolumeId)
	}
	t.markAcknowledged(file)
	t.write(makeFileKey(command.FileId), file)
	return Result{}
}

// recordDeleteMark makes the orders that remove a file's generation name the acknowledgement that the delete follows.
func (t *shardTransaction) recordDeleteMark(fileID []byte, file *catalogpb.FileRecord) {
	if file.Acknowledgement != 0 && !t.hasCatalogVersion4() {
		entry := t.readManifestEntry(file.VolumeId, file.Generation)
		entry.Acknowledgement = file.Acknowledgement
		t.write(makeKey(prefixManifest, file.VolumeId, file.Generation), entry)
	}
}

// getListedAcknowledgement returns the latest acknowledgement that the peers list. No history has issued a higher one
// than the base, so a peer that lies delays no later delete.
func (t *shardTransaction) getListedAcknowledgement(command *wire.RecoverVolumeRequest, generation uint64) uint64 {
	if !t.hasCatalogVersion3() {
		return 0
	}
	return min(command.Marks[generation].GetAcknowledged(), t.meta.GenerationBase)
}

// getKnownAcknowledgement returns the latest acknowledgement of an unknown generation that command lists, or that an
// earlier run of recover recorded from peers that may be offline now.
func (t *shardTransaction) getKnownAcknowledgement(command *wire.RecoverVolumeRequest, entry *wire.FileEntry) uint64 {
	acknowledgement := max(t.getListedAcknowledgement(command, entry.Generation), t.getDerivedAcknowledgement(command.VolumeId, entry, command.Marks))
	for _, record := range t.readUnconfirmedGenerations(entry.FileId) {
		if record.VolumeId == command.VolumeId {
			acknowledgement = max(acknowledgement, t.getListedAcknowledgement(record, entry.Generation))
		}
	}
	return acknowledgement
}

// adoptMarks records the acknowledgements of lost histories, so that they hold while their peers are offline.
func (t *shardTransaction) adoptMarks(volume *Volume, command *wire.RecoverVolumeRequest) {
	inherited := volume.Inherited.Intersect(volume.Live)
	for generation := range command.Marks {
		// Each generation has its own record, so the order has no effect.
		if listed := t.getListedAcknowledgement(command, generation); listed != 0 && inherited.Contains(generation) {
			fileID := t.readManifestEntry(volume.ID, generation).FileId
			if file := t.readFile(fileID); file.Acknowledgement < listed {
				file.Acknowledgement = listed
				t.write(makeFileKey(fileID), file)
			}
		}
	}
}

// isAcknowledgedAfterUpload reports whether an earlier generation's acknowledgement followed the upload of file's generation,
// and marks has no later delete. File's generation may then be deleted, so only a merge, which verifies its copies, lets it stay.
func isAcknowledgedAfterUpload(acknowledgement uint64, marks *wire.MarkSummary, file *catalogpb.FileRecord) bool {
	return file.Generation <= acknowledgement && marks.GetDeleted() < acknowledgement
}

// mayBeAcknowledgedAfterDelete reports whether the peers' marks fail to show that a delete followed a file's last
// acknowledgement. Before catalog version 3, acknowledgements have no numbers.
func mayBeAcknowledgedAfterDelete(file *catalogpb.FileRecord, command *wire.RecoverVolumeRequest) bool {
	if file.Acknowledgement == 0 {
		return file.IsReacknowledged
	}
	return command.Marks[file.Generation].GetDeleted() < file.Acknowledgement
}

// After a second rollback, only its own peer's mark protects an acknowledged copy from older tombstones. So each holder
// has the set of generations whose mark it may lack. The leader delivers those marks, and until then the holder's copy
// does not permit the removal of a marked one.

// readAcknowledgement returns the number of a live generation's last acknowledgement, or zero.
func (t *shardTransaction) readAcknowledgement(volumeID, generation uint64) uint64 {
	return t.readFile(t.readManifestEntry(volumeID, generation).FileId).Acknowledgement
}

// selectAcknowledged returns those of a volume's live generations that have a mark.
func (t *shardTransaction) selectAcknowledged(volume *Volume, generations seqset.Set) seqset.Set {
	if t.meta.CatalogVersion != wire.CatalogVersion3 || IsOfCurrentTerm(t.meta, volume.ID) {
		return ""
	}
	var acknowledged []uint64
	for generation := range generations.Intersect(volume.Live).All() {
		if t.readAcknowledgement(volume.ID, generation) != 0 {
			acknowledged = append(acknowledged, generation)
		}
	}
	return seqset.Of(acknowledged...)
}

// updateUnmarked applies to a holder in any state, because a peer keeps its marks under every placement number.
func (t *shardTransaction) updateUnmarked(volume *Volume, update *catalogpb.CopyUpdate) {
	holder := volume.FindPeer(update.PeerId)
	if holder == nil || len(update.Unmarked)+len(update.Marks) == 0 {
		return
	}
	var stored []uint64
	for generation, acknowledgement := range update.Marks {
		if holder.Unmarked.Contains(generation) && acknowledgement >= t.readAcknowledgement(volume.ID, generation) {
			stored = append(stored, generation)
		}
	}
	unmarked := holder.Unmarked.Subtract(seqset.Of(stored...)).Union(seqset.Set(update.Unmarked).Intersect(volume.Live))
	if unmarked != holder.Unmarked {
		t.editVolume(volume.ID).FindPeer(update.PeerId).Unmarked = unmarked
	}
}

// listIrreplaceable returns the live generations for which other cannot replace the copy of holder.
func (t *shardTransaction) listIrreplaceable(holder, other *Holder) seqset.Set {
	if t.hasCatalogVersion4() {
		return other.Missing
	}
	return other.Missing.Union(other.Unmarked.Subtract(holder.Unmarked).Subtract(holder.Missing))
}

// reacknowledgeFile protects a file that is acknowledged again from the tombstones of a lost history.
func (t *shardTransaction) reacknowledgeFile(file *catalogpb.FileRecord) {
	if !t.hasCatalogVersion4() && t.pinIfInherited(file) {
		file.IsReacknowledged = true
	}
}
