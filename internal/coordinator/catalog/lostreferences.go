package catalog

// An accepted loss can take a name and its file from different times. The file then lacks the name's reference, or has that of a lost
// name, so its count of references does not show whether it may be deleted:
//
//   - A delete by hash asks the name index, and corrects the references first.
//   - A file from before the loss is pinned, so the removal of its last reference does not delete it.
//   - A file that is uploaded later gets the references of the names that holdfast recover has found without it.
//   - Until the recovery ends, a gateway asks the name index before it removes a reference, and adds those that it finds.

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	prefixDangling = 'a' // file ID, reference -> empty; a name refers to the file, which is not committed
	// maxListedReferences bounds wire.InspectDeleteResponse.ReferencesBeforeLoss.
	maxListedReferences = 1 << 14
)

func makeDanglingKey(fileID, reference []byte) []byte {
	return slices.Concat([]byte{prefixDangling}, fileID, reference)
}

// listKeySuffixes returns the rest of the first keys with prefix, as long as shouldContinue accepts them.
func listKeySuffixes(reader pebble.Reader, prefix []byte, shouldContinue func(suffix []byte, index int) bool) (suffixes [][]byte, err error) {
	iterator, err := pebbleutil.NewIterator(reader, makePrefixBounds(prefix))
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid() && shouldContinue(iterator.Key()[len(prefix):], len(suffixes)); iterator.Next() {
		suffixes = append(suffixes, slices.Clone(iterator.Key()[len(prefix):]))
	}
	return suffixes, iterator.Close()
}

func (t *shardTransaction) listAllKeySuffixes(prefix []byte) [][]byte {
	suffixes, err := listKeySuffixes(t.batch, prefix, func([]byte, int) bool { return true })
	t.fail(err)
	return suffixes
}

// ListReferencesBefore implements wire.InspectDeleteResponse.ReferencesBeforeLoss. A reference begins with its time.
func ListReferencesBefore(reader pebble.Reader, fileID []byte, timeMs int64) ([][]byte, error) {
	return listKeySuffixes(reader, makeReferenceKey(fileID, nil), func(reference []byte, index int) bool {
		return index < maxListedReferences && len(reference) == wire.ReferenceSize && wire.GetReferenceTime(reference) < timeMs
	})
}

// listNamedReferences implements wire.FindNamesResponse.References.
func listNamedReferences(reader pebble.Reader, fileIDs [][]byte) (entries []*wire.FileReference, err error) {
	for _, fileID := range fileIDs {
		reference, err := findNamedReference(reader, fileID)
		if err != nil {
			return nil, err
		}
		if len(reference) > 0 {
			entries = append(entries, &wire.FileReference{FileId: fileID, Reference: reference})
		}
	}
	return entries, nil
}

// findNamedReference returns the reference of a file's first object or part, or else of its first retained version, or nil.
func findNamedReference(reader pebble.Reader, fileID []byte) ([]byte, error) {
	names, err := ListFileNames(reader, fileID, 1)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 {
		record := &wire.ObjectRecord{}
		_, err := readRecord(reader, names[0].MakeRecordKey(), record)
		return record.Reference, err
	}
	references, err := listKeySuffixes(reader, wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_VERSIONS, fileID), func(_ []byte, index int) bool { return index == 0 })
	return slices.Concat(references...), err
}

func checkFileReferences(fileID []byte, references ...[]byte) error {
	if _, err := crypt.ParseFileID(fileID); err != nil {
		return link.Errorf(link.CodeInvalid, "%v", err)
	}
	for _, reference := range references {
		if len(reference) != wire.ReferenceSize {
			return link.Errorf(link.CodeInvalid, "reference has %d bytes; expected %d", len(reference), wire.ReferenceSize)
		}
	}
	return nil
}

// releaseLostReferences differs from cancelChange in releasing the reference of a name that has come and gone.
func (t *shardTransaction) releaseLostReferences(command *wire.ReleaseLostReferences) Result {
	if err := checkFileReferences(command.FileId, command.References...); err != nil {
		return Result{Err: err}
	}
	result := &wire.NameResult{}
	for _, reference := range command.References {
		if t.cancelChange(&wire.FileReference{Reference: reference}); !t.read(makeIDKey(prefixNamed, reference), &wire.Empty{}) {
			t.releaseReference(&wire.ObjectRecord{FileId: command.FileId, Reference: reference}, result)
		}
	}
	return Result{Name: result}
}

func (t *shardTransaction) hasDanglingReferences() bool {
	return t.hasCatalogVersion5() && t.meta.History.GetRollbackTimeMs() != 0
}

// addDanglingReference adds an ordinary reference if the file has been committed since its sender found it absent.
func (t *shardTransaction) addDanglingReference(entry *wire.FileReference) Result {
	if err := checkFileReferences(entry.FileId, entry.Reference); err != nil {
		return Result{Err: err}
	}
	if file := t.readFile(entry.FileId); file.State == catalogpb.FileRecord_STATE_COMMITTED {
		t.writeReference(entry.FileId, file, entry.Reference)
		t.write(makeFileKey(entry.FileId), file)
		return Result{Name: &wire.NameResult{}}
	}
	if t.hasDanglingReferences() {
		t.write(makeDanglingKey(entry.FileId, entry.Reference), &wire.Empty{})
	}
	return Result{Name: &wire.NameResult{Status: wire.NameResult_STATUS_NO_FILE}}
}

// attachDanglingReferences gives a file that is being committed the references that await it. The caller writes file.
func (t *shardTransaction) attachDanglingReferences(fileID []byte, file *catalogpb.FileRecord) {
	if !t.hasDanglingReferences() {
		return
	}
	for _, reference := range t.listAllKeySuffixes(makeDanglingKey(fileID, nil)) {
		t.remove(makeDanglingKey(fileID, reference))
		t.writeReference(fileID, file, reference)
	}
}

// removeDanglingReference does nothing for the empty reference of a delete by hash.
func (t *shardTransaction) removeDanglingReference(fileID, reference []byte) {
	if t.hasDanglingReferences() && len(reference) > 0 {
		t.remove(makeDanglingKey(fileID, reference))
	}
}
