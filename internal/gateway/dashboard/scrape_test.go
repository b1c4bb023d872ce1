package dashboard

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func waitForCancellation(ctx context.Context, _ link.Request) (link.Response, error) {
	<-ctx.Done()
	return link.Response{}, ctx.Err()
}

// silentShardCluster never answers for shard 1.
type silentShardCluster struct{ *mockCluster }

func (c silentShardCluster) GetLeader(groupID uint32) link.Caller {
	if groupID == wire.GetShardGroup(1) {
		return link.CallerFunc(waitForCancellation)
	}
	return c.mux
}

// scrapeGateways scrapes each of gatewayCount gateways once, at even intervals within period. Its result counts those that exported the peers.
func scrapeGateways(t *testing.T, cluster Cluster, gatewayCount int, period time.Duration, isFirstSilent bool) (exportCount int) {
	var loaders []link.Caller
	var mutex sync.Mutex
	var scrapes sync.WaitGroup
	if isFirstSilent {
		loaders = append(loaders, link.CallerFunc(waitForCancellation))
	}
	for index := range gatewayCount {
		earlier, mux := loaders, link.NewMux()
		d := New(Config{Cluster: cluster, ListLoaders: func() []link.Caller { return earlier }, SamplesPath: filepath.Join(t.TempDir(), "samples")})
		wire.GetOverview.HandleWithPayload(mux, d.ServeOverview)
		loaders = append(loaders, mux)
		scrapes.Go(func() {
			time.Sleep(period * time.Duration(index) / time.Duration(gatewayCount))
			registry := prometheus.NewRegistry()
			registry.MustRegister(d)
			families, _ := registry.Gather()
			mutex.Lock()
			defer mutex.Unlock()
			for _, family := range families {
				if family.GetName() == "holdfast_cluster_peers" {
					exportCount++
				}
			}
		})
	}
	scrapes.Wait()
	time.Sleep(loadTimeout)
	return exportCount
}

func TestScrapeOfAllGatewaysTakesFewLoads(t *testing.T) {
	for _, test := range []struct {
		name                         string
		period                       time.Duration
		isFirstSilent, isShardSilent bool
		maxLoadCount                 uint64
	}{
		{name: "simultaneous", maxLoadCount: 1},
		{name: "spread", period: 9 * time.Second, maxLoadCount: 1},
		{name: "silent gateway", period: 9 * time.Second, isFirstSilent: true, maxLoadCount: 1},
		{name: "silent shard", isShardSilent: true, maxLoadCount: 4},
	} {
		for _, gatewayCount := range []int{2, 64} {
			t.Run(fmt.Sprint(test.name, "/", gatewayCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := newMockCluster(t, 10_000)
					var cluster Cluster = c
					if test.isShardSilent {
						cluster = silentShardCluster{c}
					}
					exportCount := scrapeGateways(t, cluster, gatewayCount, test.period, test.isFirstSilent)
					if loadCount := c.mux.CountCalls()[wire.GetPeerUsage.Name]; exportCount != gatewayCount || loadCount > test.maxLoadCount {
						t.Errorf("%d gateways exported the peers after %d loads; expected all, after at most %d", exportCount, loadCount, test.maxLoadCount)
					}
				})
			})
		}
	}
}

func TestShardThatChangesLeaderDuringLoadIsMissing(t *testing.T) {
	c := newMockCluster(t, 2)
	c.movedShards = []uint32{1}
	expectEqual(t, "missing shards", fetchJSON[Overview](t, c, "overview").MissingShards, []int{1})
	expectEqual(t, "completeness of the peers", fetchJSON[PeerPage](t, c, "peers").IsComplete, false)
}
