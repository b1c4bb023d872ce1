package gateway

import (
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestInvalidatedTombstonesEndReadsUntilShardIsLoaded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tombstones")
	g := &Gateway{tombstones: newTombstoneLog(path, retainedTombstoneCount)}
	shards := []*shard{{gateway: g}, {gateway: g, index: 1}}
	g.shards.Store(&shards)
	requireLoss := func(expected ...bool) {
		t.Helper()
		for index, s := range shards {
			if actual := s.hasLostTombstones(); actual != expected[index] {
				t.Fatalf("hasLostTombstones is %t for shard %d; expected %t", actual, index, expected[index])
			}
		}
	}
	g.tombstones.addRecord(tombstoneRecord{tombstoneKey{VolumeID: 1}, 1}, true)
	g.tombstones.finishLoad(0, 2, 0)
	g.tombstones.finishLoad(1, 2, 0)
	testutil.RequireNoError(t, g.tombstones.syncFile())
	requireLoss(false, false)

	testutil.RequireNoError(t, g.InvalidateTombstones())
	requireLoss(true, true)
	if shards[0].reloadCount.Load() == 0 || shards[1].reloadCount.Load() == 0 {
		t.Error("a shard does not load its tombstones again")
	}
	restarted := newTombstoneLog(path, retainedTombstoneCount)
	if err := restarted.loadFile(); !restarted.hasDamage() || restarted.getEntry(tombstoneKey{VolumeID: 1}).Generation != 1 {
		t.Errorf("after a restart with the error %v, the log is valid or lacks its record", err)
	}

	g.tombstones.finishLoad(0, 2, 0)
	requireLoss(false, true)
	g.tombstones.finishLoad(1, 2, 0)
	testutil.RequireNoError(t, g.tombstones.syncFile())
	testutil.RequireNoError(t, newTombstoneLog(path, retainedTombstoneCount).loadFile())
}
