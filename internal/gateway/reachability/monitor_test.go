package reachability

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testShardCount = 4

// gatewayState describes one gateway. Those of one side reach each other.
type gatewayState struct {
	side                  int
	shardCount, peerCount int64
	isDead, isStopping    bool
}

type peerBehavior uint8

const (
	peerForwards peerBehavior = iota
	peerIsOutdated
	// peerForges claims that the other gateway reaches everything.
	peerForges
)

var silentCaller = link.CallerFunc(func(ctx context.Context, _ link.Request) (link.Response, error) {
	<-ctx.Done()
	return link.Response{}, ctx.Err()
})

// findDeficits runs a Monitor for each state, and returns their results at each of the last 20 rounds of 60.
func findDeficits(t *testing.T, states []gatewayState, peers ...peerBehavior) (rounds [][]Deficit) {
	synctest.Test(t, func(t *testing.T) {
		directory, servers := &wire.Directory{Settings: &wire.Settings{ShardCount: testShardCount}}, map[string]link.Caller{}
		for index := range states {
			directory.GatewayAddresses = append(directory.GatewayAddresses, fmt.Sprint(index))
		}
		getPeer := func(peerID uint64) link.Caller {
			mux := link.NewMux()
			if peers[peerID-1] != peerIsOutdated {
				wire.GetReachability.Handle(mux, func(ctx context.Context, request *wire.ReachabilityRequest) (*wire.ReachabilityResponse, error) {
					response, err := wire.GetReachability.Call(ctx, servers[request.GatewayAddress], request)
					if err == nil && peers[peerID-1] == peerForges {
						response.Reachability, err = proto.Marshal(&wire.Reachability{IsServing: true, ShardCount: testShardCount, PeerCount: 1000})
					}
					return response, err
				})
			}
			return mux
		}
		var monitors []*Monitor
		for index, own := range states {
			isUnreachable := func(other gatewayState) bool { return other.isDead || other.side != own.side }
			m := NewMonitor(Config{
				Key: crypt.Key{1}, Address: directory.GatewayAddresses[index], GetDirectory: func() *wire.Directory { return directory },
				GetGateway: func(address string) link.Caller {
					if isUnreachable(states[slices.Index(directory.GatewayAddresses, address)]) {
						return silentCaller
					}
					return servers[address]
				},
				IsReady: func() bool { return !own.isDead && !own.isStopping }, CountShards: func() int64 { return own.shardCount }, CountPeers: func() int64 { return own.peerCount },
				CountUnreachableGateways: func() int { return len(states) - len(slices.DeleteFunc(slices.Clone(states), isUnreachable)) },
				ListLocalPeers:           func() []uint64 { return slices.Clone([]uint64{1, 2, 3}[:len(peers)]) },
				GetPeer:                  getPeer, Logger: slog.New(slog.DiscardHandler),
			})
			mux := link.NewMux()
			wire.GetReachability.Handle(mux, m.ServeRequest)
			if monitors, servers[m.config.Address] = append(monitors, m), mux; own.isDead {
				servers[m.config.Address] = silentCaller
			}
		}
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for _, m := range monitors {
			running.Go(func() { m.Run(ctx) })
		}
		time.Sleep(40 * roundInterval)
		for range 20 {
			time.Sleep(roundInterval)
			var deficits []Deficit
			for _, m := range monitors {
				deficits = append(deficits, m.GetDeficit())
			}
			rounds = append(rounds, deficits)
		}
	})
	return rounds
}

func TestGatewayLeavesOnlyOnEvidence(t *testing.T) {
	complete := gatewayState{shardCount: testShardCount, peerCount: 100}
	withoutCatalog, cutOff := gatewayState{peerCount: 100}, gatewayState{side: 1, peerCount: 100}
	for name, test := range map[string]struct {
		// The test expects a deficit only of the last gateway.
		states   []gatewayState
		peers    []peerBehavior
		expected Deficit
	}{
		"CutOffFromCoordinators":   {[]gatewayState{complete, withoutCatalog}, nil, DeficitCatalog},
		"CutOffFromOneLeader":      {[]gatewayState{complete, {shardCount: testShardCount - 1, peerCount: 100}}, nil, DeficitCatalog},
		"CutOffFromAllServers":     {[]gatewayState{complete, cutOff}, []peerBehavior{peerIsOutdated, peerIsOutdated, peerForwards}, DeficitCatalog},
		"CutOffFromGateways":       {[]gatewayState{complete, complete, {side: 1, shardCount: testShardCount, peerCount: 66}}, []peerBehavior{peerForwards}, DeficitRoutes},
		"CutOffDuringOutage":       {[]gatewayState{withoutCatalog, withoutCatalog, {side: 1, peerCount: 66}}, []peerBehavior{peerForwards}, DeficitRoutes},
		"CatalogWithFewPeers":      {[]gatewayState{withoutCatalog, {side: 1, shardCount: testShardCount, peerCount: 12}}, []peerBehavior{peerForwards}, DeficitRoutes},
		"SharedOutage":             {[]gatewayState{withoutCatalog, withoutCatalog, {peerCount: 98}}, []peerBehavior{peerForwards}, DeficitNone},
		"OutageAndDeadGateways":    {[]gatewayState{{isDead: true}, {isDead: true}, withoutCatalog}, []peerBehavior{peerForwards}, DeficitNone},
		"OutageAndPartition":       {[]gatewayState{withoutCatalog, cutOff}, []peerBehavior{peerForwards}, DeficitNone},
		"BetterGatewayIsStopping":  {[]gatewayState{{shardCount: testShardCount, peerCount: 100, isStopping: true}, withoutCatalog}, nil, DeficitNone},
		"PeerForgesTheOthersState": {[]gatewayState{withoutCatalog, cutOff}, []peerBehavior{peerForges}, DeficitNone},
	} {
		t.Run(name, func(t *testing.T) {
			expected := append(make([]Deficit, len(test.states)-1), test.expected)
			for _, deficits := range findDeficits(t, test.states, test.peers...) {
				if !slices.Equal(deficits, expected) {
					t.Fatalf("the deficits are %v; expected %v", deficits, expected)
				}
			}
		})
	}
}

func TestSomeGatewayAlwaysStays(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		states := make([]gatewayState, 2+random.IntN(5))
		for index := range states {
			states[index] = gatewayState{side: random.IntN(3), shardCount: random.Int64N(testShardCount + 1), peerCount: random.Int64N(100)}
		}
		for _, deficits := range findDeficits(t, states, peerForwards) {
			if !slices.Contains(deficits, DeficitNone) {
				t.Fatalf("seed %d: every gateway of %+v has a deficit", seed, states)
			}
		}
	}
}

// startMonitorBeforeCut runs a gateway that loses all other servers at cutAt, and keeps peerCount of its 100 peers.
func startMonitorBeforeCut(t *testing.T, peerCount int64) (m *Monitor, cutAt time.Time) {
	cutAt = time.Now().Add(time.Minute)
	selectCount := func(before, after int64) int64 {
		if time.Now().Before(cutAt) {
			return before
		}
		return after
	}
	directory := &wire.Directory{Settings: &wire.Settings{ShardCount: testShardCount}, GatewayAddresses: []string{"0", "1"}}
	m = NewMonitor(Config{
		Address: "1", GetDirectory: func() *wire.Directory { return directory }, GetGateway: func(string) link.Caller { return silentCaller },
		IsReady: func() bool { return true }, CountShards: func() int64 { return selectCount(testShardCount, 0) },
		CountPeers: func() int64 { return selectCount(100, peerCount) }, CountUnreachableGateways: func() int { return int(selectCount(0, 1)) },
		ListLocalPeers: func() []uint64 { return []uint64{1, 2, 3} }, GetPeer: func(uint64) link.Caller { return link.NewMux() },
		Logger: slog.New(slog.DiscardHandler),
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { m.Run(t.Context()) })
	return m, cutAt
}

// The other gateway still serves, but no peer reaches it.
func TestCutOffGatewayWithQuarterOfPeersReportsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, cutAt := startMonitorBeforeCut(t, 25)
		time.Sleep(time.Until(cutAt.Add(10 * time.Minute)))
		var symptom error
		if !m.IsIsolated() && m.GetDeficit() == DeficitNone {
			symptom = errors.New("the gateway is healthy 10 minutes after the cut")
		}
		testutil.ExpectFailure(t, "a cut-off gateway with many peers stays healthy", symptom)
	})
}

// The gateway loses all other servers, and none of its remaining peers forwards its question.
func TestGatewayThatReachesOnlyPeersReportsIt(t *testing.T) {
	// With a quarter of the peers, it may be the last of eight gateways, and can still serve most files.
	for peerCount, expected := range map[int64]bool{0: true, 3: true, 25: false} {
		synctest.Test(t, func(t *testing.T) {
			m, cutAt := startMonitorBeforeCut(t, peerCount)
			for _, delay := range []time.Duration{-time.Second, time.Second, 10 * time.Minute} {
				time.Sleep(time.Until(cutAt.Add(delay)))
				if isUnhealthy := m.IsIsolated() || m.GetDeficit() != DeficitNone; isUnhealthy != (expected && delay > 0) {
					t.Errorf("at %v from a cut that leaves %d of 100 peers, the gateway is unhealthy: %t", delay, peerCount, isUnhealthy)
				}
			}
		})
	}
}
