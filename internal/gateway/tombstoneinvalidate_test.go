package gateway

import (
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type twoShardCluster struct{ Cluster }

func (twoShardCluster) GetDirectory() *wire.Directory {
	return &wire.Directory{Settings: &wire.Settings{ShardCount: 2}, GatewayAddresses: []string{"gateway"}}
}

// openTwoShardGateway returns a registered gateway without goroutines, with the tombstones of the file at path.
func openTwoShardGateway(path string) *Gateway {
	g := &Gateway{address: "gateway", cluster: twoShardCluster{}, tombstones: newTombstoneLog(path, retainedTombstoneCount)}
	g.shards.Store(&[]*shard{{gateway: g}, {gateway: g, index: 1}})
	_ = g.tombstones.loadFile() // As in New, a damaged file does not prevent the start.
	return g
}

func requireLoadMarks(t *testing.T, g *Gateway, expected ...bool) {
	t.Helper()
	for index, s := range g.listStartedShards() {
		if actual := s.hasLoadMark(); actual != expected[index] {
			t.Fatalf("hasLoadMark is %t for shard %d; expected %t", actual, index, expected[index])
		}
	}
}

func TestInvalidatedTombstonesEndReadsUntilShardIsLoaded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tombstones")
	g := openTwoShardGateway(path)
	g.tombstones.addRecord(tombstoneRecord{tombstoneKey{VolumeID: 1}, 1}, true)
	earlierStart := g.beginLoad()
	g.markLoaded(0, earlierStart)
	g.markLoaded(1, earlierStart)
	testutil.RequireNoError(t, g.tombstones.syncFile())
	requireLoadMarks(t, g, true, true)

	testutil.RequireNoError(t, g.InvalidateTombstones())
	g.markLoaded(0, earlierStart)
	requireLoadMarks(t, g, false, false)
	if shards := g.listStartedShards(); !shards[0].needsLoad() || !shards[1].needsLoad() {
		t.Error("a shard does not load its tombstones again")
	}
	restarted := openTwoShardGateway(path)
	requireLoadMarks(t, restarted, false, false)
	if restarted.tombstones.getEntry(tombstoneKey{VolumeID: 1}).Generation != 1 {
		t.Error("after a restart, the log lacks its record")
	}

	g.markLoaded(0, g.beginLoad())
	requireLoadMarks(t, g, true, false)
	g.markLoaded(1, g.beginLoad())
	if g.HasStoredLoadMarks() {
		t.Error("HasStoredLoadMarks is true before the sync")
	}
	if testutil.RequireNoError(t, g.tombstones.syncFile()); !g.HasStoredLoadMarks() {
		t.Error("HasStoredLoadMarks is false after the sync")
	}
	testutil.RequireNoError(t, newTombstoneLog(path, retainedTombstoneCount).loadFile())
	requireLoadMarks(t, openTwoShardGateway(path), true, true)
}
