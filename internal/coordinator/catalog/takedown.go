package catalog

// Takedowns. The command that blocks a file in its own shard also deletes it, and that shard then issues no generation of it.
// Any shard that has the block accepts no name of the file, so the names that it has yet to remove only become fewer.
// See inheritedtakedown.go for those from before an accepted loss.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const prefixUnfinishedTakedown = 'Y' // file ID -> wire.TakedownRecord, while it has has_names or needs_gateway

// MaxRemovedNames bounds the objects and parts, and separately the versions, that one RemoveBlockedNames removes.
const MaxRemovedNames = 256

func makeTakedownKey(fileID []byte) []byte {
	return wire.MakeFileKey(wire.NameTable_NAME_TABLE_TAKEDOWNS, fileID)
}

// ReadTakedown returns nil for a file that has never had a takedown.
func ReadTakedown(reader pebble.Reader, fileID []byte) (*wire.TakedownRecord, error) {
	record := &wire.TakedownRecord{}
	if isFound, err := readRecord(reader, makeTakedownKey(fileID), record); !isFound {
		return nil, err
	}
	return record, nil
}

// HasTakedowns reports whether any file has had a takedown.
func HasTakedowns(reader pebble.Reader) (bool, error) {
	prefix := wire.MakeNameKey(wire.NameTable_NAME_TABLE_TAKEDOWNS)
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: prefix, UpperBound: wire.ComputePrefixEnd(prefix)})
	if err != nil {
		return false, err
	}
	return iterator.First(), iterator.Close()
}

// FindUnfinishedTakedown returns the first record with HasNames or NeedsGateway whose file ID is above afterFileID, or nil.
func FindUnfinishedTakedown(reader pebble.Reader, afterFileID []byte) (record *wire.TakedownRecord, err error) {
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{
		LowerBound: append(makeIDKey(prefixUnfinishedTakedown, afterFileID), 0), UpperBound: makeKey(prefixUnfinishedTakedown + 1),
	})
	if err != nil {
		return nil, err
	}
	if iterator.First() {
		record = &wire.TakedownRecord{}
		err = proto.Unmarshal(iterator.Value(), record)
	}
	return record, errors.Join(err, iterator.Close())
}

func (t *shardTransaction) readTakedown(fileID []byte) *wire.TakedownRecord {
	record, err := ReadTakedown(t.batch, fileID)
	t.fail(err)
	return record
}

func (t *shardTransaction) writeTakedown(record *wire.TakedownRecord) {
	t.write(makeTakedownKey(record.Takedown.FileId), record)
	if key := makeIDKey(prefixUnfinishedTakedown, record.Takedown.FileId); record.HasNames || record.NeedsGateway {
		t.write(key, record)
	} else {
		t.remove(key)
	}
}

func (t *shardTransaction) setTakedown(command *wire.SetTakedown) error {
	next := command.Takedown
	if _, err := crypt.ParseFileID(next.GetFileId()); err != nil || next.Number == 0 || next.Stage == wire.Takedown_STAGE_UNSPECIFIED {
		return link.Errorf(link.CodeInvalid, "the takedown needs a file_id, a number and a stage")
	}
	if len(command.RequestKey) > 0 && t.hasCatalogVersion5() {
		log := t.openChangeLog(true)
		if log.findRequest(command.RequestKey) != nil {
			return nil
		}
		log.recordRequest(command.RequestKey, &wire.NameResult{})
	}
	record := cmp.Or(t.readTakedown(next.FileId), &wire.TakedownRecord{})
	previous, isFileShard := record.Takedown, next.FileShard == t.meta.Shard
	followsLoss := isFileShard && t.hasCatalogVersion5() && t.meta.History.GetRollbackTimeMs() != 0
	if previous.Follows(next) {
		// A resumption can overtake a client's request, which must still delete the file and its unrecorded copies.
		if !followsLoss || !command.IsRequested || !previous.IsBlocking() {
			return nil
		}
		next = previous
	}
	if followsLoss && next.IsBlocking() && t.needsRestart(record, next, command.IsRequested) {
		next = restartTakedown(next, command.IsRequested)
	}
	if next.Follows(previous) {
		hasNames, isInherited := next.IsBlocking() && t.mayHaveNames(next.FileId), next.IsInherited && t.hasCatalogVersion5()
		record.Takedown, record.NeedsGateway, record.PrecedesLoss = next, isFileShard, false
		record.HasNames, record.AwaitsRequest = hasNames && !isInherited, hasNames && isInherited
		switch {
		case !isFileShard || !next.IsBlocking() || next.Number == previous.GetNumber():
		case isInherited:
			t.suspendBlockedFile(record)
		default:
			t.deleteBlockedFile(record)
		}
	}
	record.NeedsGateway = record.NeedsGateway && (!command.IsReplicated || next.Follows(command.Takedown))
	t.writeTakedown(record)
	return nil
}

// deleteBlockedFile is a delete by hash that ignores the file's names, and also aborts its pending upload.
func (t *shardTransaction) deleteBlockedFile(record *wire.TakedownRecord) {
	fileID := record.Takedown.FileId
	file := t.readFile(fileID)
	if file.Generation != 0 {
		record.VolumeId, record.Generation = file.VolumeId, file.Generation
	}
	switch file.State {
	case catalogpb.FileRecord_STATE_PENDING:
		t.abortUpload(&catalogpb.AbortUpload{VolumeId: file.VolumeId, Generation: file.Generation})
	case catalogpb.FileRecord_STATE_COMMITTED:
		prefix := makeReferenceKey(fileID, nil)
		t.fail(t.batch.DeleteRange(prefix, wire.ComputePrefixEnd(prefix), nil))
		file.NameReferenceCount = 0
		t.write(makeFileKey(fileID), file)
	default:
	}
	t.removeReference(&catalogpb.RemoveReference{FileId: fileID})
}

// checkNotBlocked refuses an upload of a blocked file.
func (t *shardTransaction) checkNotBlocked(fileID []byte) error {
	if t.readTakedown(fileID).GetTakedown().IsBlocking() {
		return link.Errorf(link.CodeDenied, "the file was taken down")
	}
	return nil
}

// checkTakedown refuses a name of a blocked file, and one whose reference a takedown may have removed.
func (t *shardTransaction) checkTakedown(change *wire.ChangeName, result *wire.NameResult) wire.NameResult_Status {
	if change.Object == nil {
		return wire.NameResult_STATUS_OK
	}
	switch takedown := t.readTakedown(change.Object.FileId).GetTakedown(); {
	case takedown.IsBlocking():
		return wire.NameResult_STATUS_TAKEN_DOWN
	case takedown.GetNumber() != change.LiftedTakedown:
		result.LiftedTakedown = takedown.GetNumber()
		return wire.NameResult_STATUS_TAKEDOWN_LIFTED
	}
	return wire.NameResult_STATUS_OK
}

func (t *shardTransaction) mayHaveNames(fileID []byte) bool {
	hasEntry := func(table wire.NameTable) bool { return len(t.scanNames(wire.MakeFileKey(table, fileID), 1).Keys) > 0 }
	return !t.readNameIndexState().IsComplete || hasEntry(wire.NameTable_NAME_TABLE_FILE_NAMES) || hasEntry(wire.NameTable_NAME_TABLE_FILE_VERSIONS)
}

func (t *shardTransaction) removeBlockedNames(command *wire.RemoveBlockedNames, result *wire.NameResult) {
	fileID, record := command.FileId, t.readTakedown(command.FileId)
	if !record.GetHasNames() {
		return
	}
	names, err := ListFileNames(t.batch, fileID, MaxRemovedNames)
	t.fail(err)
	// A gateway may still have cached an object that the leader has not revoked.
	names = slices.DeleteFunc(names, func(name *wire.FileName) bool {
		return name.Kind == wire.FileName_KIND_OBJECT &&
			!slices.ContainsFunc(command.Objects, func(revoked *wire.VersionName) bool { return revoked.Bucket == name.Bucket && revoked.Key == name.Key })
	})
	for _, value := range t.scanNames(wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS, fileID), MaxRemovedNames).Values {
		version := &wire.VersionName{}
		t.fail(proto.Unmarshal(value, version))
		names = append(names, version.MakeFileName())
	}
	for _, name := range names {
		t.recordRemovedName(record, name, t.removeName(name, command.TimeMs, result), command.TimeMs)
	}
	record.HasNames = t.mayHaveNames(fileID)
	t.writeTakedown(record)
}

// recordRemovedName adds a name to a takedown's receipt. The caller writes record.
func (t *shardTransaction) recordRemovedName(record *wire.TakedownRecord, name *wire.FileName, reference []byte, timeMs int64) {
	number := binary.BigEndian.AppendUint32(nil, record.Takedown.Number)
	name.RemovedMs = timeMs
	t.write(wire.MakeFileKey(wire.NameTable_NAME_TABLE_REMOVED_NAMES, record.Takedown.FileId, number, encodeName(name), reference), name)
	record.RemovedNameCount++
}

// recordBlockedParts precedes the removal of an upload's parts, and adds them to the receipt of the takedown that aborts it, if any.
func (t *shardTransaction) recordBlockedParts(change *wire.ChangeName) {
	if len(change.BlockedFileId) == 0 || !t.hasCatalogVersion5() {
		return
	}
	if record := t.readTakedown(change.BlockedFileId); record != nil {
		t.visitParts(makeUploadKey(change), func(name *wire.FileName, part *wire.ObjectRecord) {
			t.recordRemovedName(record, name, part.Reference, wire.GetReferenceTime(change.OperationId))
		})
		t.writeTakedown(record)
	}
}

// removeName removes an existing record without retaining it, and returns its reference.
func (t *shardTransaction) removeName(name *wire.FileName, timeMs int64, result *wire.NameResult) []byte {
	key := name.MakeRecordKey()
	removed := t.readObject(key)
	if name.Kind == wire.FileName_KIND_VERSION {
		t.purgeVersion(&wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: name.VersionId}, result)
		return removed.GetReference()
	}
	if name.Kind == wire.FileName_KIND_OBJECT && removed != nil {
		// The key's next object must be dated after this one.
		log, change := t.openChangeLog(true), &wire.ChangeName{Bucket: name.Bucket, Key: name.Key, OperationId: removed.Reference}
		log.recordChange(key, change, result, max(removed.ModifiedMs, removed.EarlierModifiedMs))
		t.purgeHistory(name.Bucket, name.Key, &removed.VersionId)
		if markers := t.newDeleteMarkers(removed, timeMs); t.passDeleteMarkers(name.Bucket, name.Key, markers) {
			log.recordMarker(key, markers[0].CreatedMs)
		}
		log.passDateToUploads(change)
	}
	t.releaseReference(removed, result)
	t.replaceObject(name, removed, nil, timeMs)
	return removed.GetReference()
}

// recordForgottenHolder keeps a holder that leaves a volume's record in the receipts of the takedowns that it has not confirmed.
func (t *shardTransaction) recordForgottenHolder(volume *Volume, holder *Holder) {
	for generation := range holder.Unremoved.Intersect(volume.ListDead()).All() {
		entry := &wire.FileEntry{}
		t.read(makeKey(prefixManifest, volume.ID, generation), entry)
		if record := t.readTakedown(entry.FileId); record != nil && !slices.Contains(record.ForgottenPeerIds, holder.PeerID) {
			record.ForgottenPeerIds = append(record.ForgottenPeerIds, holder.PeerID)
			t.writeTakedown(record)
		}
	}
}
