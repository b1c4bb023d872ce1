package gateway

import (
	"os"
	"path/filepath"
	"testing"
)

// Otherwise each caller that waited for the file would sync the records of later ones, and the waits would add up.
func TestTombstoneSyncSkipsLaterRecords(t *testing.T) {
	log := newTombstoneLog(filepath.Join(t.TempDir(), "tombstones"), 100)
	addRecord := func(volumeID uint64) (endIndex uint64) {
		log.addRecord(tombstoneRecord{tombstoneKey{VolumeID: volumeID}, 1}, false)
		_, endIndex = log.listRecords(0, 100)
		return endIndex
	}
	expectRecordsAfterSync := func(endIndex uint64, expectedCount int) {
		t.Helper()
		if err := log.syncRecordsBefore(endIndex); err != nil {
			t.Fatal(err)
		}
		data, err := os.ReadFile(log.path)
		if records, _ := decodeTombstones(data); len(records) != expectedCount {
			t.Fatalf("after a sync up to index %d, the file has %d records, and the error %v; expected %d", endIndex, len(records), err, expectedCount)
		}
	}
	first, second := addRecord(1), addRecord(2)
	expectRecordsAfterSync(first, 2)
	third := addRecord(3)
	expectRecordsAfterSync(second, 2)
	expectRecordsAfterSync(third, 3)
}
