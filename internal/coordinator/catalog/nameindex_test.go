package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) extendNameIndex() (isComplete bool) {
	s.execute(&wire.NameCommand{Command: &wire.NameCommand_ExtendNameIndex{ExtendNameIndex: &wire.ExtendNameIndex{}}})
	state, err := ReadNameIndexState(s.db)
	requireSuccess(s.t, err)
	return state.IsComplete
}

// changeUpload applies a change of that kind to the one multipart upload of key. contentNumber is that of newVersionedChange.
func (s *testShard) changeUpload(kind wire.ChangeName_Kind, key string, contentNumber int, partNumber uint32) *wire.NameResult {
	change := newVersionedChange(key, contentNumber, 100, 0)
	change.Kind, change.UploadId, change.PartNumber, change.Upload = kind, fmt.Sprintf("%8s", key), partNumber, &wire.MultipartRecord{CreatedMs: 1}
	return s.applyChange(change)
}

// checkNameIndex compares the index with a scan of the records.
func (s *testShard) checkNameIndex() {
	s.t.Helper()
	expectedUsage, expectedNames, actualNames := &wire.BucketUsage{}, map[string]bool{}, map[string]bool{}
	for table, kind := range map[wire.NameTable]wire.FileName_Kind{
		wire.NameTable_NAME_TABLE_OBJECTS: wire.FileName_KIND_OBJECT, wire.NameTable_NAME_TABLE_VERSIONS: wire.FileName_KIND_VERSION,
		wire.NameTable_NAME_TABLE_PARTS: wire.FileName_KIND_PART,
	} {
		requireSuccess(s.t, scanRecords(s.db, byte(table), func(key []byte, record *wire.ObjectRecord) error {
			if expectedUsage.AddRecord(kind, record.Size, 1); kind != wire.FileName_KIND_VERSION {
				expectedNames[string(record.FileId)+string(key)] = true
			}
			return nil
		}))
	}
	requireSuccess(s.t, scanRecords(s.db, byte(wire.NameTable_NAME_TABLE_FILE_NAMES), func(key []byte, name *wire.FileName) error {
		actualNames[string(key[1:33])+string(name.MakeRecordKey())] = true
		return nil
	}))
	usage := &wire.BucketUsage{}
	_, err := readRecord(s.db, wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE, "bucket"), usage)
	if requireSuccess(s.t, err); !proto.Equal(usage, expectedUsage) || !maps.Equal(actualNames, expectedNames) {
		s.t.Fatalf("the index has %d names and the usage {%v}; expected %d and {%v}", len(actualNames), usage, len(expectedNames), expectedUsage)
	}
}

func (s *testShard) applyRandomChange(random *rand.Rand, keyCount int, clockMs int64) {
	key, contentNumber := fmt.Sprint(random.IntN(keyCount)), 1+random.IntN(5)
	switch action := random.IntN(20); action {
	case 0, 1:
		s.changeUpload(wire.ChangeName_KIND_CREATE_UPLOAD, key, 0, 0)
		fallthrough
	case 2, 3:
		s.changeUpload(wire.ChangeName_KIND_PUT_PART, key, contentNumber, 1+random.Uint32N(2))
	case 4:
		s.changeUpload(wire.ChangeName_KIND_PUT, key, contentNumber, 0)
	case 5:
		s.changeUpload(wire.ChangeName_KIND_ABORT_UPLOAD, key, 0, 0)
	case 6:
		s.expireVersions(clockMs)
	case 7:
		change, current := newVersionedChange(key, 0, 0, clockMs), &wire.ObjectRecord{}
		_, err := readRecord(s.db, makeObjectKey(change), current)
		requireSuccess(s.t, err)
		change.RemovedVersionId = &current.VersionId
		s.applyChange(change)
	default:
		change := newVersionedChange(key, random.IntN(6), 4000*random.Int64N(4), clockMs)
		change.IsPurge = action == 8 && change.Object == nil
		s.applyChange(change)
	}
}

func TestNameIndexIsExactWhenChangesOverlapItsConstruction(t *testing.T) {
	const keyCount, changeCount = 2500, 8000
	shard, random := openTestShard(t), rand.New(rand.NewPCG(1, 2))
	defer shard.close()
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	clockMs := int64(0)
	applyChanges := func(count int) {
		for range count {
			clockMs++
			shard.applyRandomChange(random, keyCount, clockMs)
		}
	}
	applyChanges(changeCount)
	if count := countRecords[wire.FileName](shard, wire.NameTable_NAME_TABLE_FILE_NAMES); count > 0 {
		t.Fatalf("commands of an earlier release wrote %d index entries", count)
	}
	stepCount := 1
	for ; !shard.extendNameIndex(); stepCount++ {
		applyChanges(500)
	}
	if stepCount < 3 {
		t.Fatalf("the index took %d commands; expected at least 3, so that each table is changed while it is covered", stepCount)
	}
	shard.checkNameIndex()
	applyChanges(1000)
	shard.checkNameIndex()
}

func TestDeletedBucketLeavesNoPartsInNameIndex(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.extendNameIndex()
	shard.setBucket(1, wire.BucketRecord_STATE_ACTIVE)
	shard.changeUpload(wire.ChangeName_KIND_CREATE_UPLOAD, "film", 0, 0)
	shard.changeUpload(wire.ChangeName_KIND_PUT_PART, "film", 1, 1)
	response, err := FindNames(shard.db, &wire.FindNamesRequest{FileIds: [][]byte{makeFileID(2), makeFileID(1)}})
	if requireSuccess(t, err); !slices.Equal(response.Files[1].GetNames(), []string{"bucket/film"}) || len(response.Files) != 1 || response.IsTruncated {
		t.Errorf("FindNames returned %v; expected bucket/film for the second file", response)
	}
	record := &wire.BucketRecord{Version: 2, State: wire.BucketRecord_STATE_DELETING, KeepsUploads: true}
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{Bucket: "bucket", Record: record}}})
	shard.setBucket(3, wire.BucketRecord_STATE_DELETED)
	if shard.checkNameIndex(); countRecords[wire.BucketUsage](shard, wire.NameTable_NAME_TABLE_USAGE) > 0 {
		t.Error("the deleted bucket has a record of usage")
	}
}

func TestFindNamesListsEveryNameUpToItsLimit(t *testing.T) {
	shard := openFencedShard(t)
	shard.extendNameIndex()
	for count := 1; count <= wire.MaxFoundNames+1; count++ {
		shard.applyChange(newVersionedChange(fmt.Sprint("copy", count), 1, 0, 0))
		response, err := FindNames(shard.db, &wire.FindNamesRequest{FileIds: [][]byte{makeFileID(1)}})
		if requireSuccess(t, err); len(response.Files[0].Names) != min(count, wire.MaxFoundNames) || response.Files[0].HasMore != (count > wire.MaxFoundNames) {
			t.Fatalf("a file with %d names has %v", count, response)
		}
	}
}
