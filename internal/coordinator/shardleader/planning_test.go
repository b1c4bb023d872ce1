package shardleader

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// newIdleMaintenance returns the maintenance of a leader that does not run. 17 of every 30 peers are online, and the last roomyCount
// of those have room. One is distrusted, and could be probed.
func newIdleMaintenance(tb testing.TB, peerCount, roomyCount int) (m *maintenance, onlineCount int) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	testutil.RequireNoError(tb, err)
	tb.Cleanup(func() { db.Close() })
	network, settings, onlineCount := newMockNetwork(nil), wire.NewDefaultSettings(), peerCount*17/30
	settings.ShardCount = 1
	for index := range peerCount {
		spec := &wire.PeerSpec{TimeZoneMinutes: proto.Int32(int32(index % 8 * 60)), Network: fmt.Sprint("network", index%50)}
		peer := &mockPeer{id: uint64(index + 1), isOnline: index < onlineCount, spec: spec, usedBytes: 100e9, freeBytes: new(int64(0))}
		if index >= onlineCount-roomyCount {
			*peer.freeBytes = 100e9
		}
		network.peers = append(network.peers, peer)
	}
	root := catalog.RootState{Directory: &wire.Directory{Settings: settings}, Meta: &catalogpb.RootMeta{}}
	table, err := peertable.Load(peertable.History{Reader: db, Root: root}, func() *wire.Clock { return nil }, network)
	testutil.RequireNoError(tb, err)
	for _, peer := range network.peers {
		table.AddPeer(peer.id)
	}
	table.Distrust(1)
	group := &memoryGroup{shard: catalog.NewShard(), batch: db.NewIndexedBatch()}
	testutil.RequireNoError(tb, catalog.SeedShard(group.batch, 0, &wire.Directory{Epoch: 1, Settings: settings, CatalogVersion: wire.CurrentCatalogVersion}))
	testutil.RequireNoError(tb, group.shard.Load(group.batch))
	leader := New(Config{Group: group, Shard: group.shard, PeerTable: table, Network: network, Settings: settings, Logger: slog.New(slog.DiscardHandler)})
	<-leader.isLoaded
	tb.Cleanup(func() { close(leader.maintenance.runner.stopped); leader.maintenance.runner.tasks.Wait() })
	return leader.maintenance, onlineCount
}

// addDueVolumes adds candidates for repair, whose only holders are holderCount of the peers from 2 to lastPeerID.
func (m *maintenance) addDueVolumes(volumeCount, holderCount, lastPeerID int) {
	for range volumeCount {
		id := uint64(len(m.index.volumes) + 1)
		volume := &catalog.Volume{ID: id, LastGeneration: 1, Live: seqset.Of(1), LiveBytes: 256 << 20}
		for index := range uint64(holderCount) {
			peerID := 2 + (id*7+index)%uint64(lastPeerID-1)
			volume.Holders = append(volume.Holders, catalog.Holder{PeerID: peerID, Placement: uint32(index + 1), State: catalog.HolderActive})
		}
		m.index.putVolume(volume)
		m.repairs.candidates[m.index.volumes[id]] = struct{}{}
	}
	m.applyChanges()
}

func TestPlanIsBoundedAndRoutineOneDelaysNoLastCopy(t *testing.T) {
	m, onlineCount := newIdleMaintenance(t, 60, 0)
	m.addDueVolumes(2*maxPlanVolumes, 4, onlineCount)
	m.addDueVolumes(10, 1, onlineCount)
	m.PeerTable.Read(func(table *peertable.Table) {
		now := time.Now()
		for _, expected := range []int{maxPlanVolumes, 10} {
			if states := m.repairs.selectPlannedVolumes(table, now); len(states) != expected || states[9].work.urgency != policy.UrgencyLastCopy {
				t.Errorf("the plan has %d volumes; expected %d, of which the first 10 are last copies", len(states), expected)
			}
			m.repairs.nextPlanTimes[policy.UrgencyRoutine] = now.Add(time.Second)
		}
	})
}

// BenchmarkLeaderPlan reports the longest of a leader's first five plans for 30,000 peers and 50,000 due volumes.
func BenchmarkLeaderPlan(b *testing.B) {
	for _, roomyCount := range []int{0, 20, 1000, 17000} {
		for _, holderCount := range []int{1, 2, 4} {
			b.Run(fmt.Sprintf("roomy=%d/holders=%d", roomyCount, holderCount), func(b *testing.B) {
				ctx, cancel := context.WithCancel(b.Context())
				cancel()
				var longest time.Duration
				for b.Loop() {
					m, onlineCount := newIdleMaintenance(b, 30000, roomyCount)
					m.addDueVolumes(50000, holderCount, onlineCount)
					for range 5 {
						clear(m.repairs.nextPlanTimes[:])
						start := time.Now()
						m.repairs.startRepairs(ctx)
						longest = max(longest, time.Since(start))
					}
				}
				b.ReportMetric(float64(longest.Milliseconds()), "longest-ms")
			})
		}
	}
}
