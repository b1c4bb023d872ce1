package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// scanAllReferences returns the classes whose sums are not zero, and the selected keys.
func (s *testShard) scanAllReferences(request *wire.ScanReferencesRequest) (classes seqset.Set, keys []string) {
	sums := map[uint64]uint64{}
	for isLast := false; !isLast; {
		page, err := ScanReferences(s.db, request)
		requireSuccess(s.t, err)
		for index, class := range page.Classes {
			sums[uint64(class)] += page.Sums[index]
		}
		for _, key := range page.Keys {
			keys = append(keys, string(key))
		}
		request.Start, isLast = page.NextStart, page.NextStart == nil
	}
	maps.DeleteFunc(sums, func(_, sum uint64) bool { return sum == 0 })
	return seqset.Of(slices.Collect(maps.Keys(sums))...), keys
}

func TestReferenceSumsDifferOnlyInClassesWithoutReference(t *testing.T) {
	const nameCount = 3 * maxSelectedNames
	shard := openTestShard(t)
	defer shard.close()
	writer := transaction{batch: shard.db.NewBatch()}
	var keys []string
	var referenceKeys [][]byte
	for index := range nameCount {
		object := &wire.ObjectRecord{Sha256: makeFileID(1), FileId: makeFileID(index % 7), Reference: wire.NewReference(0, time.UnixMilli(int64(index)*classMilliseconds))}
		key := wire.MakeNameKey(wire.NameTable(referenceTables[index%3]), "bucket", fmt.Sprint(index))
		keys, referenceKeys = append(keys, string(key)), append(referenceKeys, makeReferenceKey(object.FileId, object.Reference))
		writer.write(key, object)
		writer.write(referenceKeys[index], &wire.Empty{})
	}
	requireSuccess(t, writer.batch.(*pebble.Batch).Commit(nil))
	// The selection splits the scan into pages.
	classes, selected := shard.scanAllReferences(&wire.ScanReferencesRequest{Seed: 1, SelectedClasses: []byte(seqset.Range(0, classCount))})
	if !classes.IsEmpty() || !slices.Equal(slices.Sorted(slices.Values(selected)), slices.Sorted(slices.Values(keys))) {
		t.Fatalf("%d classes differ, and %d names are selected; expected 0 and %d", classes.Count(), len(selected), nameCount)
	}
	// One object, version and part each lose their reference. The object's moves to another file.
	for _, index := range []int{30, 31, 32} {
		requireSuccess(t, shard.db.Delete(referenceKeys[index], nil))
	}
	requireSuccess(t, shard.db.Set(makeReferenceKey(makeFileID(9), referenceKeys[30][1+len(crypt.FileID{}):]), nil, nil))
	classes, _ = shard.scanAllReferences(&wire.ScanReferencesRequest{Seed: 1})
	if _, selected = shard.scanAllReferences(&wire.ScanReferencesRequest{SelectedClasses: []byte(classes)}); !slices.Equal(selected, keys[30:33]) {
		t.Errorf("the differing classes have the names %q; expected %q", selected, keys[30:33])
	}
}

func FuzzCutObjectReference(f *testing.F) {
	f.Add(makeFileID(1), makeFileID(2), []byte("reference"), []byte{0x12})
	f.Fuzz(func(t *testing.T, hash, expectedID, expectedReference, arbitrary []byte) {
		_, _, _ = cutObjectReference(arbitrary) // It must not panic.
		record, err := proto.Marshal(&wire.ObjectRecord{Sha256: hash, FileId: expectedID, Reference: expectedReference, Size: 1})
		requireSuccess(t, err)
		fileID, reference, err := cutObjectReference(record)
		if isValid := len(expectedID) == 0 || len(expectedID) == len(crypt.FileID{}); isValid != (err == nil) || !bytes.Equal(fileID, expectedID) || !bytes.Equal(reference, expectedReference) {
			t.Errorf("record %x gave %x, %x and %v; expected %x and %x", record, fileID, reference, err, expectedID, expectedReference)
		}
	})
}
