package shardclient

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mockCluster has one shard.
type mockCluster struct{ leader *link.Mux }

func (c mockCluster) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return &wire.Directory{Settings: &wire.Settings{ShardCount: 1}}, nil
}

func (c mockCluster) GetLeader(uint32) link.Caller { return c.leader }

func TestOnlyReportsOfStoredCopiesOutlastOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storedPeerID, damagedPeerID, storedThenDamagedPeerID, laterPeerID = 1, 2, 3, 4
		cluster, outageEnd := mockCluster{link.NewMux()}, time.Now().Add(time.Hour)
		reports := map[uint64][]*wire.CopyReport{}
		wire.ReportCopies.Handle(cluster.leader, func(_ context.Context, request *wire.ReportCopiesRequest) (*wire.Empty, error) {
			if time.Now().Before(outageEnd) {
				return nil, link.Errorf(link.CodeUnavailable, "the shard has no leader")
			}
			for _, report := range request.Reports {
				reports[report.PeerId] = append(reports[report.PeerId], report)
			}
			return &wire.Empty{}, nil
		})
		var senders sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		shards, err := New(Config{
			Cluster: cluster, Context: ctx, StartGoroutine: senders.Go, Logger: slog.New(slog.DiscardHandler),
			Reports: prometheus.NewCounterVec(prometheus.CounterOpts{}, []string{"kind"}), DroppedReports: prometheus.NewCounter(prometheus.CounterOpts{}),
		}).ListShards(ctx)
		if err != nil {
			t.Fatal(err)
		}
		shard, damage := shards[0], link.Errorf(link.CodeNotFound, "the peer has no copy")
		shard.ReportStored(7, 1, storedPeerID, 5)
		shard.ReportDamage(7, 1, damagedPeerID, damage)
		shard.ReportStored(7, 1, storedThenDamagedPeerID, 6)
		time.Sleep(time.Minute)
		shard.ReportDamage(7, 1, storedThenDamagedPeerID, damage)
		time.Sleep(time.Until(outageEnd) + time.Second)
		shard.ReportStored(7, 1, laterPeerID, 8)
		time.Sleep(time.Minute)
		cancel()
		senders.Wait()
		late, timely := reports[storedPeerID], reports[laterPeerID]
		if len(reports) != 2 || len(late) != 1 || !late[0].IsLate || late[0].Placement != 5 || len(timely) != 1 || timely[0].IsLate {
			t.Errorf("the leader got %v; expected one late report about peer %d, and one timely report about peer %d", reports, storedPeerID, laterPeerID)
		}
	})
}
