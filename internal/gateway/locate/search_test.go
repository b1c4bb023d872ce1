package locate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestGatewaysShareTheRateOfSpeculativeSearches(t *testing.T) {
	s := &simulation{}
	s.directory.Store(&wire.Directory{GatewayAddresses: make([]string, 8)})
	l := &locator{resolver: &Resolver{config: Config{Cluster: &simulatedGateway{simulation: s}}}, searchTerms: speculativeSearch}
	// With 600 peers online, as after a restart of all gateways, no search is refused.
	if callRate := 8 * 600 / l.computeRoundInterval(600).Seconds(); callRate > 5001 {
		t.Errorf("all gateways together make %.0f calls a second; expected at most 5,000", callRate)
	}
}

func TestSpeculativeSearchesArePacedOnlyInALargeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{}
		s.directory.Store(&wire.Directory{GatewayAddresses: make([]string, 8)})
		// 20,000 peers allow each of 8 gateways a search in 32 s.
		for peerCount, expected := range map[int64][]bool{600: {true, true, true, true}, 20_000: {true, false, true, false}} {
			l := &locator{resolver: &Resolver{config: Config{Cluster: &simulatedGateway{simulation: s}}}, searchTerms: speculativeSearch}
			l.peerCount.Store(peerCount)
			var actual []bool
			for _, delay := range []time.Duration{0, 31 * time.Second, time.Second, 0} {
				time.Sleep(delay)
				actual = append(actual, l.admitSpeculativeSearch())
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("with %d peers, the results are %v; expected %v", peerCount, actual, expected)
			}
		}
	})
}

func TestRoundsOfSearchesAreRarerDuringAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isOverloaded, expected := range map[bool]time.Duration{false: 100 * time.Millisecond, true: 4 * time.Second} {
			l := &locator{resolver: &Resolver{ctx: t.Context(), config: Config{IsOverloaded: func() bool { return isOverloaded }}}, searchTerms: fastSearch}
			start := time.Now()
			if l.waitForNextRound(2000); time.Since(start) != expected {
				t.Errorf("with isOverloaded %t, the next round began after %v; expected %v", isOverloaded, time.Since(start), expected)
			}
		}
	})
}

// slowPeers is a large cluster whose peers answer every call after 100 ms, without a claim.
type slowPeers struct {
	Peers
	callCount atomic.Int64
}

func (*slowPeers) ListOnlinePeers() []uint64 { return make([]uint64, 100_000) }

func (*slowPeers) ListLatestArrivals() []uint64 { return nil }

func (p *slowPeers) Route(uint64) link.Caller {
	return link.CallerFunc(func(context.Context, link.Request) (link.Response, error) {
		p.callCount.Add(1)
		time.Sleep(100 * time.Millisecond)
		return link.Response{}, nil
	})
}

func TestSearchesOfALargeClusterAreLimitedAndEndWithTheirReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		peers, counter := &slowPeers{}, prometheus.NewCounter(prometheus.CounterOpts{Name: "calls"})
		r := &Resolver{ctx: ctx, searchCalls: rate.NewLimiter(maxSearchCallRate, maxSearchCallBurst)}
		r.config = Config{Peers: peers, StartGoroutine: workers.Go, Metrics: Metrics{SearchRounds: counter, SearchCalls: counter}}
		fast, slow := startLocator(r, fastSearch), startLocator(r, slowSearch)
		const seconds = 10
		for range seconds {
			fast.startSearch(crypt.FileID{}, new(atomic.Bool), nil)
			slow.startSearch(crypt.FileID{}, new(atomic.Bool), nil)
			time.Sleep(time.Second)
		}
		time.Sleep(searchTimeout)
		count, limit := peers.callCount.Load(), maxSearchCallBurst+maxSearchCallRate*(seconds+int64(searchTimeout.Seconds()))
		time.Sleep(time.Minute)
		if laterCount := peers.callCount.Load() - count; count < limit/2 || count > limit || laterCount > 0 {
			t.Errorf("the searches made %d calls, and %d after their end; expected %d to %d, and none", count, laterCount, limit/2, limit)
		}
	})
}

// A clock can give a load and a later search the same time.
func TestResultOfSearchIsCachedUntilTheNextLoad(t *testing.T) {
	runSimulation(t, 0, &outcomeCounts{}, func(s *simulation) {
		s.cacheBytes = 1 << 20
		g, file := s.addGateway("first"), newSimulatedFile(0)
		s.restartGateway(g)
		time.Sleep(settlingTime)
		shard := g.resolver.Load().getShard(file.id)
		testutil.RequireNoError(s.t, shard.loadTombstones())
		found := buildClaimedLocation(shard, file.id, nil, claim{})
		found.cacheVersion = shard.cacheVersion.Load()
		if shard.cacheLocation(found); shard.getCachedLocation(file.id) != found {
			s.t.Error("the result of a search at the time of a load's end is not cached")
		}
		if testutil.RequireNoError(s.t, shard.loadTombstones()); shard.getCachedLocation(file.id) != nil {
			s.t.Error("the result of a search is cached after a later load")
		}
	})
}
