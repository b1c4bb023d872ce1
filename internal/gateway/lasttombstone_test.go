package gateway

import (
	"path/filepath"
	"testing"
)

// A disk may be old until every shard's leader has supplied its tombstones.
func TestLastTombstoneAwaitsEveryShard(t *testing.T) {
	for _, generation := range []uint64{0, 7} {
		g := &Gateway{tombstones: newTombstoneLog(filepath.Join(t.TempDir(), "tombstones"), 100)}
		if generation > 0 {
			g.tombstones.addRecord(tombstoneRecord{Generation: generation}, false)
		}
		if err := g.tombstones.syncFile(); err != nil {
			t.Fatal(err)
		}
		for shard := range uint32(2) {
			if last := g.GetLastTombstone(); last != nil {
				t.Fatalf("with %d of 2 shards loaded, the last tombstone is %v; expected nil", shard, last)
			}
			g.tombstones.finishLoad(shard, 2, 0)
		}
		if last := g.GetLastTombstone(); last == nil || last.Generation != generation || !g.HasTombstone(last) {
			t.Fatalf("the last tombstone is %v; expected a covered one of generation %d", last, generation)
		}
	}
}
