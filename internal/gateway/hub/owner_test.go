package hub

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ownerFixture is a gateway, reader, that ranks last for key.
type ownerFixture struct {
	*testCluster
	key           uint64
	owner, reader *testGateway
}

// runWithOwner serves wire.Read at the owner, with 8 MiB after fetchTime. The tests of this file are not parallel,
// because their CPU time would delay those that use the real clock.
func runWithOwner(t *testing.T, fetchTime time.Duration, test func(*testing.T, *ownerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &ownerFixture{testCluster: startClusterOn(t, new(livenesstest.PipeNetwork), 2, 5*time.Second)}
		f.owner, f.reader = f.gateways[0], f.gateways[1]
		f.key = f.findOwnedKey(f.owner)
		wire.Read.HandleWithPayload(f.owner.config.ServerMux, func(ctx context.Context, _ *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
			syncutil.Sleep(ctx, fetchTime)
			return nil, make([]byte, 8<<20), nil
		})
		time.Sleep(time.Second)
		test(t, f)
	})
}

func (c *testCluster) findOwnedKey(g *testGateway) (key uint64) {
	for wire.RankGateways(key, c.directory.GatewayAddresses)[0] != g.proxy.GetAddress() {
		key++
	}
	return key
}

func (f *ownerFixture) expectReads(count int, expected link.Code) {
	caller := f.reader.GetOwnerGateway(f.key)
	var reads sync.WaitGroup
	for range count {
		reads.Go(func() {
			if _, err := wire.Read.Call(f.ctx, caller, nil); link.GetCode(err) != expected {
				f.t.Errorf("Read returned %v; expected code %v", err, expected)
			}
		})
	}
	reads.Wait()
}

func TestOwnerThatWaitsForPeersIsKept(t *testing.T) {
	runWithOwner(t, 10*time.Second, func(t *testing.T, f *ownerFixture) {
		f.expectReads(2, link.CodeOK)
		if f.reader.GetOwnerGateway(f.key) == nil || f.owner.GetOwnerGateway(f.key) != nil {
			t.Error("the two gateways do not both choose the first-ranked one")
		}
	})
}

func TestFailedOwnerIsSkippedUntilItRecovers(t *testing.T) {
	for name, startFault := range map[string]func(*ownerFixture) (endFault func()){
		"killed": func(f *ownerFixture) func() {
			f.owner.stop()
			return func() { f.startGateway(f.owner) }
		},
		"paused": func(f *ownerFixture) func() {
			f.owner.proxy.Pause()
			return f.owner.proxy.Resume
		},
		"one_way": func(f *ownerFixture) func() {
			connections := f.owner.proxy.ListConnections()
			for _, connection := range connections {
				connection.ToClient.Pause()
			}
			return func() {
				for _, connection := range connections {
					connection.ToClient.Resume()
				}
			}
		},
		"100_mbit_s": func(f *ownerFixture) func() {
			f.owner.proxy.SetRate(12_500_000)
			return func() { f.owner.proxy.SetRate(0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOwner(t, 0, func(t *testing.T, f *ownerFixture) {
				endFault, start := startFault(f), time.Now()
				f.expectReads(2, link.CodeUnavailable)
				if duration := time.Since(start); duration > 700*time.Millisecond || f.reader.GetOwnerGateway(f.key) != nil {
					t.Errorf("the calls ended after %v; expected that the owner is skipped within 700ms", duration)
				}
				t.Logf("the calls ended after %v", time.Since(start))
				endFault()
				time.Sleep(3 * time.Second)
				if f.reader.GetOwnerGateway(f.key) == nil {
					t.Error("the owner is still skipped after its recovery")
				}
			})
		})
	}
}

// delayNetwork delays each write on the in-memory connections that are dialed through it, as a queue at the dialer does.
type delayNetwork struct {
	livenesstest.Network
	delay atomic.Int64
}

type delayConn struct {
	net.Conn
	network *delayNetwork
}

func (n *delayNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if _, isSocket := conn.(*net.TCPConn); isSocket {
		return conn, err // A wrapper would hide the socket's system calls from the benchmarks.
	}
	return delayConn{conn, n}, err
}

func (c delayConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(c.network.delay.Load()))
	return c.Conn.Write(data)
}

func TestOnlyMinorityOfGatewaysIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 8, 5*time.Second)
		c.ctx = t.Context()
		for _, step := range []struct{ delayedCount, expectedCount int }{{0, 0}, {1, 1}, {2, 2}, {8, 0}, {0, 0}, {8, 0}} {
			for index, g := range c.gateways {
				g.view.RecordActivity()
				g.network.delay.Store(0)
				if index < step.delayedCount {
					g.network.delay.Store(int64(50 * time.Millisecond))
				}
			}
			time.Sleep(3 * time.Second)
			for index, g := range c.gateways {
				if expected := index < step.expectedCount; g.IsSlow() != expected {
					t.Fatalf("with %d delayed gateways, IsSlow of gateway %d is %t", step.delayedCount, index, !expected)
				}
			}
			if reader, key := c.gateways[7], c.findOwnedKey(c.gateways[0]); step.delayedCount == 1 {
				_, err := wire.Probe.Call(c.ctx, reader.GetOwnerGateway(key), nil)
				expectCode(t, err, link.CodeOK)
				slowOwner := reader.GetOwnerGateway(key)
				time.Sleep(200 * time.Millisecond)
				if reader.GetOwnerGateway(key) == slowOwner {
					t.Error("an owner that reports that it is slow is not skipped")
				}
			}
		}
	})
}

func TestDelayedGatewayIsSlowUnlessItsWorkSaturatesItsCores(t *testing.T) {
	for _, test := range []struct {
		name                        string
		processPercent, idlePercent int64
		isSlow                      bool
	}{
		{"own work fills a quota", 100, 90, false},
		{"the machine is busy outside the process", 20, 5, false},
		{"idle cores", 50, 50, true},
		{"unknown idle time", 50, 0, true},
		{"starved by other processes", 5, 1, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				delayed := startClusterOn(t, new(livenesstest.PipeNetwork), 6, 5*time.Second).gateways[0]
				delayed.processPercent.Store(test.processPercent)
				delayed.idlePercent.Store(test.idlePercent)
				wasSlowWithin(delayed, 3*time.Second)
				delayed.network.delay.Store(int64(50 * time.Millisecond))
				if wasSlow, isDelayed := wasSlowWithin(delayed, 6*time.Second), delayed.view.GetLoad(0).Delayed; wasSlow != test.isSlow || !isDelayed {
					t.Errorf("IsSlow was %t and Delayed is %t; expected %t and true", wasSlow, isDelayed, test.isSlow)
				}
				if !test.isSlow {
					delayed.processPercent.Store(0)
					if !wasSlowWithin(delayed, 3*time.Second) {
						t.Error("without work, the delayed gateway is not slow")
					}
				}
			})
		})
	}
}

func TestSaturatedGatewayThatRefusesReadsIsSlowUnlessOthersRefuseToo(t *testing.T) {
	for refusingCount, expected := range map[int]bool{1: true, 4: false} {
		synctest.Test(t, func(t *testing.T) {
			gateways := startClusterOn(t, new(livenesstest.PipeNetwork), 6, 5*time.Second).gateways
			starved := gateways[0]
			starved.processPercent.Store(20)
			starved.idlePercent.Store(5)
			wasSlowWithin(starved, 3*time.Second)
			for _, gateway := range gateways[:refusingCount] {
				gateway.isRefusingReads.Store(true)
			}
			starved.network.delay.Store(int64(50 * time.Millisecond))
			if wasSlow := wasSlowWithin(starved, 6*time.Second); wasSlow != expected {
				t.Errorf("IsSlow was %t while %d of 6 gateways refused reads; expected %t", wasSlow, refusingCount, expected)
			}
		})
	}
}

func TestGatewayThatRefusesReadsIsSlowBesideDelayedOnesUntilTheyRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := startClusterOn(t, new(livenesstest.PipeNetwork), 6, 5*time.Second).gateways
		countSlowAfter := func(duration time.Duration) int { return len(awaitSlowGateways(gateways, duration)) }
		countSlowAfter(5 * time.Second)
		for _, gateway := range gateways {
			gateway.network.delay.Store(int64(50 * time.Millisecond))
		}
		if slowCount := countSlowAfter(10 * time.Second); slowCount != 0 {
			t.Fatalf("%d gateways are slow in a delay that all share; expected 0", slowCount)
		}
		gateways[0].isRefusingReads.Store(true)
		if slowCount := countSlowAfter(5 * time.Second); slowCount != 1 || !gateways[0].IsSlow() {
			t.Fatalf("%d gateways are slow; expected only the one that refuses reads", slowCount)
		}
		for _, gateway := range gateways {
			gateway.isRefusingReads.Store(true)
		}
		if slowCount := countSlowAfter(5 * time.Second); slowCount != 0 {
			t.Errorf("%d gateways are slow while all refuse reads; expected 0", slowCount)
		}
	})
}

// awaitSlowGateways keeps all gateways in use for duration, and returns the indexes of those that are then slow.
func awaitSlowGateways(gateways []*testGateway, duration time.Duration) (indexes []int) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		indexes = nil
		for index, gateway := range gateways {
			if gateway.IsSlow() {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func TestGatewaysThatAreLateInTurnsStayInThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := startClusterOn(t, new(livenesstest.PipeNetwork), 4, 5*time.Second).gateways
		awaitSlowGateways(gateways, 5*time.Second)
		for turn, gateway := range gateways {
			gateway.network.delay.Store(int64(50 * time.Millisecond))
			// The first two have too few neighbours that were late.
			if slow := awaitSlowGateways(gateways, 3*time.Second); slices.Contains(slow, turn) != (turn < 2) {
				t.Errorf("gateways %v are slow in the turn of gateway %d; expected that of only the first two", slow, turn)
			}
			gateway.network.delay.Store(0)
		}
	})
}

func TestPromptExcludedGatewayReturnsWhenAnotherRefusesReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateways := startClusterOn(t, new(livenesstest.PipeNetwork), 4, 5*time.Second).gateways
		awaitSlowGateways(gateways, 5*time.Second)
		var slow []int
		// The third exclusion lasts 32 s.
		for _, promptTime := range []time.Duration{6 * time.Second, 10 * time.Second, 6 * time.Second} {
			gateways[0].network.delay.Store(int64(50 * time.Millisecond))
			awaitSlowGateways(gateways, 3*time.Second)
			gateways[0].network.delay.Store(0)
			slow = awaitSlowGateways(gateways, promptTime)
		}
		if !slices.Equal(slow, []int{0}) {
			t.Fatalf("gateways %v are slow after three delays of gateway 0; expected only that one", slow)
		}
		gateways[1].isRefusingReads.Store(true)
		if slow = awaitSlowGateways(gateways, 3*time.Second); len(slow) > 0 {
			t.Errorf("gateways %v are slow while gateway 1 refuses reads; expected none", slow)
		}
	})
}

// wasSlowWithin keeps the gateway in use for the whole duration.
func wasSlowWithin(gateway *testGateway, duration time.Duration) (wasSlow bool) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		gateway.view.RecordActivity()
		wasSlow = wasSlow || gateway.IsSlow()
	}
	return wasSlow
}

func TestDistantGatewayIsNotSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		distant := startClusterOn(t, new(livenesstest.PipeNetwork), 3, 5*time.Second).gateways[0]
		distant.network.delay.Store(int64(50 * time.Millisecond))
		for second := range 8 {
			if distant.IsSlow() {
				t.Fatalf("a gateway with a constant delay is slow after %d s", second)
			}
			time.Sleep(time.Second)
		}
	})
}
