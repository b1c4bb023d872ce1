package catalog

// Peers refuse a generation for good once they have its tombstone, also if a rollback has undone the delete. An upload of
// such a file writes a replacement: a pending generation in another volume. The file keeps its generation until the
// replacement is committed, so an aborted upload removes none of the copies that may remain. The rules for
// catalog versions up to 3 are frozen.

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// GetUploadRecord returns the record that an upload of file writes: that of its pending replacement, or else file.
func (s *Shard) GetUploadRecord(file *catalogpb.FileRecord) *catalogpb.FileRecord {
	return cmp.Or(getPendingReplacement(file, s.GetVolume), file)
}

// getPendingReplacement returns the record of a file's replacement while that is being uploaded, or else nil.
func getPendingReplacement(file *catalogpb.FileRecord, getVolume func(uint64) *Volume) *catalogpb.FileRecord {
	replacement := file.Replacement
	if replacement == nil {
		return nil
	}
	if volume := getVolume(replacement.VolumeId); volume == nil || !volume.Pending.Contains(replacement.Generation) {
		return nil
	}
	return &catalogpb.FileRecord{
		State: catalogpb.FileRecord_STATE_PENDING, VolumeId: replacement.VolumeId, Generation: replacement.Generation, SealedSize: file.SealedSize,
	}
}

// beginReplacement returns file itself unless command names its generation, and the copy limit permits a replacement.
func (t *shardTransaction) beginReplacement(command *catalogpb.BeginUpload, file *catalogpb.FileRecord) Result {
	if t.hasCatalogVersion4() && command.Refused == nil {
		return Result{File: file}
	}
	if pending := getPendingReplacement(file, t.getVolume); pending != nil {
		return Result{File: pending}
	}
	if refused := command.Refused; file.State != catalogpb.FileRecord_STATE_COMMITTED || refused.GetVolumeId() != file.VolumeId ||
		refused.GetGeneration() != file.Generation || command.VolumeId == file.VolumeId {
		return Result{File: file}
	}
	var copyPeerIDs []uint64
	offlineCount := 0
	for _, holder := range t.getVolume(file.VolumeId).Holders {
		if holder.State != HolderExpired && (holder.HasFile(file.Generation) || holder.Corrupt.Union(holder.Unremoved).Contains(file.Generation)) {
			if copyPeerIDs = append(copyPeerIDs, holder.PeerID); slices.Contains(command.OfflinePeerIds, holder.PeerID) {
				offlineCount++
			}
		}
	}
	if offlineCount+int(command.TargetCount) > int(t.meta.CopyLimit) {
		return Result{File: file}
	}
	aborted := &catalogpb.FileRecord{State: catalogpb.FileRecord_STATE_DELETED, VolumeId: file.Replacement.GetVolumeId(), Generation: file.Replacement.GetGeneration()}
	result := t.issueGeneration(command, aborted, copyPeerIDs)
	if result.Err == nil {
		file.Replacement = &catalogpb.FileRecord{VolumeId: result.File.VolumeId, Generation: result.File.Generation}
		t.write(makeFileKey(command.FileId), file)
	}
	return result
}

// moveReferences kills a file's generation, and gives its references to the replacement that is being committed.
func (t *shardTransaction) moveReferences(fileID []byte, file, replacement *catalogpb.FileRecord) {
	// As after a merge, the file may have references that the shard has lost, and a delete of the old generation must start again.
	replacement.HasHashReference, replacement.IsReacknowledged, replacement.Acknowledgement = true, true, t.meta.GenerationBase
	replacement.NameReferenceCount, replacement.ReferenceVersion = file.NameReferenceCount, file.ReferenceVersion+1
	file.Replacement, file.Acknowledgement = nil, max(file.Acknowledgement, t.getFinalAcknowledgement())
	t.deleteFile(fileID, file)
}

// abortReplacement ends the pending replacement of a file that is being deleted.
func (t *shardTransaction) abortReplacement(fileID []byte, file *catalogpb.FileRecord) {
	if pending := getPendingReplacement(file, t.getVolume); pending != nil {
		t.editVolume(pending.VolumeId).killGeneration(pending.Generation)
		t.logDelete(fileID, pending)
	}
	file.Replacement = nil
}

// recordRefusals frees a holder's empty slots of generations that it has tombstones of. Those fence the writes in flight.
func (t *shardTransaction) recordRefusals(volume *Volume, update *catalogpb.CopyUpdate) {
	holder := volume.FindPeer(update.PeerId)
	if holder == nil || !holder.IsWritable() || len(update.Refused) == 0 {
		return
	}
	if refused := seqset.Set(update.Refused).Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved); !refused.IsEmpty() {
		holder = t.editVolume(volume.ID).FindPeer(update.PeerId)
		holder.Refused, holder.Unreserved, holder.Undelivered = holder.Refused.Union(refused), holder.Unreserved.Union(refused), holder.Undelivered.Subtract(refused)
	}
}
