package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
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
			g := openTwoShardGateway(path)
			mark := g.beginLoad().mark
			data := appendTombstones([]byte(tombstoneHeader), tombstoneRecord{tombstoneKey{VolumeID: 1}, 1})
			data = appendTombstones(appendLoadMarks(data, map[uint32]uint64{0: mark, 1: mark}), tombstoneRecord{tombstoneKey{VolumeID: 2}, 1})
			testutil.RequireNoError(t, os.WriteFile(path, test.damageFile(data), 0o600))
			// The first run rewrites the file, and loads one of two shards.
			g = openTwoShardGateway(path)
			requireLoadMarks(t, g, !test.expectedDamage, !test.expectedDamage)
			g.tombstones.addRecord(tombstoneRecord{tombstoneKey{VolumeID: 3}, 1}, true)
			g.markLoaded(1, g.beginLoad())
			testutil.RequireNoError(t, g.tombstones.syncFile())

			g = openTwoShardGateway(path)
			requireLoadMarks(t, g, !test.expectedDamage, true)
			testutil.RequireNoError(t, g.tombstones.syncFile())
			g.markLoaded(0, g.beginLoad())
			testutil.RequireNoError(t, g.tombstones.syncFile())

			g = openTwoShardGateway(path)
			requireLoadMarks(t, g, true, true)
			if g.tombstones.getEntry(tombstoneKey{VolumeID: 3}).Generation != 1 {
				t.Error("the repaired file lacks the tombstone of volume 3")
			}
		})
	}
}
