package catalog

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minWitnesses is the number of peers that must agree before a generation replaces another.
const minWitnesses = 2

// recoverVolume decides the unknown generations that a command lists. It changes nothing that was acknowledged
// since the rollback, and repeating it changes nothing.
func (t *shardTransaction) recoverVolume(command *wire.RecoverVolumeRequest) Result {
	if wire.GetVolumeShard(command.VolumeId) != t.meta.Shard && len(command.UnconfirmedFiles) > 0 && t.hasCatalogVersion3() {
		return t.recordWrongShardCopies(command)
	}
	if len(command.CoveredFiles) > 0 && t.hasCatalogVersion3() {
		return t.forgetCoveredFiles(command)
	}
	if !isRecoverable(t.meta, command.VolumeId) {
		return reject(link.CodeInvalid, "volume %016x is not from an earlier term of shard %d", command.VolumeId, t.meta.Shard)
	}
	if len(command.MarkedCopies) > 0 && t.hasCatalogVersion3() {
		return t.protectMarkedCopies(command)
	}
	volume := t.editVolume(command.VolumeId)
	t.skipEarlierNumbers(volume)
	unknown, live := volume.Unknown, volume.Live
	holders := slices.Concat(command.Copies, t.listUnconfirmedHolders(command))
	t.adoptMarks(volume, command)
	for _, entry := range command.RemovedFiles {
		t.deleteInheritedFile(volume, entry, command)
		if !t.hasUnconfirmedMarkAfterDelete(command, entry) {
			t.killRestoredUpload(volume, entry)
			t.recordGeneration(volume, entry, t.getListedAcknowledgement(command, entry.Generation))
		}
	}
	if t.hasCatalogVersion3() {
		t.applyUnauthenticatedTombstones(volume, command)
	}
	for _, entry := range command.Files {
		if volume.Unknown.Contains(entry.Generation) {
			t.recoverFile(volume, entry, command)
		}
	}
	for _, entry := range command.UnconfirmedFiles {
		switch {
		case !volume.Unknown.Contains(entry.Generation):
		case HasGeneration(t.readFile(entry.FileId)) && !command.IsDisputed:
			// The catalog has the content, so the copy is a duplicate and brings no deleted file back.
			t.recoverFile(volume, entry, command)
		case t.isWithinDeleteBound(entry) && !command.IsDisputed:
			// The generation stays unknown, because one peer's claim must not kill another file's.
		default:
			t.recordUnconfirmedCopy(command, entry)
		}
	}
	recovered := volume.Live.Subtract(live)
	volume.Inherited = volume.Inherited.Union(recovered)
	for index := range volume.Holders {
		volume.Holders[index].Missing = volume.Holders[index].Missing.Union(recovered)
	}
	// A new holder starts without a slot, so the copy limit holds. The leader admits it as a returning one.
	decided := unknown.Subtract(volume.Unknown)
	for _, copies := range holders {
		t.applyCopyUpdate(volume, &catalogpb.CopyUpdate{PeerId: copies.PeerId, Listed: []byte(decided.Intersect(seqset.Set(copies.Generations)))})
	}
	return Result{}
}

// recordGeneration adds an unknown generation to the manifest. Unless the caller makes it live, it is dead, and its delete
// follows acknowledgement.
func (t *shardTransaction) recordGeneration(volume *Volume, entry *wire.FileEntry, acknowledgement uint64) {
	if volume.Unknown.Contains(entry.Generation) {
		volume.Unknown = volume.Unknown.Subtract(seqset.Of(entry.Generation))
		t.write(makeKey(prefixManifest, volume.ID, entry.Generation),
			&wire.FileEntry{FileId: entry.FileId, Generation: entry.Generation, SealedSize: entry.SealedSize, Acknowledgement: acknowledgement})
		if !t.hasCatalogVersion3() {
			t.forgetUnconfirmedCopy(entry.FileId)
		}
	}
	if t.hasCatalogVersion3() {
		t.forgetCoveredCopies(volume.ID, entry, acknowledgement)
	}
}

func (t *shardTransaction) recoverFile(volume *Volume, entry *wire.FileEntry, command *wire.RecoverVolumeRequest) {
	file := t.readFile(entry.FileId)
	isSameVolume, acknowledgement := file.VolumeId == volume.ID, t.getKnownAcknowledgement(command, entry)
	switch {
	case t.isDeletedByClient(entry):
		t.recordGeneration(volume, entry, t.getFinalAcknowledgement())
		return
	case isSameVolume && file.State == catalogpb.FileRecord_STATE_COMMITTED && file.Generation > entry.Generation &&
		countHolders(volume, file.Generation) >= minWitnesses && !isAcknowledgedAfterUpload(acknowledgement, command.Marks[entry.Generation], file):
		// A later generation replaces this one. A tombstone can still delete that, so an offline peer's later mark must reopen this one.
		t.recordGeneration(volume, entry, acknowledgement)
		return
	case isSameVolume && countWitnesses(command.Copies, entry.Generation) >= minWitnesses && t.deleteInheritedFile(volume, entry, command):
		// Only deleted content gets a later generation.
	case t.mergeDuplicate(volume, entry, file, command):
		return
	case HasGeneration(file):
		// If the upload is aborted, or a tombstone deletes the recorded generation, these copies are the file's only ones.
		if t.hasCatalogVersion3() {
			t.recordUnconfirmedCopy(command, entry)
		}
		return
	}
	t.transferRecoveredSlots(volume, entry.Generation, file, command)
	file = &catalogpb.FileRecord{Acknowledgement: acknowledgement}
	t.commitFoundFile(volume, entry, file)
	t.recordRecoveredHash(entry, command.Sha256[entry.Generation])
}

// commitFoundFile makes an unknown generation the live one of file.
func (t *shardTransaction) commitFoundFile(volume *Volume, entry *wire.FileEntry, file *catalogpb.FileRecord) {
	t.recordGeneration(volume, entry, 0)
	volume.Live = volume.Live.Union(seqset.Of(entry.Generation))
	volume.addBytes(entry.SealedSize, 1)
	file.State, file.VolumeId, file.Generation, file.SealedSize = catalogpb.FileRecord_STATE_COMMITTED, volume.ID, entry.Generation, entry.SealedSize
	// Packs have no names, so the hash reference is what keeps the file.
	file.HasHashReference = true
	t.write(makeFileKey(entry.FileId), file)
}

// mergeDuplicate kills either file's committed generation or entry's, and keeps the file's references. It reports
// whether command has a merge of entry that applies.
func (t *shardTransaction) mergeDuplicate(volume *Volume, entry *wire.FileEntry, file *catalogpb.FileRecord, command *wire.RecoverVolumeRequest) bool {
	merge := command.Merges[entry.Generation]
	if merge == nil || file.State != catalogpb.FileRecord_STATE_COMMITTED || file.VolumeId != merge.RecordedVolumeId || file.Generation != merge.RecordedGeneration {
		return false
	}
	// The remaining generation stands for both uploads, so a tombstone of it must not delete the file.
	file.HasHashReference, file.IsReacknowledged = true, true
	switch {
	case merge.KeepsRecorded:
		// A removal also covers the file's lower generations in the volume.
		if file.VolumeId == volume.ID && file.Generation < entry.Generation {
			return false
		}
		t.recordGeneration(volume, entry, t.getFinalAcknowledgement())
	case file.VolumeId == volume.ID && entry.Generation < file.Generation:
		return false
	default:
		file.Acknowledgement = max(file.Acknowledgement, t.getFinalAcknowledgement())
		t.deleteFile(entry.FileId, file)
		t.transferRecoveredSlots(volume, entry.Generation, file, command)
		t.commitFoundFile(volume, entry, file)
	}
	if t.hasCatalogVersion3() {
		file.Acknowledgement = t.meta.GenerationBase
	}
	t.write(makeFileKey(entry.FileId), file)
	return true
}

func countHolders(volume *Volume, generation uint64) (count int) {
	// A generation from the running command has no holders on record yet.
	if !volume.Inherited.Contains(generation) {
		return 0
	}
	for index := range volume.Holders {
		if volume.Holders[index].HasFile(generation) {
			count++
		}
	}
	return count
}

func countWitnesses(copies []*wire.PeerCopies, generation uint64) (count int) {
	for _, peer := range copies {
		if seqset.Set(peer.Generations).Contains(generation) {
			count++
		}
	}
	return count
}

// readCoveredFile returns a tombstone's file if its generation is inherited and at most the tombstone's, or else nil.
func (t *shardTransaction) readCoveredFile(volume *Volume, tombstone *wire.FileEntry) *catalogpb.FileRecord {
	file := t.readFile(tombstone.FileId)
	if file.State != catalogpb.FileRecord_STATE_COMMITTED || file.VolumeId != volume.ID ||
		file.Generation > tombstone.Generation || !volume.Inherited.Contains(file.Generation) {
		return nil
	}
	return file
}

// deleteInheritedFile deletes a covered file, with its references, unless it may have been acknowledged since.
func (t *shardTransaction) deleteInheritedFile(volume *Volume, tombstone *wire.FileEntry, command *wire.RecoverVolumeRequest) bool {
	file := t.readCoveredFile(volume, tombstone)
	if file == nil || mayBeAcknowledgedAfterDelete(file, command) {
		return false
	}
	for _, key := range t.listReferenceKeys(tombstone.FileId) {
		t.remove(key)
	}
	file.HasHashReference, file.NameReferenceCount = false, 0
	t.deleteFile(tombstone.FileId, file)
	return true
}

// An upload transfers the slots of the offline peers that have yet to remove the content from another volume. A second
// rollback loses that, so recovery transfers them again.

// transferRecoveredSlots precedes the commit of a found generation. previous is the file's record, without a generation.
// As in an upload, at most the spare slots are transferred, so that dead copies never displace the target copies.
func (t *shardTransaction) transferRecoveredSlots(volume *Volume, generation uint64, previous *catalogpb.FileRecord, command *wire.RecoverVolumeRequest) {
	if command.TargetCount == 0 {
		return
	}
	found := seqset.Of(generation)
	for index := range volume.Holders {
		// Such a holder's slots may be transferred ones, which do not show that the lost history wrote to it.
		if holder := &volume.Holders[index]; hasOnlyEmptySlots(volume, holder) {
			holder.Unreserved = holder.Unreserved.Union(found)
		}
	}
	previousVolume := t.getVolume(previous.VolumeId)
	if previousVolume == nil || previous.VolumeId == volume.ID {
		return
	}
	freeCount := int(t.meta.CopyLimit) - int(command.TargetCount)
	for _, peerID := range t.listRestoredSlots(previousVolume, previous.Generation) {
		holder := volume.FindPeer(peerID)
		if freeCount <= 0 || !slices.Contains(command.OfflinePeerIds, peerID) || holder != nil && !holder.Unreserved.Contains(generation) {
			continue
		}
		if holder == nil {
			holder = volume.addHolder(peerID, HolderActive)
			holder.Unreserved = volume.ListFiles()
		}
		// The peer may have the found generation too. Its inventory shows that, so the slot is not evicted.
		volume.giveSlots(holder, found)
		holder.Missing = holder.Missing.Union(found)
		freeCount--
	}
}

// hasOnlyEmptySlots reports whether a holder has slots of live files, and none with a recorded, damaged or undelivered copy.
func hasOnlyEmptySlots(volume *Volume, holder *Holder) bool {
	if holder.Missing.IsEmpty() || !holder.Undelivered.IsEmpty() || !holder.Corrupt.IsEmpty() {
		return false
	}
	slots := volume.Live.Subtract(holder.Unreserved)
	return !slots.IsEmpty() && slots.Subtract(holder.Missing).IsEmpty()
}

// mayBeReplacedByRecovery reports whether the generation that a delete by hash expects is gone although no client need
// have deleted it. Such a delete must start again, because the content may remain under another generation.
func (t *shardTransaction) mayBeReplacedByRecovery(command *catalogpb.RemoveReference, file *catalogpb.FileRecord) bool {
	expected, isCommitted := command.Expected, file.State == catalogpb.FileRecord_STATE_COMMITTED
	switch {
	case t.hasCatalogVersion4(), expected.GetGeneration() == 0, isCommitted && expected.VolumeId == file.VolumeId && expected.Generation == file.Generation:
		return false
	case isCommitted && file.IsReacknowledged:
		return true
	case !t.meta.History.GetMayLackFiles():
		return false
	}
	isDeleted, err := IsDeletedSinceRollback(t.batch, t.meta, command.FileId)
	t.fail(err)
	return !isDeleted
}

// isDeletedByClient reports whether a client deleted a file after an unknown generation of it was issued.
func (t *shardTransaction) isDeletedByClient(entry *wire.FileEntry) bool {
	if t.meta.History == nil {
		return t.readFile(entry.FileId).DeletedEpoch == t.meta.Epoch
	}
	record := &catalogpb.HashDeleteRecord{}
	if !t.read(makeIDKey(prefixHashDelete, entry.FileId), record) {
		return false
	}
	return !hasBound(record) || entry.Generation <= record.GenerationBase
}

// isWithinDeleteBound is isDeletedByClient without the records of earlier releases, which do not order later uploads.
func (t *shardTransaction) isWithinDeleteBound(entry *wire.FileEntry) bool {
	bound, err := ReadDeleteBound(t.batch, entry.FileId)
	t.fail(err)
	return bound != nil && entry.Generation <= bound.Generation
}
