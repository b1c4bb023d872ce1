package gateway

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

func makeTestTombstone(number int) tombstoneRecord {
	return tombstoneRecord{tombstoneKey{Epoch: uint32(number), FileID: crypt.FileID{byte(number)}, VolumeID: 1}, 5}
}

func TestTombstoneLogEvictsOnlyWhatCatalogNoLongerLists(t *testing.T) {
	const retainedCount, recordCount = 4, 100
	path := filepath.Join(t.TempDir(), "tombstones")
	log := newTombstoneLog(path, retainedCount)
	isCovered := func(number int) bool { return log.coversGeneration(makeTestTombstone(number).Key.FileID, 1, 5) }
	for number := range recordCount {
		log.addRecord(makeTestTombstone(number), true)
		if number == recordCount/2 && !isCovered(1) {
			t.Fatal("a record was evicted before the first load from the catalog")
		}
		if number >= recordCount/2 {
			startReceipt := log.getReceiptCount()
			log.addRecord(makeTestTombstone(0), true)
			log.finishLoad(0, 1, startReceipt)
		}
		testutil.RequireNoError(t, log.syncFile())
	}
	if !isCovered(0) || isCovered(1) || log.countRecords() > 3*retainedCount {
		t.Fatalf("records 0 and 1 are present: %v and %v, among %d; expected only the first", isCovered(0), isCovered(1), log.countRecords())
	}
	log = newTombstoneLog(path, retainedCount)
	if testutil.RequireNoError(t, log.loadFile()); !isCovered(0) {
		t.Fatal("the file lacks the record that the catalog lists")
	}
}

func TestTombstoneLogRetainsLatestSyncedRecords(t *testing.T) {
	const retainedCount = 4
	path := filepath.Join(t.TempDir(), "tombstones")
	rapid.Check(t, func(t *rapid.T) {
		_ = os.Remove(path)
		log, recordCount := newTombstoneLog(path, retainedCount), 0
		for _, batchSize := range rapid.SliceOfN(rapid.IntRange(1, 3*retainedCount), 1, 5).Draw(t, "batch_sizes") {
			for range batchSize {
				log.addRecord(makeTestTombstone(recordCount), true)
				log.finishLoad(0, 1, log.getReceiptCount())
				recordCount++
			}
			if err := log.syncFile(); err != nil {
				t.Fatal(err)
			}
			if info, err := os.Stat(path); err != nil || info.Size() > int64(3*retainedCount*tombstoneRecordBytes) {
				t.Fatalf("the file is %v (%v); expected fewer than %d records", info, err, 3*retainedCount)
			}
			if rapid.Bool().Draw(t, "restarts") {
				tornBytes := rapid.SampledFrom([]int{0, 7, tombstoneRecordBytes}).Draw(t, "torn_bytes")
				if err := appendAndSync(path, make([]byte, tornBytes)); err != nil {
					t.Fatal(err)
				}
				log = newTombstoneLog(path, retainedCount)
				if err := log.loadFile(); (err != nil) != (tornBytes > 0) {
					t.Fatalf("loadFile returned %v after a torn write of %d bytes", err, tornBytes)
				}
			}
			for index := max(recordCount-retainedCount, 0); index < recordCount; index++ {
				id := makeTestTombstone(index).Key.FileID
				if !log.coversGeneration(id, 1, 5) || log.coversGeneration(id, 1, 6) || log.coversGeneration(id, 2, 5) {
					t.Fatalf("record %d of %d does not cover exactly generations up to 5 of volume 1", index, recordCount)
				}
			}
		}
	})
}

func FuzzDecodeTombstones(f *testing.F) {
	f.Add(appendTombstones([]byte(tombstoneHeader), tombstoneRecord{tombstoneKey{Epoch: 1, VolumeID: 2}, 3}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := decodeTombstones(data)
		if isEqual := bytes.Equal(appendTombstones([]byte(tombstoneHeader), records...), data); isEqual != (err == nil) {
			t.Fatalf("the error is %v, but equality after encoding is %t", err, isEqual)
		}
	})
}
