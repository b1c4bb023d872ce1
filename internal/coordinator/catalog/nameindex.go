package catalog

// The name index has each file's objects and parts, and each bucket's usage. Earlier releases wrote neither, so
// ExtendNameIndex covers a shard's records in the order of their keys, and a change updates the index only for a covered record.

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// indexedTables are in the order of their keys.
var indexedTables = []wire.NameTable{wire.NameTable_NAME_TABLE_VERSIONS, wire.NameTable_NAME_TABLE_OBJECTS, wire.NameTable_NAME_TABLE_UPLOADS}

func makeIndexStateKey() []byte { return wire.MakeNameKey(wire.NameTable_NAME_TABLE_INDEX_STATE) }

// ReadNameIndexState returns which records the name index covers.
func ReadNameIndexState(reader pebble.Reader) (*wire.NameIndexState, error) {
	state := &wire.NameIndexState{}
	_, err := readRecord(reader, makeIndexStateKey(), state)
	return state, err
}

func (t *shardTransaction) readNameIndexState() *wire.NameIndexState {
	state, err := ReadNameIndexState(t.batch)
	t.fail(err)
	return state
}

// describeChangedName returns the object or part that change writes or deletes.
func describeChangedName(change *wire.ChangeName) *wire.FileName {
	if change.IsObjectChange() {
		return &wire.FileName{Kind: wire.FileName_KIND_OBJECT, Bucket: change.Bucket, Key: change.Key}
	}
	return &wire.FileName{Kind: wire.FileName_KIND_PART, Bucket: change.Bucket, Key: change.Key, UploadId: change.UploadId, PartNumber: change.PartNumber}
}

// encodeName returns the bucket and key of name, each followed by NUL.
func encodeName(name *wire.FileName) []byte { return []byte(name.Bucket + "\x00" + name.Key + "\x00") }

func makeFileNameKey(fileID []byte, name *wire.FileName) []byte {
	var partKey []byte
	if name.Kind == wire.FileName_KIND_PART {
		partKey = name.MakeRecordKey()
	}
	return wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_NAMES, fileID, encodeName(name), partKey)
}

// updateNameIndex follows the change of a name's record from current to next. Either may be nil.
func (t *shardTransaction) updateNameIndex(name *wire.FileName, current, next *wire.ObjectRecord) {
	t.countShareUse(current.GetShare(), -1)
	t.countShareUse(next.GetShare(), 1)
	position := name.MakeRecordKey()
	if name.Kind == wire.FileName_KIND_PART {
		position = wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS, name.Bucket, name.Key, name.UploadId)
	}
	if state := t.readNameIndexState(); state.IsComplete || bytes.Compare(position, state.NextKey) < 0 {
		t.writeNameIndex(name, current, next)
	}
}

func (t *shardTransaction) writeNameIndex(name *wire.FileName, current, next *wire.ObjectRecord) {
	t.editUsage(name.Bucket, func(usage *wire.BucketUsage) {
		addRecord := func(record *wire.ObjectRecord, sign int64) {
			if record != nil {
				usage.AddRecord(name.Kind, record.Size, sign)
			}
			if t.hasShare(record) {
				usage.SharedBytes += sign * record.Size
			}
		}
		addRecord(current, -1)
		addRecord(next, 1)
	})
	// NAME_TABLE_FILE_VERSIONS has the retained versions.
	if name.Kind == wire.FileName_KIND_VERSION || bytes.Equal(current.GetFileId(), next.GetFileId()) {
		return
	}
	if len(current.GetFileId()) > 0 {
		t.remove(makeFileNameKey(current.FileId, name))
	}
	if len(next.GetFileId()) > 0 {
		t.write(makeFileNameKey(next.FileId, name), name)
	}
}

// extendNameIndex covers the next page of one table, after any tables that have nothing left.
func (t *shardTransaction) extendNameIndex() {
	state := t.readNameIndexState()
	if state.IsComplete {
		return
	}
	defer t.write(makeIndexStateKey(), state)
	recordCount := 0
	addRecord := func(name *wire.FileName, record *wire.ObjectRecord) {
		t.writeNameIndex(name, nil, record)
		recordCount++
	}
	for _, table := range indexedTables {
		if bytes.Compare(state.NextKey, wire.ComputePrefixEnd(wire.MakeNameKey(table))) >= 0 {
			continue
		}
		page, err := ScanNames(t.batch, &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(table), Start: state.NextKey, Limit: maxScanEntries})
		t.fail(err)
		for index, key := range page.Keys {
			if table == wire.NameTable_NAME_TABLE_UPLOADS {
				t.visitParts(key, addRecord)
			} else {
				record := &wire.ObjectRecord{}
				t.fail(proto.Unmarshal(page.Values[index], record))
				addRecord(wire.ParseRecordKey(key), record)
			}
			if state.NextKey = slices.Concat(key, []byte{0}); recordCount >= maxScanEntries {
				return
			}
		}
		if page.IsTruncated {
			return
		}
	}
	state.NextKey, state.IsComplete = nil, true
}

// ListFileNames returns the first objects and parts of a file, at most limit of them.
func ListFileNames(reader pebble.Reader, fileID []byte, limit uint32) ([]*wire.FileName, error) {
	page, err := ScanNames(reader, &wire.ScanNamesRequest{Prefix: wire.MakeFileKey(wire.NameTable_NAME_TABLE_FILE_NAMES, fileID), Limit: limit})
	names := make([]*wire.FileName, len(page.Values))
	for index := 0; index < len(names) && err == nil; index++ {
		names[index] = &wire.FileName{}
		err = proto.Unmarshal(page.Values[index], names[index])
	}
	return names, err
}

// FindNames returns the names in this shard of the request's files: up to wire.MaxFoundNames of each, or one once the
// response has maxScanBytes.
func FindNames(reader pebble.Reader, request *wire.FindNamesRequest) (*wire.FindNamesResponse, error) {
	state, err := ReadNameIndexState(reader)
	if err != nil {
		return nil, err
	}
	response, byteCount := &wire.FindNamesResponse{Files: map[uint32]*wire.FoundNames{}, IsTruncated: !state.IsComplete}, 0
	if request.ListsReferences {
		response.References, err = listNamedReferences(reader, request.FileIds)
		return response, err
	}
	for index, fileID := range request.FileIds {
		limit := wire.MaxFoundNames
		if byteCount >= maxScanBytes {
			limit = 1
		}
		names, err := ListFileNames(reader, fileID, uint32(limit)+1)
		if err != nil {
			return nil, err
		}
		found := &wire.FoundNames{HasMore: len(names) > limit}
		for _, name := range names[:min(len(names), limit)] {
			found.Names, byteCount = append(found.Names, name.Bucket+"/"+name.Key), byteCount+len(name.Bucket)+len(name.Key)
			response.Files[uint32(index)] = found
		}
	}
	return response, nil
}
