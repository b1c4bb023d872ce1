package catalog

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deleteLogLength is the number of recent deletes that can be listed for gateways.
const deleteLogLength = 1 << 16

func makeFileKey(fileID []byte) []byte { return slices.Concat([]byte{prefixFile}, fileID) }

// ReadFile returns a file's record. The state of unknown content is FileRecord_STATE_UNSPECIFIED.
func ReadFile(reader pebble.Reader, fileID []byte) (*catalogpb.FileRecord, error) {
	file := &catalogpb.FileRecord{}
	_, err := readRecord(reader, makeFileKey(fileID), file)
	return file, err
}

// HasGeneration reports whether a file record is pending or committed.
func HasGeneration(file *catalogpb.FileRecord) bool {
	return file.State == catalogpb.FileRecord_STATE_PENDING || file.State == catalogpb.FileRecord_STATE_COMMITTED
}

// ReadManifestEntry returns the file that has, or had, a generation of a volume.
func ReadManifestEntry(reader pebble.Reader, volumeID, generation uint64) (*wire.FileEntry, error) {
	entry := &wire.FileEntry{}
	found, err := readRecord(reader, makeKey(prefixManifest, volumeID, generation), entry)
	if err == nil && !found {
		err = fmt.Errorf("manifest of volume %016x has no generation %d: %w", volumeID, generation, pebble.ErrNotFound)
	}
	return entry, err
}

// ListDeletes returns the generations of deletes after+1 to through, or false if they are no longer on record.
func ListDeletes(reader pebble.Reader, after, through uint64) (files []*wire.LocatedFile, isComplete bool, err error) {
	for count := after + 1; count <= through; count++ {
		entry := &wire.LocatedFile{}
		if found, err := readRecord(reader, makeKey(prefixDelete, count), entry); !found {
			return nil, false, err
		}
		files = append(files, entry)
	}
	return files, true, nil
}

func (t *shardTransaction) readFile(fileID []byte) *catalogpb.FileRecord {
	file, err := ReadFile(t.batch, fileID)
	t.fail(err)
	return file
}

func (t *shardTransaction) readManifestEntry(volumeID, generation uint64) *wire.FileEntry {
	entry, err := ReadManifestEntry(t.batch, volumeID, generation)
	t.fail(err)
	return entry
}

func (t *shardTransaction) beginUpload(command *catalogpb.BeginUpload) Result {
	if err := t.checkNotBlocked(command.FileId); err != nil {
		return Result{Err: err}
	}
	t.recoverUnconfirmedCopy(command.FileId)
	file := t.readFile(command.FileId)
	if HasGeneration(file) {
		return t.beginReplacement(command, file)
	}
	result := t.issueGeneration(command, file, nil)
	if result.Err == nil {
		t.write(makeFileKey(command.FileId), result.File)
	}
	return result
}

// issueGeneration returns the pending record that follows file, which has no generation. copyPeerIDs have the content in
// a third volume, so they take slots too.
func (t *shardTransaction) issueGeneration(command *catalogpb.BeginUpload, file *catalogpb.FileRecord, copyPeerIDs []uint64) Result {
	volumeID := command.VolumeId
	// previousPeerIDs are the holders that have yet to remove the content's last generation.
	var previousPeerIDs []uint64
	var keepsOfflineSlots bool
	previous := t.getVolume(file.VolumeId)
	isExcluded, err := IsExcludedFromVolume(t.batch, t.meta, previous, command.FileId, file)
	switch t.fail(err); {
	case previous == nil:
	case isExcluded:
		previousPeerIDs = t.listRestoredSlots(previous, file.Generation)
		if len(previousPeerIDs) > 0 && !t.canTransferSlots(previous, file.Generation, previousPeerIDs, command) {
			return reject(link.CodeUnavailable,
				"%d peers may have copies of this content from before the catalog's rollback; run holdfast recover when they are online", len(previousPeerIDs))
		}
	case t.hasCatalogVersion5() || previous.countUnremoved(file.Generation) > 0:
		// An expired holder keeps the content in its volume too, so that its bytes stay readable and on record for the file.
		for _, holder := range previous.Holders {
			if holder.Unremoved.Contains(file.Generation) {
				volumeID, previousPeerIDs = file.VolumeId, append(previousPeerIDs, holder.PeerID)
			}
		}
		// A write to such a holder replaces its earlier generation.
		keepsOfflineSlots = t.hasCatalogVersion5() && len(copyPeerIDs) == 0
	}
	if t.getVolume(volumeID) == nil {
		if result := t.createVolume(volumeID, command.PeerIds); result.Err != nil {
			return result
		}
	}
	volume := t.editVolume(volumeID)
	previousPeerIDs = append(previousPeerIDs, copyPeerIDs...)
	for _, peerID := range previousPeerIDs {
		if volume.FindPeer(peerID) == nil {
			volume.addHolder(peerID, HolderActive).Unreserved = volume.ListFiles()
		}
	}
	t.skipEarlierGenerations(volume)
	volume.LastGeneration++
	volume.Pending = volume.Pending.Union(seqset.Of(volume.LastGeneration))
	t.shard.storedBytes.addUpload(volumeID, volume.LastGeneration, command.SealedSize)
	t.assignSlots(volume, previousPeerIDs, keepsOfflineSlots, command)
	file = &catalogpb.FileRecord{
		State: catalogpb.FileRecord_STATE_PENDING, VolumeId: volumeID,
		Generation: volume.LastGeneration, SealedSize: command.SealedSize,
	}
	t.write(makeKey(prefixManifest, volumeID, file.Generation),
		&wire.FileEntry{FileId: command.FileId, Generation: file.Generation, SealedSize: file.SealedSize})
	return Result{File: file}
}

func (t *shardTransaction) createVolume(volumeID uint64, peerIDs []uint64) Result {
	if t.shard.nextPurgedVolumes.Contains(truncateVolumeID(volumeID)) {
		return reject(link.CodeAborted, "volume %016x was purged", volumeID)
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(peerIDs))))
	if distinctCount != len(peerIDs) || len(peerIDs) < wire.AcknowledgementGroups || len(peerIDs) > int(t.meta.CopyLimit) {
		return reject(link.CodeInvalid, "volume %016x has %d holders, %d of them distinct; expected %d to %d",
			volumeID, len(peerIDs), distinctCount, wire.AcknowledgementGroups, t.meta.CopyLimit)
	}
	volume := t.editVolume(volumeID)
	for _, peerID := range peerIDs {
		volume.addHolder(peerID, HolderActive)
	}
	t.meta.NextVolumeCounter = max(t.meta.NextVolumeCounter, volumeID&wire.MaxVolumeCounter+1)
	return Result{}
}

func (t *shardTransaction) commitUpload(command *catalogpb.CommitUpload) Result {
	if t.isUploadOfDeletedCopy(command) {
		return reject(link.CodeNotFound, "a client has deleted the content since the accepted loss")
	}
	file := t.readFile(command.FileId)
	var replaced *catalogpb.FileRecord
	if pending := getPendingReplacement(file, t.getVolume); pending != nil && pending.VolumeId == command.VolumeId {
		file, replaced = pending, file
	}
	if !HasGeneration(file) || file.VolumeId != command.VolumeId || file.Generation != command.Generation {
		return reject(link.CodeAborted, "generation %d of volume %016x was aborted or deleted", command.Generation, command.VolumeId)
	}
	isSuspended, err := IsFileSuspended(t.batch, t.meta, command.FileId)
	if t.fail(err); isSuspended {
		return reject(link.CodeAborted, "the file was taken down")
	}
	volume := t.getVolume(file.VolumeId)
	var synced []uint32
	var groups []int32
	for _, holder := range volume.Holders {
		if index := slices.Index(command.SyncedPlacements, holder.Placement); index >= 0 && volume.CanConfirm(&holder, file.Generation) {
			group := int32(index)
			if index < len(command.SyncedGroups) {
				group = command.SyncedGroups[index]
			}
			synced, groups = append(synced, holder.Placement), append(groups, group)
		}
	}
	// An eviction may have been committed since the leader counted the groups.
	slices.Sort(groups)
	if count := len(slices.Compact(groups)); count < wire.AcknowledgementGroups {
		return reject(link.CodeAborted, "holders in %d churn groups have synced the file; expected %d", count, wire.AcknowledgementGroups)
	}

	if replaced != nil {
		t.moveReferences(command.FileId, replaced, file)
	}
	volume, generation := t.editVolume(file.VolumeId), seqset.Of(file.Generation)
	t.reacknowledgeFile(file)
	if !t.hasCatalogVersion3() {
		volume.Inherited = volume.Inherited.Subtract(generation)
	}
	created := file.State == catalogpb.FileRecord_STATE_PENDING
	if created {
		file.State = catalogpb.FileRecord_STATE_COMMITTED
		volume.Pending, volume.Live = volume.Pending.Subtract(generation), volume.Live.Union(generation)
		volume.addBytes(file.SealedSize, 1)
	} else if len(command.Reference) == 0 {
		// A delete that timed out before this upload must not take effect after it.
		file.ReferenceVersion++
	}
	for index := range volume.Holders {
		switch holder := &volume.Holders[index]; {
		case slices.Contains(synced, holder.Placement):
			if created || holder.Missing.Contains(file.Generation) {
				t.meta.WrittenBytes += file.SealedSize
			}
			holder.clearMissing(generation)
		case created:
			holder.Missing = holder.Missing.Union(generation)
			isEligible := holder.IsWritable() || command.IncludesUnwritableHolders && holder.State != HolderExpired
			if isEligible && slices.Contains(command.UndeliveredPlacements, holder.Placement) {
				holder.Undelivered = holder.Undelivered.Union(generation)
			}
		}
	}
	if created && replaced == nil && t.hasCatalogVersion5() {
		t.recordRecoveredHash(&wire.FileEntry{FileId: command.FileId, SealedSize: file.SealedSize}, command.FoundSha256)
	}
	if created {
		t.attachDanglingReferences(command.FileId, file)
	}
	if created {
		file.DeleteBegunMs, file.IsUploadedAfterDelete = 0, false
	}
	t.markAcknowledged(file)
	// A new file needs a reference, or nothing would ever delete it.
	if created || !t.isReferenceRemoved(command.Reference) {
		t.writeReference(command.FileId, file, command.Reference)
		file.IsUploadedAfterDelete = file.DeleteBegunMs != 0
	}
	t.write(makeFileKey(command.FileId), file)
	return Result{File: file, Changed: created && replaced == nil}
}

func (t *shardTransaction) abortUpload(command *catalogpb.AbortUpload) {
	if volume := t.getVolume(command.VolumeId); volume != nil && volume.Pending.Contains(command.Generation) {
		fileID := t.readManifestEntry(command.VolumeId, command.Generation).FileId
		file := t.readFile(fileID)
		if file.Replacement != nil && file.Replacement.VolumeId == command.VolumeId {
			t.editVolume(command.VolumeId).killGeneration(command.Generation)
			return
		}
		t.killFile(fileID, file)
		if t.hasCatalogVersion3() {
			t.recoverUnconfirmedCopy(fileID)
		}
	}
}

// deleteFile deletes a committed file that has no reference, and logs the delete for gateways.
func (t *shardTransaction) deleteFile(fileID []byte, file *catalogpb.FileRecord) {
	t.editVolume(file.VolumeId).addBytes(file.SealedSize, -1)
	t.abortReplacement(fileID, file)
	t.killFile(fileID, file)
	t.recordDeleteMark(fileID, file)
	t.logDelete(fileID, file)
}

func (t *shardTransaction) logDelete(fileID []byte, file *catalogpb.FileRecord) {
	t.meta.DeleteCount++
	t.write(makeKey(prefixDelete, t.meta.DeleteCount),
		&wire.LocatedFile{VolumeId: file.VolumeId, File: &wire.FileEntry{FileId: fileID, Generation: file.Generation}})
	if t.meta.DeleteCount > deleteLogLength {
		t.remove(makeKey(prefixDelete, t.meta.DeleteCount-deleteLogLength))
	}
}

func (t *shardTransaction) killFile(fileID []byte, file *catalogpb.FileRecord) {
	t.editVolume(file.VolumeId).killGeneration(file.Generation)
	file.State = catalogpb.FileRecord_STATE_DELETED
	t.write(makeFileKey(fileID), file)
}
