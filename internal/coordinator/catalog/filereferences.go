package catalog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// This file has the references of a shard's files. namereferences.go has those that its names use.

const prefixRemoved = 'b' // reference -> empty; the tombstone of a file's reference that is not older than the abort time

func makeReferenceKey(fileID, reference []byte) []byte {
	return slices.Concat([]byte{prefixReference}, fileID, reference)
}

func makeUnconfirmedKey(reference []byte) []byte {
	return makeIDKey(byte(wire.NameTable_NAME_TABLE_UNCONFIRMED), reference)
}

// ReadOldestReferences returns the oldest of a file's references of names, at most limit of them.
func ReadOldestReferences(reader pebble.Reader, fileID []byte, limit int) (references [][]byte, err error) {
	prefix := makeReferenceKey(fileID, nil)
	iterator, err := pebbleutil.NewIterator(reader, makePrefixBounds(prefix))
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid && len(references) < limit; isValid = iterator.Next() {
		references = append(references, slices.Clone(iterator.Key()[len(prefix):]))
	}
	return references, iterator.Close()
}

// FindMissingReferences returns those of references that no committed file has.
func FindMissingReferences(reader pebble.Reader, references []*wire.FileReference) (missing []*wire.MissingReference, err error) {
	for index, entry := range references {
		found, err := readRecord(reader, makeReferenceKey(entry.FileId, entry.Reference), &wire.Empty{})
		if err != nil {
			return nil, err
		}
		if found {
			continue
		}
		file, err := ReadFile(reader, entry.FileId)
		if err != nil {
			return nil, err
		}
		missing = append(missing, &wire.MissingReference{Index: uint32(index), HasFile: file.State == catalogpb.FileRecord_STATE_COMMITTED})
	}
	return missing, nil
}

// addNameReference takes a command with AddReference.
func (t *shardTransaction) addNameReference(command *wire.NameCommand) Result {
	result, fileID, reference := &wire.NameResult{}, command.GetAddReference().FileId, command.GetAddReference().Reference
	if len(reference) != wire.ReferenceSize {
		return reject(link.CodeInvalid, "reference has %d bytes; expected %d", len(reference), wire.ReferenceSize)
	}
	switch file := t.readFile(fileID); {
	case file.State != catalogpb.FileRecord_STATE_COMMITTED:
		result.Status = wire.NameResult_STATUS_NO_FILE
	case command.IsNewReference && t.isReferenceRemoved(reference):
		result.Status = wire.NameResult_STATUS_EXPIRED
	// The name of an upload that has followed the delete is none of its versions. The delete has removed any earlier hash reference.
	case isDeferredByDelete(file, wire.GetReferenceTime(reference)) &&
		(!file.IsUploadedAfterDelete || command.SourceReferenceMs <= file.DeleteBegunMs && (!command.IsAttachment || !file.HasHashReference)):
		result.Status = wire.NameResult_STATUS_FILE_DELETING
	default:
		t.addReference(fileID, file, reference)
		t.write(makeFileKey(fileID), file)
		result.ReferencedGeneration = t.describeFinalGeneration(file)
	}
	return Result{Name: result}
}

// addReference acknowledges a file without an upload, so one holder with a copy suffices.
func (t *shardTransaction) addReference(fileID []byte, file *catalogpb.FileRecord, reference []byte) {
	t.markAcknowledged(file)
	t.writeReference(fileID, file, reference)
}

func (t *shardTransaction) writeReference(fileID []byte, file *catalogpb.FileRecord, reference []byte) {
	if len(reference) == 0 {
		file.HasHashReference = true
		return
	}
	// A new file needs no read, which in a large shard goes to the disk.
	if key := makeReferenceKey(fileID, reference); file.NameReferenceCount == 0 || !t.read(key, &wire.Empty{}) {
		file.NameReferenceCount++
		file.ReferenceVersion++
		t.trackReference(fileID, reference)
		t.write(key, &wire.Empty{})
	}
}

func (t *shardTransaction) removeReference(command *catalogpb.RemoveReference) Result {
	file := t.readFile(command.FileId)
	if t.mayBeReplacedByRecovery(command, file) {
		return reject(link.CodeAborted, "recovery may have replaced generation %d of the file", command.Expected.Generation)
	}
	t.recordRemovedReference(command.Reference)
	if file.State != catalogpb.FileRecord_STATE_COMMITTED {
		t.removeDanglingReference(command.FileId, command.Reference)
		t.recordAbsentDelete(command, file)
		return Result{}
	}
	if expected := command.Expected; expected != nil {
		if expected.VolumeId != file.VolumeId || expected.Generation != file.Generation {
			return Result{}
		}
		// A file with names is refused at once, however often they change.
		if expected.ReferenceVersion != file.ReferenceVersion && (file.NameReferenceCount == 0 || !t.hasCatalogVersion5()) {
			return reject(link.CodeAborted, "the file was uploaded again or its names changed since version %d", expected.ReferenceVersion)
		}
	}
	if len(command.Reference) == 0 {
		if file.NameReferenceCount > 0 {
			return reject(link.CodeConflict, "%d names refer to the file; delete them first", file.NameReferenceCount)
		}
		file.HasHashReference = false
	} else {
		key := makeReferenceKey(command.FileId, command.Reference)
		if !t.read(key, &wire.Empty{}) {
			return Result{}
		}
		t.remove(key)
		t.pinIfInherited(file)
		file.NameReferenceCount--
		file.ReferenceVersion++
	}
	if file.HasHashReference || file.NameReferenceCount > 0 {
		t.write(makeFileKey(command.FileId), file)
		return Result{Changed: true}
	}
	t.recordClientDelete(command, file)
	t.deleteFile(command.FileId, file)
	return Result{Changed: true}
}

// trackReference schedules a name's new reference for the leak sweep.
func (t *shardTransaction) trackReference(fileID, reference []byte) {
	if len(reference) == wire.ReferenceSize {
		t.write(makeUnconfirmedKey(reference), &wire.FileReference{FileId: fileID, Reference: reference})
	}
}

// recordRemovedReference keeps a delayed command from adding reference to its file, whether or not the file has had it.
// A reference from before the abort time needs no tombstone, because the next sweep checks it.
func (t *shardTransaction) recordRemovedReference(reference []byte) {
	if t.hasCatalogVersion5() && len(reference) == wire.ReferenceSize && wire.GetReferenceTime(reference) >= t.readAbortTime() {
		t.write(makeIDKey(prefixRemoved, reference), &wire.Empty{})
	}
}

func (t *shardTransaction) isReferenceRemoved(reference []byte) bool {
	return len(reference) == wire.ReferenceSize && t.read(makeIDKey(prefixRemoved, reference), &wire.Empty{})
}

func (t *shardTransaction) settleReferences(command *wire.SettleReferences) {
	for _, entry := range command.Removed {
		// An empty reference would be a delete by hash.
		if len(entry.Reference) == wire.ReferenceSize && !t.removeShare(entry.FileId, entry.Reference) {
			t.pinIfNameIsLost(entry)
			t.removeReference(&catalogpb.RemoveReference{FileId: entry.FileId, Reference: entry.Reference})
			t.remove(makeUnconfirmedKey(entry.Reference))
		}
	}
	for _, entry := range command.Confirmed {
		t.remove(makeUnconfirmedKey(entry.Reference))
	}
	for _, entry := range command.Forgotten {
		t.remove(makeReleasedKey(entry.Reference))
	}
}

// listRemainingReferences implements wire.SettleReferences.ListsRemaining.
func (t *shardTransaction) listRemainingReferences(removed []*wire.FileReference) (remaining []*wire.FileReference) {
	const maxReferencesPerFile = 32
	isListed := map[string]bool{}
	for _, entry := range removed {
		if file := t.readFile(entry.FileId); file.NameReferenceCount > 0 && !file.HasHashReference && !isListed[string(entry.FileId)] {
			isListed[string(entry.FileId)] = true
			references, err := ReadOldestReferences(t.batch, entry.FileId, maxReferencesPerFile)
			t.fail(err)
			for _, reference := range references {
				remaining = append(remaining, &wire.FileReference{FileId: entry.FileId, Reference: reference})
			}
		}
	}
	return remaining
}

// pinIfNameIsLost keeps the file of an unconfirmed reference from before the restore. The sweep finds no name for the
// reference, but the name may have been acknowledged after the backup.
func (t *shardTransaction) pinIfNameIsLost(entry *wire.FileReference) {
	if wire.GetReferenceTime(entry.Reference) < t.meta.RestoreTimeMs && t.read(makeUnconfirmedKey(entry.Reference), &wire.FileReference{}) {
		t.pinFile(entry.FileId)
	}
}
