package gateway

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"pgregory.net/rapid"
)

func TestTombstoneLogRetainsLatestSyncedRecords(t *testing.T) {
	const retainedCount = 4
	path := filepath.Join(t.TempDir(), "tombstones")
	rapid.Check(t, func(t *rapid.T) {
		_ = os.Remove(path)
		log, recordCount := newTombstoneLog(path, retainedCount), 0
		for _, batchSize := range rapid.SliceOfN(rapid.IntRange(1, 3*retainedCount), 1, 5).Draw(t, "batch_sizes") {
			for range batchSize {
				log.addRecord(tombstoneRecord{tombstoneKey{VolumeID: uint64(recordCount)}, 5})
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
				key, otherEpoch := tombstoneKey{VolumeID: uint64(index)}, tombstoneKey{Epoch: 1, VolumeID: uint64(index)}
				if !log.coversGeneration(key, 5) || log.coversGeneration(key, 6) || log.coversGeneration(otherEpoch, 5) {
					t.Fatalf("record %d of %d does not cover exactly generations up to 5 of epoch 0", index, recordCount)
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
