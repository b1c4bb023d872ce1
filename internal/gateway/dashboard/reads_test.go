package dashboard

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// addGateways gives the cluster a gateway for each status. One with a nil status hangs. "gateway" stays, and is outdated.
func (c *mockCluster) addGateways(statuses ...*wire.GatewayStatus) {
	muxes := map[string]*link.Mux{"gateway": c.mux}
	wire.GetGatewayStatus.Handle(c.mux, func(context.Context, *wire.Empty) (*wire.GatewayStatus, error) { return nil, compat.ErrOutdated })
	for index, status := range statuses {
		address := fmt.Sprint("gateway-", index)
		muxes[address], c.directory.GatewayAddresses = link.NewMux(), append(c.directory.GatewayAddresses, address)
		wire.GetGatewayStatus.Handle(muxes[address], func(ctx context.Context, _ *wire.Empty) (*wire.GatewayStatus, error) {
			if status == nil {
				<-ctx.Done()
			}
			return status, ctx.Err()
		})
	}
	c.dashboard.config.GetGateway = func(address string) link.Caller { return muxes[address] }
}

func TestReadsSumTheGatewaysWithoutCoordinators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t, 0)
		c.isCoordinatorDown = true
		c.addGateways(
			&wire.GatewayStatus{
				IsReady: true, RecentMs: 10_000, TimelyCounts: []int64{90, 7}, MissedCounts: []int64{2, 0},
				Recent: &wire.ReadTotals{LatencyCounts: []int64{90}, FailedCount: 2, ServedBytes: 3000},
			},
			// This gateway owns the blocks that the first one served, so it fetched more than it served itself.
			&wire.GatewayStatus{
				IsReady: true, IsSlow: true, RecentMs: 10_000, TimelyCounts: []int64{5}, MissedCounts: []int64{3},
				Recent:              &wire.ReadTotals{LatencyCounts: []int64{0, 5, 3}, LateCount: 3, ServedBytes: 200, FetchedBytes: 800},
				CertificateExpiryMs: time.Now().Add(-48 * time.Hour).UnixMilli(),
			}, nil, &wire.GatewayStatus{RecentMs: 60_000, TimelyCounts: make([]int64, chartMinutes), MissedCounts: make([]int64, chartMinutes)})
		startTime := time.Now()
		reads := fetchJSON[Reads](t, c, "reads")
		expectEqual(t, "duration", time.Since(startTime), statusTimeout)
		expectEqual(t, "figures", reads.ReadFigures, ReadFigures{
			ReadCount: 100, LateCount: 3, FailedCount: 2, MissedFraction: new(0.05), MedianMs: new(0.25), P99Ms: new(1.0),
			ReadsPerSecond: 10, ServedBytesPerSecond: 320, FetchedBytesPerSecond: 80,
		})
		expectEqual(t, "cache hit fraction", reads.CacheHitFraction, new(0.75))
		var states []string
		for _, gateway := range reads.Gateways {
			states = append(states, gateway.State)
		}
		expectEqual(t, "states", states, []string{"outdated", "serving", "slow", "unreachable", "starting"})
		expectEqual(t, "missing gateways", reads.MissingGateways, []string{"gateway", "gateway-2"})
		expectEqual(t, "new gateways", reads.NewGateways, []string{"gateway-0", "gateway-1"})
		expectEqual(t, "partial gateways of the chart", reads.Chart.PartialGatewayCount, 4)
		expectEqual(t, "certificate days", reads.Gateways[2].CertificateDaysLeft, new(-2.0))
		expectEqual(t, "chart", [][]int64{reads.Chart.TimelyCounts[57:], reads.Chart.MissedCounts[57:]}, [][]int64{{0, 7, 95}, {0, 0, 5}})
	})
}

func TestReadLogKeepsOneHour(t *testing.T) {
	now, totals := time.Unix(0, 0), &wire.ReadTotals{LatencyCounts: []int64{0}}
	log := readLog{samples: []readSample{{time: now}}}
	for range 3 * time.Hour / readSampleInterval {
		now = now.Add(readSampleInterval)
		totals.AddTotals(&wire.ReadTotals{LatencyCounts: []int64{10}, LateCount: 1, FailedCount: 2}, 1)
		log.addSample(now, proto.CloneOf(totals))
	}
	status := &wire.GatewayStatus{}
	log.describeReads(status, now, func() *wire.ReadTotals { return totals })
	expectEqual(t, "sample count", len(log.samples), int(time.Hour/readSampleInterval)+1)
	expectEqual(t, "last minute", []int64{status.RecentMs, status.Recent.CountSuccesses()}, []int64{60_000, 120})
	expectEqual(t, "timely counts", status.TimelyCounts, slices.Repeat([]int64{108}, chartMinutes))
	expectEqual(t, "missed counts", status.MissedCounts, slices.Repeat([]int64{36}, chartMinutes))
}

func TestRisksNameFilesAndRankVolunteers(t *testing.T) {
	c := newMockCluster(t, 4)
	c.rows[1].State, c.rows[2].State, c.directory.RevokedPeerIds = "departed", "expired", []uint64{4}
	c.peerTotals[0].FilesAtRisk, c.peerTotals[1].FilesAtRisk = map[uint64]int64{1: 9, 2: 5, 4: 9}, map[uint64]int64{2: 2, 3: 1}
	c.peerTotals[1].UnreachableFiles = map[uint64]int64{3: 1}
	c.shards[0].VolumesAtRisk = []*wire.VolumeAtRisk{{ReachableCopies: 1, Files: []*wire.FileAtRisk{{FileId: []byte{1}, PeerIds: []uint64{1, 2, 4}}}}}
	wire.FindNames.Handle(c.mux, func(_ context.Context, request *wire.FindNamesRequest) (*wire.FindNamesResponse, error) {
		return []*wire.FindNamesResponse{
			{Files: map[uint32]*wire.FoundNames{0: {Names: []string{"photos/b"}}}, IsTruncated: true}, {Files: map[uint32]*wire.FoundNames{0: {Names: []string{"photos/a", "photos/c"}}}},
		}[request.Shard], nil
	})
	risks, peers := fetchJSON[Risks](t, c, "risks"), fetchJSON[PeerPage](t, c, "peers").Peers
	expectEqual(t, "risks", risks, Risks{
		Files:      []FileAtRisk{{FileID: "01", Name: "photos/a", Names: []string{"photos/a", "photos/b", "photos/c"}, ReachableCopies: 1, AbsentHolders: peers[1:2]}},
		Volunteers: []Volunteer{{peers[2], 1, 1}, {peers[1], 7, 0}},
		IsComplete: true,
	})
}

func TestOpenPageBoundsTheRateOfPeerReadRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatewayCount, peerCount = 256, 4000 // Their rows take 41 s.
		c := newMockCluster(t, 1)
		c.reads = &wire.PeerReads{PeerIds: make([]uint64, peerCount), ReadCounts: make([]int64, peerCount), ReadBytes: make([]int64, peerCount)}
		c.directory.GatewayAddresses = slices.Repeat([]string{"gateway"}, gatewayCount)
		var callCount atomic.Int64
		c.dashboard.config.GetGateway = func(string) link.Caller { callCount.Add(1); return c.mux }
		for range 12 {
			fetchJSON[Overview](t, c, "overview")
			time.Sleep(5 * time.Second)
		}
		expectEqual(t, "calls in a minute", callCount.Load(), int64(2*gatewayCount))
	})
}

func BenchmarkReadsOf256Gateways(b *testing.B) {
	c, counts := newMockCluster(b, 0), slices.Repeat([]int64{100_000}, chartMinutes)
	status := &wire.GatewayStatus{Recent: &wire.ReadTotals{LatencyCounts: counts[:wire.LatencyBucketCount]}, TimelyCounts: counts, MissedCounts: counts}
	c.addGateways(slices.Repeat([]*wire.GatewayStatus{status}, 255)...)
	for b.Loop() {
		c.dashboard.reads.expiryTime = time.Time{}
		b.ReportMetric(float64(c.sendRequest("/dashboard/api/reads", "Bearer "+c.token).Body.Len()), "response-bytes")
	}
}
