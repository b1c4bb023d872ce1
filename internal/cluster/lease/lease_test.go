package lease

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// messageDelay is the time that a message, or a confirmation, takes.
const messageDelay = time.Millisecond

// testShard is the Source of one term. Every gateway gets each of its changes.
type testShard struct {
	table                          *Table
	id                             uint64
	changeCount, confirmationCount atomic.Uint64
	// confirmationDelay is added to messageDelay.
	confirmationDelay atomic.Int64
}

func (s *testShard) GetCursor(*wire.RenewLeasesRequest) Cursor {
	return Cursor{s.id, s.changeCount.Load()}
}

func (s *testShard) ListChanges(*wire.RenewLeasesRequest, Cursor) (*wire.LeaseUpdate, error) {
	return &wire.LeaseUpdate{CursorId: s.id, CursorCount: s.changeCount.Load()}, nil
}

func (s *testShard) confirmLeadership(ctx context.Context) error {
	s.confirmationCount.Add(1)
	syncutil.Sleep(ctx, messageDelay+time.Duration(s.confirmationDelay.Load()))
	return ctx.Err()
}

// timeChange returns how long a change waits for the gateways.
func (s *testShard) timeChange(t *testing.T) time.Duration {
	startTime := time.Now()
	testutil.RequireNoError(t, s.table.WaitForAll(t.Context(), Cursor{s.id, s.changeCount.Add(1)}))
	return time.Since(startTime)
}

// countingCounter is a prometheus.Counter that a test can read.
type countingCounter struct {
	prometheus.Counter
	count atomic.Int64
}

func (c *countingCounter) Inc() { c.count.Add(1) }

type testCluster struct {
	directory *wire.Directory
	muxes     map[string]*link.Mux
	shards    []*testShard
	gateways  []*testGateway
	callCount atomic.Int64
	lapses    countingCounter
}

type testGateway struct {
	*Client
	cluster                              *testCluster
	isPartitioned, omitsAcknowledgements atomic.Bool
	// nextCallDelay delays one call to the first coordinator.
	nextCallDelay atomic.Int64
}

func (g *testGateway) GetDirectory() *wire.Directory    { return g.cluster.directory }
func (g *testGateway) SetPresumedLeader(uint32, string) {}

func (g *testGateway) GetPolledCoordinator(address string, _ bool) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if g.cluster.callCount.Add(1); address == g.cluster.directory.CoordinatorAddresses[0] {
			syncutil.Sleep(ctx, time.Duration(g.nextCallDelay.Swap(0)))
		}
		if syncutil.Sleep(ctx, messageDelay); g.isPartitioned.Load() {
			return link.Response{}, errors.New("the gateway is partitioned")
		}
		if header := (&wire.RenewLeasesRequest{}); g.omitsAcknowledgements.Load() && proto.Unmarshal(request.Header, header) == nil {
			clear(header.CursorCounts)
			request.Header, _ = proto.Marshal(header)
		}
		defer syncutil.Sleep(ctx, messageDelay)
		return g.cluster.muxes[address].Call(ctx, request)
	})
}

const coordinatorCount = 3

// runCluster calls run, on a fake clock, when the terms have just begun.
func runCluster(t *testing.T, kind Kind, gatewayCount, shardCount int, run func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c, logger := &testCluster{directory: &wire.Directory{}, muxes: map[string]*link.Mux{}}, slog.New(slog.DiscardHandler)
		var servers []*Server
		for index := range coordinatorCount {
			address := fmt.Sprint("coordinator-", index)
			c.directory.CoordinatorAddresses, c.muxes[address] = append(c.directory.CoordinatorAddresses, address), link.NewMux()
			servers = append(servers, StartServer(kind, c.muxes[address], logger))
			t.Cleanup(servers[index].Close)
		}
		for index := range shardCount {
			shard := &testShard{id: uint64(index + 1)}
			shard.table, c.shards = NewTable(kind, shard, shard.confirmLeadership), append(c.shards, shard)
			servers[index%coordinatorCount].AddTable(uint32(index), shard.table)
		}
		var clients sync.WaitGroup
		t.Cleanup(clients.Wait)
		for range gatewayCount {
			g := &testGateway{cluster: c}
			g.Client = NewClient(ClientConfig{Kind: kind, Cluster: g, ShardCount: uint32(shardCount), ApplyUpdate: func(*wire.LeaseUpdate) {}, Lapses: &c.lapses, Logger: logger})
			c.gateways = append(c.gateways, g)
			clients.Go(func() { g.Run(t.Context()) })
		}
		run(t, c)
	})
}

func (c *testCluster) requireLeases(t *testing.T, shards ...*testShard) {
	t.Helper()
	for _, g := range c.gateways {
		for _, shard := range shards {
			if holding := g.GetHolding(uint32(shard.id - 1)); !holding.IsValid() || holding.HasFailed() {
				t.Fatalf("the lease of shard %d is valid: %t, and has failed: %t; expected true and false", shard.id-1, holding.IsValid(), holding.HasFailed())
			}
		}
	}
	if lapseCount := c.lapses.count.Load(); lapseCount > 0 {
		t.Fatalf("%d leases lapsed; expected none", lapseCount)
	}
}

func TestMessagesGrowWithGatewaysPlusShards(t *testing.T) {
	const gatewayCount, shardCount, roundCount = 32, 80, 10
	for _, kind := range []Kind{Files, Names} {
		runCluster(t, kind, gatewayCount, shardCount, func(t *testing.T, c *testCluster) {
			time.Sleep(kind.Duration)
			c.callCount.Store(0)
			for _, shard := range c.shards {
				shard.confirmationCount.Store(0)
			}
			time.Sleep(roundCount * kind.RenewInterval)
			c.requireLeases(t, c.shards...)
			if callCount, limit := c.callCount.Load(), int64((roundCount+1)*gatewayCount*coordinatorCount); callCount > limit {
				t.Errorf("%s was called %d times in %d intervals; expected at most %d", kind.Method.Name, callCount, roundCount, limit)
			}
			for _, shard := range c.shards {
				if count := shard.confirmationCount.Load(); count > roundCount+1 {
					t.Fatalf("a shard confirmed its leadership %d times in %d intervals of %s; expected once in each", count, roundCount, kind.Method.Name)
				}
			}
		})
	}
}

func TestFrequentDeletesShareCalls(t *testing.T) {
	const gatewayCount = 32
	runCluster(t, Files, gatewayCount, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(Files.GetMaxWait())
		c.callCount.Store(0)
		var deletes sync.WaitGroup
		for range 1000 {
			deletes.Go(func() {
				if wait, limit := c.shards[0].timeChange(t), 2*gatewayCount*Files.callSpacing; wait > limit {
					t.Errorf("a delete waited for %v; expected at most %v", wait, limit)
				}
			})
			time.Sleep(time.Millisecond)
		}
		deletes.Wait()
		c.requireLeases(t, c.shards...)
		if callCount, limit := c.callCount.Load(), int64(2*time.Second/Files.callSpacing); callCount > limit {
			t.Errorf("1,000 deletes in a second caused %d calls; expected at most %d", callCount, limit)
		}
	})
}

func TestSlowShardKeepsItsLeaseAndStalledShardAffectsNoOther(t *testing.T) {
	// The second delay outlasts the wait of a round.
	checkSlowShards(t, Names, Names.RenewInterval/2)
	checkSlowShards(t, Files, Files.RenewInterval*9/10)
}

func checkSlowShards(t *testing.T, kind Kind, delay time.Duration) {
	runCluster(t, kind, 2, 3*coordinatorCount, func(t *testing.T, c *testCluster) {
		time.Sleep(kind.Duration)
		slow, stalled, healthy := c.shards[0], c.shards[coordinatorCount], c.shards[2*coordinatorCount]
		slow.confirmationDelay.Store(int64(delay))
		stalled.confirmationDelay.Store(int64(time.Hour))
		c.callCount.Store(0)
		const roundCount = 25
		time.Sleep(roundCount * kind.RenewInterval)
		c.requireLeases(t, slow, healthy)
		if holding := c.gateways[0].GetHolding(coordinatorCount); holding.IsValid() || !holding.HasFailed() {
			t.Errorf("the stalled shard's lease is valid: %t, and has failed: %t; expected false and true", holding.IsValid(), holding.HasFailed())
		}
		if callCount, limit := c.callCount.Load(), int64((roundCount+1)*len(c.gateways)*coordinatorCount); callCount > limit {
			t.Errorf("the gateways made %d calls; expected at most %d", callCount, limit)
		}
	})
}

func TestLateConfirmationsLetNoLeaseLapse(t *testing.T) {
	runCluster(t, Names, 2, coordinatorCount, func(t *testing.T, c *testCluster) {
		time.Sleep(Names.Duration)
		c.shards[0].confirmationDelay.Store(int64(Names.RenewInterval * 9 / 10))
		time.Sleep(25 * Names.RenewInterval)
		c.requireLeases(t, c.shards...)
	})
}

// A call that misses the end of one round would wait for the next, which a slow shard delays.
func TestLateCallsLetNoLeaseLapse(t *testing.T) {
	runCluster(t, Names, 1, 2*coordinatorCount, func(t *testing.T, c *testCluster) {
		time.Sleep(Names.Duration)
		for range 25 {
			c.shards[0].confirmationDelay.Store(0)
			time.Sleep(2 * Names.RenewInterval)
			c.gateways[0].nextCallDelay.Store(int64(Names.RenewInterval * 11 / 10))
			time.Sleep(2 * Names.RenewInterval)
			c.shards[0].confirmationDelay.Store(int64(Names.RenewInterval / 2))
			time.Sleep(2*Names.RenewInterval + Names.RenewInterval/25)
		}
		c.requireLeases(t, c.shards...)
	})
}

func TestChangeWaitsForLeases(t *testing.T) {
	maxWait := Files.GetMaxWait()
	for name, test := range map[string]struct {
		age, minWait, maxWait time.Duration
		gatewayCount          int
		addFault              func(*testGateway)
	}{
		"leases of an earlier leader":     {time.Second, maxWait - time.Second, maxWait - time.Second, 0, nil},
		"no gateway":                      {maxWait, 0, 0, 0, nil},
		"acknowledging gateway":           {maxWait, 2 * messageDelay, 2 * messageDelay, 1, nil},
		"silent gateway":                  {maxWait, maxWait - Files.RenewInterval, maxWait, 1, func(g *testGateway) { g.isPartitioned.Store(true) }},
		"renewals without acknowledgment": {maxWait, maxWait - Files.RenewInterval, maxWait, 1, func(g *testGateway) { g.omitsAcknowledgements.Store(true) }},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, Files, test.gatewayCount, 1, func(t *testing.T, c *testCluster) {
				if time.Sleep(test.age); test.addFault != nil {
					test.addFault(c.gateways[0])
				}
				if wait := c.shards[0].timeChange(t); wait < test.minWait || wait > test.maxWait {
					t.Fatalf("waited %v of fake time; expected %v to %v", wait, test.minWait, test.maxWait)
				}
			})
		})
	}
}

// The coordinator's clock runs 4% fast, and sometimes stands still.
func TestConvertedTimeIsNotLateBeyondTheMargin(t *testing.T) {
	duration, origin := Names.Duration, time.Now()
	for seed := range uint64(100) {
		random, clock := rand.New(rand.NewPCG(seed, 0)), remoteClock{leaseDuration: duration}
		var real, remote, start, remoteStart time.Duration
		advance := func() {
			step := time.Duration(random.Int64N(int64(duration)) >> random.IntN(8))
			if real, remote = real+step, remote+1; random.IntN(8) > 0 {
				remote += step + step/25
			}
		}
		confirmSometimes := func() {
			if advance(); random.IntN(4) == 0 {
				start, remoteStart = real, remote
			}
			advance()
		}
		for range 200 {
			sentAt, earliest, hasReadings := real, clock.getEarliest(), len(clock.readings) > 0
			confirmSometimes()
			clock.addReading(1, origin.Add(sentAt), remote)
			confirmSometimes()
			local, isKnown := clock.convertTime(remoteStart)
			if !isKnown && hasReadings && remoteStart >= earliest {
				t.Fatalf("seed %d: %v was not converted, although the request named %v as the earliest", seed, remoteStart, earliest)
			}
			if lateness := local.Sub(origin) - start; isKnown && lateness > duration/25 {
				t.Fatalf("seed %d: a time was converted to %v after it; expected at most %v", seed, lateness, duration/25)
			}
		}
	}
}

func TestCursorAndLeaseComeFromOneLeader(t *testing.T) {
	c := NewClient(ClientConfig{Kind: Names, Cluster: &testGateway{}, ShardCount: 1, ApplyUpdate: func(*wire.LeaseUpdate) {}})
	apply := func(request *wire.RenewLeasesRequest, cursorID uint64, isRenewed bool) {
		response := &wire.RenewLeasesResponse{LeaseMs: time.Hour.Milliseconds(), Updates: []*wire.LeaseUpdate{{CursorId: cursorID}}}
		if isRenewed {
			response.RenewedShards, response.StartOffsetsNs = []uint32{0}, []int64{0}
		}
		testutil.RequireNoError(t, c.applyResponse(&stream{}, request, time.Now(), response))
	}
	holding, first := c.GetHolding(0), c.buildRequest(&stream{})
	apply(first, 2, true)
	if apply(first, 1, true); holding.cursor.ID != 2 || !holding.IsValid() {
		t.Errorf("after a late response, the cursor is %v and the lease is valid: %t; expected the ID 2 and true", holding.cursor, holding.IsValid())
	}
	if apply(c.buildRequest(&stream{}), 3, false); holding.IsValid() {
		t.Error("the lease of one leader is valid with the cursor of another")
	}
}

func FuzzApplyResponse(f *testing.F) {
	seed, _ := proto.Marshal(&wire.RenewLeasesResponse{RenewedShards: []uint32{1}, StartOffsetsNs: []int64{0}, Updates: []*wire.LeaseUpdate{{Shard: 2}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const shardCount = 2
		response, s := &wire.RenewLeasesResponse{}, &stream{}
		if proto.Unmarshal(encoded, response) != nil {
			return
		}
		c := NewClient(ClientConfig{Kind: Names, Cluster: &testGateway{}, ShardCount: shardCount, ApplyUpdate: func(update *wire.LeaseUpdate) {
			if update.Shard >= shardCount {
				t.Errorf("an update of shard %d was applied; expected only shards below %d", update.Shard, shardCount)
			}
		}})
		_ = c.applyResponse(s, c.buildRequest(s), time.Now(), response)
	})
}

func TestReadingFromBeforeClockStepGivesNoLease(t *testing.T) {
	origin, clock := time.Now(), remoteClock{leaseDuration: Names.Duration}
	stepTime := origin.Add(time.Second)
	clock.addReading(1, origin, 0)
	clock.addReading(1, stepTime, time.Second)
	clock.dropSteppedReadings(func(local time.Time) time.Duration {
		if local.Before(stepTime) {
			return time.Minute
		}
		return measureClockStep(origin)
	})
	if _, isKnown := clock.convertTime(time.Second / 2); isKnown || clock.getEarliest() != time.Second {
		t.Errorf("isKnown is %t, and the next request asks for a confirmation after %v; expected false and 1s", isKnown, clock.getEarliest())
	}
}

func TestDelayedCallDoesNotShortenLease(t *testing.T) {
	origin, clock := time.Now(), remoteClock{leaseDuration: Names.Duration}
	clock.addReading(1, origin, 0)
	clock.addReading(1, origin.Add(time.Millisecond), 200*time.Millisecond)
	if local, _ := clock.convertTime(Names.RenewInterval); local.Sub(origin) != Names.RenewInterval {
		t.Errorf("%v on an equal clock was converted to %v", Names.RenewInterval, local.Sub(origin))
	}
}
