package shardleader

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/cputime"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func measureHeap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// measureCPU returns the process's CPU nanoseconds during run.
func measureCPU(run func()) float64 {
	start := cputime.ReadSample().ProcessTime
	run()
	return float64(cputime.ReadSample().ProcessTime-start) * float64(runtime.GOMAXPROCS(0))
}

// BenchmarkPeersOfALeader reports what a leader of an empty shard spends on each of 100,000 online mock peers.
func BenchmarkPeersOfALeader(b *testing.B) {
	const peerCount, leaderCount, idleSeconds = 100_000, 4, 5
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	testutil.RequireNoError(b, err)
	defer db.Close()
	network, settings := newMockNetwork(nil), wire.NewDefaultSettings()
	for index := range peerCount {
		spec := &wire.PeerSpec{TimeZoneMinutes: proto.Int32(int32(index % 8 * 60)), Network: fmt.Sprint("network", index%50)}
		network.peers = append(network.peers, &mockPeer{id: uint64(index + 1), isOnline: true, spec: spec})
	}
	root := catalog.RootState{Directory: &wire.Directory{Settings: settings}, Meta: &catalogpb.RootMeta{}}
	table, err := peertable.Load(peertable.History{Reader: db, Root: root}, func() *wire.Clock { return nil }, network)
	testutil.RequireNoError(b, err)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	tasks.Go(func() { table.Run(ctx, network.changedPeers) })
	sleep := func() { time.Sleep(idleSeconds * time.Second) }
	peerTableCPU, initialHeap := measureCPU(sleep), measureHeap()

	var leaders []*Leader
	startCPU := measureCPU(func() {
		for range leaderCount {
			group := &memoryGroup{shard: catalog.NewShard(), batch: db.NewIndexedBatch()}
			testutil.RequireNoError(b, catalog.SeedShard(group.batch, 0, &wire.Directory{Epoch: 1, Settings: settings, CatalogVersion: wire.CurrentCatalogVersion}))
			testutil.RequireNoError(b, group.shard.Load(group.batch))
			leader := New(Config{Group: group, Shard: group.shard, PeerTable: table, Network: network, Settings: settings, Logger: slog.New(slog.DiscardHandler)})
			leaders = append(leaders, leader)
			tasks.Go(func() { leader.Run(ctx) })
		}
		for _, leader := range leaders {
			testutil.RequireNoError(b, leader.maintenance.requestInventories(ctx, network.ListOnlinePeers()))
			for m, isDone := leader.maintenance, false; !isDone; time.Sleep(100 * time.Millisecond) {
				testutil.RequireNoError(b, m.runner.inspectState(ctx, func() {
					isDone = m.runner.taskCounts[taskInventory] == 0 && m.index.peerList[0].isInventoried
				}))
			}
		}
	})
	heapBytes, idleCPU := measureHeap()-initialHeap, measureCPU(sleep)-peerTableCPU
	for b.Loop() {
		_, err := leaders[0].GetStatus(ctx, nil)
		testutil.RequireNoError(b, err)
	}
	b.ReportMetric(peerTableCPU/idleSeconds/peerCount, "peer-table-ns/s/peer")
	b.ReportMetric(startCPU/leaderCount/peerCount, "start-ns/peer")
	b.ReportMetric(idleCPU/idleSeconds/leaderCount/peerCount, "idle-ns/s/peer")
	b.ReportMetric(heapBytes/leaderCount/peerCount, "B/peer")
}
