//go:build unix

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/dashboard"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const scalePeerCount = 30_000

// importGeneratedHistory imports eight weeks in which each peer changes its presence four times a day on average.
func importGeneratedHistory(ctx context.Context, cluster *localcluster.Cluster) error {
	const changesPerMinute, minutesPerCall = 4 * scalePeerCount / (24 * 60), 1000
	random, request := rand.New(rand.NewPCG(1, 2)), &wire.ImportHistoryRequest{}
	isOnline, peerCount := make([]bool, scalePeerCount+1), uint64(0)
	for remaining := catalog.HistoryRetention; remaining > 0; remaining -= time.Minute {
		observation := &wire.Observation{PolicyMs: time.Now().Add(-remaining).UnixMilli()}
		for range changesPerMinute {
			peerID := 1 + random.Uint64N(scalePeerCount)
			if peerCount < scalePeerCount {
				peerCount++
				peerID = peerCount
				observation.Peers = append(observation.Peers, &wire.PeerRecord{PeerId: peerID, Spec: &wire.PeerSpec{
					Name: fmt.Sprint("volunteer-", peerID), TimeZoneMinutes: new(60 * random.Int32N(12)), Network: fmt.Sprint("isp-", random.IntN(300)), QuotaBytes: 1e11,
				}})
			}
			if isOnline[peerID] = !isOnline[peerID]; isOnline[peerID] {
				observation.OnlinePeerIds = append(observation.OnlinePeerIds, peerID)
			} else {
				observation.OfflinePeerIds = append(observation.OfflinePeerIds, peerID)
			}
		}
		request.Observations, request.Last = append(request.Observations, observation), remaining == time.Minute
		if request.Last || len(request.Observations) == minutesPerCall || len(observation.Peers) > 0 {
			if _, err := wire.ImportHistory.Call(ctx, cluster.Client().GetLeader(wire.RootGroup), request); err != nil {
				return err
			}
			request = &wire.ImportHistoryRequest{}
		}
	}
	return nil
}

// TestDashboardAtScale logs response times, and the latency of uploads with and without viewers.
func TestDashboardAtScale(t *testing.T) {
	if os.Getenv("HOLDFAST_MEASURE") == "" {
		t.Skip("set HOLDFAST_MEASURE=1 to measure the dashboard with 30,000 peers on record")
	}
	c := startCluster(t, func(options *localcluster.Options) { options.BeforePeers = importGeneratedHistory })
	c.WaitForPeersOnline(12)
	waitForDashboard(c, "overview", func(overview dashboard.Overview) bool { return overview.PeerCount == scalePeerCount+12 })
	manifest := c.Manifest()
	paths := []string{"overview", "online?range=8w", "online?range=7d&group=time_zone", "peers?search=isp-29&sort=availability&limit=10", "peers/7"}
	fetch := func(path string) (time.Duration, int) {
		start := time.Now()
		body, err := c.fetchPage(manifest.Gateways[0]+"/dashboard/api/"+path, manifest.Token)
		if err != nil {
			t.Error(err)
		}
		return time.Since(start), len(body)
	}
	for _, path := range paths {
		time.Sleep(3 * time.Second)
		first, size := fetch(path)
		repeated, _ := fetch(path)
		t.Logf("%s: first %v, repeated %v, %d bytes", path, first, repeated, size)
	}
	for _, viewerCount := range []int{0, 10, 0, 10, 0, 10} {
		deadline := time.Now().Add(5 * time.Second)
		var viewers sync.WaitGroup
		for range viewerCount {
			viewers.Go(func() {
				for index := 0; time.Now().Before(deadline); index++ {
					fetch(paths[index%len(paths)])
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		var latencies []time.Duration
		for time.Now().Before(deadline) {
			start := time.Now()
			c.UploadOnce(clustertest.MakeContent(1000))
			latencies = append(latencies, time.Since(start))
		}
		viewers.Wait()
		slices.Sort(latencies)
		t.Logf("%d viewers: %d uploads, median %v, p99 %v", viewerCount, len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	}
}
