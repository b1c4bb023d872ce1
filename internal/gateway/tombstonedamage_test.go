package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestDamagedTombstoneFileEndsReadsUntilShardsAreLoaded(t *testing.T) {
	for name, test := range map[string]struct {
		damageFile     func(data []byte) []byte
		expectedDamage bool
	}{
		"first record":           {func(data []byte) []byte { data[len(tombstoneHeader)]++; return data }, true},
		"last record":            {func(data []byte) []byte { data[len(data)-1]++; return data }, true},
		"header":                 {func(data []byte) []byte { data[0]++; return data }, true},
		"torn append":            {func(data []byte) []byte { return append(data, 1) }, false},
		"record and torn append": {func(data []byte) []byte { data[len(tombstoneHeader)]++; return append(data, 1) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "tombstones")
			data := appendTombstones([]byte(tombstoneHeader), tombstoneRecord{tombstoneKey{VolumeID: 1}, 1}, tombstoneRecord{tombstoneKey{VolumeID: 2}, 1})
			testutil.RequireNoError(t, os.WriteFile(path, test.damageFile(data), 0o600))
			restartGateway := func(expected bool) *tombstoneLog {
				t.Helper()
				log := newTombstoneLog(path, retainedTombstoneCount)
				err := log.loadFile()
				if actual := (&shard{gateway: &Gateway{tombstones: log}}).hasLostTombstones(); actual != expected {
					t.Fatalf("hasLostTombstones is %t after the error %v; expected %t", actual, err, expected)
				}
				return log
			}
			// The first run rewrites the file, and loads one of two shards.
			log := restartGateway(test.expectedDamage)
			log.addRecord(tombstoneRecord{tombstoneKey{VolumeID: 3}, 1}, true)
			log.finishLoad(1, 2, 0)
			testutil.RequireNoError(t, log.syncFile())

			log = restartGateway(test.expectedDamage)
			testutil.RequireNoError(t, log.syncFile())
			log.finishLoad(0, 2, 0)
			log.finishLoad(1, 2, 0)
			testutil.RequireNoError(t, log.syncFile())
			if restartGateway(false).getEntry(tombstoneKey{VolumeID: 3}).Generation != 1 {
				t.Error("the repaired file lacks the tombstone of volume 3")
			}
		})
	}
}
