package dashboard

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func expectEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %+v; expected %+v", name, actual, expected)
	}
}

func TestAPINeedsBearerToken(t *testing.T) {
	c := newMockCluster(t, 1)
	for _, path := range []string{"overview", "reads", "risks", "online", "repair", "peers", "peers/1"} {
		for authorization, expected := range map[string]int{
			"": 401, "Bearer ": 401, "Bearer KEY.wrong": 401, "Basic " + c.token: 401, "Bearer " + c.token: 200, "bearer  " + c.token: 200,
		} {
			expectEqual(t, path+" with "+authorization, c.sendRequest("/dashboard/api/"+path+"?token="+c.token, authorization).Code, expected)
		}
	}
	page := c.sendRequest("/dashboard/", "")
	if page.Code != http.StatusOK || !strings.Contains(page.Header().Get("Content-Security-Policy"), "default-src 'none'") {
		t.Errorf("page has status %d and header %v", page.Code, page.Header())
	}
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	c := newMockCluster(t, 1)
	for path, expected := range map[string]string{
		"online?range=1y": "24h, 7d, 8w", "online?group=x": "group is", "repair?range=x": "range is", "peers?limit=100001": "limit is",
		"peers?offset=-1": "offset is", "peers?sort=x": "sort is", "peers?state=x": "state is", "peers/xyz": "peer ID is", "peers/2": "no peer",
	} {
		if response := c.sendRequest("/dashboard/api/"+path, "Bearer "+c.token); response.Code/100 != 4 || !strings.Contains(response.Body.String(), expected) {
			t.Errorf("%s: status %d, body %s; expected %q", path, response.Code, response.Body, expected)
		}
	}
}

// The oracle counts second by second, and the history is loaded in several increments.
func TestChartsMatchHistory(t *testing.T) {
	c, random := newMockCluster(t, 30), rand.New(rand.NewPCG(1, 2))
	states, timeline := map[uint64]presence{}, []map[uint64]presence{}
	for range 3 {
		c.generateHistory(t, random, 1100, 1, func(_ int64, changes map[uint64]presence) {
			maps.Copy(states, changes)
			timeline = append(timeline, maps.Clone(states))
		})
		c.expireCaches()
		for _, span := range []string{"24h", "8w"} {
			chart := fetchJSON[OnlineChart](t, c, "online?group=time_zone&range="+span)
			expectEqual(t, "other group count", chart.OtherGroupCount, 24-maxNamedGroups)
			expectEqual(t, "start", chart.Start, max(fixtureStart, c.endSecond-rangeSeconds[span]))
			series := map[string][]float32{"other": chart.Other, "unknown": chart.Unknown}
			for _, group := range chart.Groups {
				series[group.Name] = group.Values
			}
			checkOnlineSeries(t, c, chart.Axis, series, timeline)
		}
		uptime := fetchJSON[Uptime](t, c, "peers/0000000000000007")
		var expected [3][]float64
		for state := range expected {
			expected[state] = make([]float64, uptime.countBins())
		}
		for second := int64(fixtureStart); second < c.endSecond; second++ {
			if state, ok := timeline[(second-fixtureStart)/60][7]; ok {
				expected[state][(second-uptime.Start)/hourSeconds]++
			}
		}
		expectEqual(t, "uptime", [3][]float64{uptime.Unknown, uptime.Offline, uptime.Online}, expected)
	}
	c.observations, c.version = nil, 1
	c.expireCaches()
	expectEqual(t, "bins after the history was replaced", len(fetchJSON[OnlineChart](t, c, "online").Other), 0)
}

func checkOnlineSeries(t *testing.T, c *mockCluster, axis Axis, series map[string][]float32, timeline []map[uint64]presence) {
	t.Helper()
	names := map[uint64]string{}
	for _, row := range c.rows {
		if names[row.PeerId] = convertRow(row).TimeZone; series[names[row.PeerId]] == nil {
			names[row.PeerId] = "other"
		}
	}
	for bin, second := 0, axis.Start; second < axis.End; bin++ {
		sums, length := map[string]float64{}, 0.0
		// Every boundary in the fixture is an even second.
		for ; second < axis.End && (length == 0 || second%axis.Step != 0); second, length = second+2, length+1 {
			for peerID, state := range timeline[(second-fixtureStart)/60] {
				sums[[]string{presenceUnknown: "unknown", presenceOnline: names[peerID]}[state]]++
			}
		}
		for name, values := range series {
			if math.Abs(float64(values[bin])-sums[name]/length) > 1e-4 {
				t.Fatalf("series %s, bin %d is %v; expected %v", name, bin, values[bin], sums[name]/length)
			}
		}
	}
}

func TestPeerSearchSortAndPaging(t *testing.T) {
	c := newMockCluster(t, 2500)
	c.rows[2400].State, c.directory.RevokedPeerIds = "departed", []uint64{3}
	c.peerTotals[0].StoredBytes[9], c.peerTotals[1].StoredBytes[9], c.peerTotals[1].StoredBytes[5] = 30, 40, 60
	c.reads = &wire.PeerReads{PeerIds: []uint64{6, 99999}, ReadCounts: []int64{4, 1}, ReadBytes: []int64{400, 1}}
	for query, expected := range map[string]struct {
		matchCount int
		firstName  string
	}{
		"offset=2499": {2500, "Peer-02499"}, "search=+pEER-012": {100, "Peer-01200"}, "state=Departed": {1, "Peer-02400"},
		"state=revoked": {1, "Peer-00002"}, "sort=stored_bytes": {2500, "Peer-00008"}, "sort=read_count": {2500, "Peer-00005"},
		"sort=availability&offset=1": {2500, "Peer-00021"}, "search=utc-10:00": {105, "Peer-00001"},
	} {
		page := fetchJSON[PeerPage](t, c, "peers?limit=1&"+query)
		expectEqual(t, query, []any{page.MatchCount, len(page.Peers), page.Peers[0].Name}, []any{expected.matchCount, 1, expected.firstName})
	}
}

func TestOverviewCapacityAndFailures(t *testing.T) {
	c := newMockCluster(t, 4)
	c.rows[3].State = "expired"
	c.peerTotals[0].StoredBytes = map[uint64]int64{1: 1200, 2: 400, 4: 500}
	c.shards[0].Status.FilesByReachableCopies, c.shards[1].Status.FilesByReachableCopies = []int64{1, 0, 2, 4}, []int64{0, 8}
	c.shards[0].Status.FilesByCountedCopies, c.shards[1].Status.FilesByCountedCopies = []int64{4: 2, 5: 5}, []int64{3: 1, 8: 7}
	for day, sealedBytes := range []int64{195, 200} {
		c.shards[0].PolicyMs, c.shards[0].Status.SealedBytes = int64(day)*daySeconds*1000, sealedBytes
		c.dashboard.samples.addSample(c.shards, 0)
	}
	overview := fetchJSON[Overview](t, c, "overview")
	expectEqual(t, "files at risk", overview.FilesAtRisk, int64(11))
	expectEqual(t, "files with few copies", overview.LowCopyFiles, int64(3))
	expectEqual(t, "capacity", overview.Capacity, Capacity{3000, 1600, 1400, 0, new(40.0), new(35.0), nil})
	expectEqual(t, "least available peers", overview.Stability[0], StabilityClass{PeerCount: 2, StoredBytes: 1600})

	c.shards[1] = nil
	c.expireCaches()
	overview = fetchJSON[Overview](t, c, "overview")
	expectEqual(t, "state without a shard", []any{overview.MissingShards, overview.AcceptingUploads, overview.Capacity.DaysLeft == nil}, []any{[]int{1}, false, true})
	expectEqual(t, "is_complete", fetchJSON[PeerPage](t, c, "peers").IsComplete, false)
	c.isCoordinatorDown = true
	c.expireCaches()
	expectEqual(t, "status without coordinators", c.sendRequest("/dashboard/api/overview", "Bearer "+c.token).Code, 503)
}

func TestSamplesSurviveRestartsAndLeaderChanges(t *testing.T) {
	c := newMockCluster(t, 0)
	addSample := func(hour, repairBytes, departedBytes int64) {
		c.shards[0].PolicyMs, c.shards[0].Status.RepairBytesTotal, c.shards[0].DepartedBytes = hour*3600_000, repairBytes, departedBytes
		c.dashboard.samples.addSample(c.shards, 0)
	}
	addSample(10, 3600, 99999)
	addSample(11, 7200, 99999+7200)
	c.dashboard.saveSamples()
	c.dashboard = New(c.dashboard.config)
	addSample(12, 7200, 99999+7200+3600)
	c.shards[0].Incarnation = 77
	addSample(13, 0, 1800)
	chart := chartRepair(c.dashboard.samples.listSamples(), daySeconds)
	expectEqual(t, "repair bytes", chart.RepairBytes, []float64{1800, 1800, 0, 0, 0, 0})
	expectEqual(t, "eager bytes", chart.EagerBytes, []float64{3600, 3600, 1800, 1800, 900, 900})
	addSample(1, 0, 0)
	expectEqual(t, "samples after the clock was set back", len(c.dashboard.samples.listSamples()), 1)
	if err := os.WriteFile(c.dashboard.config.SamplesPath, []byte(`{"version": 1, "samp`), 0o600); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "samples of a damaged file", len(New(c.dashboard.config).samples.listSamples()), 0)
}

func TestCacheSharesOneLoad(t *testing.T) {
	var loadCount atomic.Int64
	release := make(chan struct{})
	shared := cache[int64]{load: func(ctx context.Context, _ int64) (int64, error) { <-release; return loadCount.Add(1), ctx.Err() }}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	var group sync.WaitGroup
	for range 20 {
		group.Go(func() {
			_, err := shared.getValue(cancelled)
			expectEqual(t, "error of a cancelled reader", err, context.Canceled)
		})
	}
	group.Wait()
	close(release)
	value, err := shared.getValue(t.Context())
	expectEqual(t, "result", []any{value, err}, []any{int64(1), nil})
}

// BenchmarkLargeCluster has 30,000 peers and eight weeks of history, with about four changes per peer and day.
func BenchmarkLargeCluster(b *testing.B) {
	c := newMockCluster(b, 30_000)
	c.generateHistory(b, rand.New(rand.NewPCG(1, 2)), 56*24*60, 125, nil)
	for _, row := range c.rows {
		c.peerTotals[0].StoredBytes[row.PeerId], c.peerTotals[1].StoredBytes[row.PeerId] = int64(row.PeerId%977), 1
	}
	measure := func(name, path string, prepare func()) {
		b.Run(name, func(b *testing.B) {
			c.sendRequest("/dashboard/api/"+path, "Bearer "+c.token)
			for b.Loop() {
				prepare()
				response := c.sendRequest("/dashboard/api/"+path, "Bearer "+c.token)
				if response.Code != http.StatusOK {
					b.Fatal(response.Body)
				}
				b.ReportMetric(float64(response.Body.Len()), "response-bytes")
			}
		})
	}
	measure("FirstView", "online?range=8w", func() { c.expireCaches(); c.dashboard.history.value = nil })
	measure("RefreshEightWeeks", "online?range=8w", c.expireCaches)
	measure("RefreshOverview", "overview", c.expireCaches)
	for name, path := range map[string]string{
		"CachedOverview": "overview", "CachedChart": "online?range=8w", "Search": "peers?search=isp-19&limit=10", "HeatMap": "peers/7", "AllPeers": "peers?limit=100000",
	} {
		measure(name, path, func() {})
	}
	getHeapBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	heapBytes := getHeapBytes()
	c.dashboard.history.value, c.dashboard.snapshot.value = nil, nil
	b.Logf("cached history and snapshot: %.0f MB", (heapBytes-getHeapBytes())/1e6)
	runtime.KeepAlive(c)
}

func TestSmallSnapshotExpiresSoonAfterSlowLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, loadCount := New(Config{SamplesPath: filepath.Join(t.TempDir(), "samples.json")}), 0
		d.snapshot.load = func(context.Context, *snapshot) (*snapshot, error) {
			time.Sleep(callTimeout)
			loadCount++
			return &snapshot{peers: make([]*Peer, 12)}, nil
		}
		for range 2 {
			_, err := d.snapshot.getValue(t.Context())
			testutil.RequireNoError(t, err)
			time.Sleep(minCacheAge + 1)
		}
		if loadCount != 2 {
			t.Errorf("the snapshot was loaded %d times; expected 2", loadCount)
		}
	})
}
