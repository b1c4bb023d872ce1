package hub

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// dataFixture is a peer with links to its two home gateways. The third gateway, reader, asks it for data links.
type dataFixture struct {
	*testCluster
	peer      *mockPeer
	reader    *testGateway
	homeConns [2]*link.Conn
	// homeProxies and dataProxy carry the peer's connections.
	homeProxies [2]*livenesstest.Proxy
	dataProxy   *livenesstest.Proxy
	// beforeDial runs once for each link ID. Its error is the peer's answer.
	beforeDial                  func(context.Context) error
	dialCount, relayedReadCount atomic.Int64
	dataConn                    atomic.Pointer[link.Conn]
}

func runWithDataFixture(t *testing.T, test func(*testing.T, *dataFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 3, 5*time.Second)
		c.ctx = t.Context()
		for _, g := range c.gateways {
			g.listOtherPeer()
		}
		test(t, newDataFixture(c, c.newPeer("alice")))
	})
}

func newDataFixture(c *testCluster, p *mockPeer) *dataFixture {
	ranked := c.rankGateways(p)
	f := &dataFixture{testCluster: c, peer: p, reader: ranked[2], dataProxy: c.newPeerProxy(ranked[2])}
	f.beforeDial = func(context.Context) error { return nil }
	type mockDial struct {
		done chan struct{}
		err  error
	}
	var dials sync.Map
	wire.DialGateway.Handle(p.mux, func(ctx context.Context, request *wire.DialGatewayRequest) (*wire.Empty, error) {
		dialDone := make(chan struct{})
		first, isDuplicate := dials.LoadOrStore(request.LinkId, &mockDial{done: dialDone})
		result := first.(*mockDial)
		if !isDuplicate {
			result.err = f.openDataLink(ctx, request.LinkId)
			close(dialDone)
		}
		<-result.done
		return nil, result.err
	})
	wire.Read.Handle(p.mux, func(ctx context.Context, _ *wire.ReadRequest) (*wire.ReadResponse, error) {
		if link.GetConn(ctx) != f.dataConn.Load() {
			f.relayedReadCount.Add(1)
		}
		return nil, nil
	})
	for index := range f.homeProxies {
		f.homeProxies[index] = c.newPeerProxy(ranked[index])
		f.homeConns[index] = p.connect(f.homeProxies[index])
	}
	time.Sleep(time.Second) // Lets the reader's view list both links.
	return f
}

func (f *dataFixture) openDataLink(ctx context.Context, linkID uint64) error {
	f.dialCount.Add(1)
	if err := f.beforeDial(ctx); err != nil {
		return err
	}
	conn := f.peer.dial(f.dataProxy)
	f.dataConn.Store(conn)
	_, err := wire.OpenDataLink.Call(f.ctx, conn, &wire.OpenDataLinkRequest{LinkId: linkID, BootId: 1})
	return err
}

// measureRead returns the duration of a successful read of length bytes.
func (f *dataFixture) measureRead(length int64) time.Duration {
	start := time.Now()
	if _, err := wire.Read.Call(f.ctx, f.reader.RouteData(f.peer.id), &wire.ReadRequest{Length: length}); err != nil {
		f.t.Errorf("Read returned %v", err)
	}
	return time.Since(start)
}

func (f *dataFixture) expectCounts(dialCount, relayedReadCount int64) {
	f.t.Helper()
	synctest.Wait()
	if f.dialCount.Load() != dialCount || f.relayedReadCount.Load() != relayedReadCount {
		f.t.Fatalf("counted %d dials and %d relayed reads; expected %d and %d", f.dialCount.Load(), f.relayedReadCount.Load(), dialCount, relayedReadCount)
	}
}

func TestConcurrentReadsShareOneDataLink(t *testing.T) {
	runWithDataFixture(t, func(t *testing.T, f *dataFixture) {
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() { f.measureRead(wire.PartSize) })
		}
		reads.Wait()
		time.Sleep(time.Minute)
		if idleTime, _ := f.reader.GetIdleTime(f.peer.id); idleTime != time.Minute || !f.reader.IsLocal(f.peer.id) {
			t.Errorf("idle time is %v; expected a local link without heartbeats for 1m", idleTime)
		}
		if f.reader.getLocalPresence(f.peer.id) != nil {
			t.Error("the data link is part of presence")
		}
		f.measureRead(wire.PartSize)
		f.expectCounts(1, 0)
	})
}

func TestDialDoesNotWaitForStalledHomeLink(t *testing.T) {
	runWithDataFixture(t, func(t *testing.T, f *dataFixture) {
		for index, proxy := range f.homeProxies {
			proxy.Pause()
			f.measureRead(wire.PartSize)
			f.expectCounts(int64(index)+1, 0)
			proxy.Resume()
			_ = f.dataConn.Load().Close()
			synctest.Wait()
		}
	})
}

func TestWaitForBlockedDialIsBounded(t *testing.T) {
	runWithDataFixture(t, func(t *testing.T, f *dataFixture) {
		f.beforeDial = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		actual := [3]time.Duration{f.measureRead(maxSmallCallBytes), f.measureRead(wire.PartSize), f.measureRead(wire.PartSize)}
		if expected := [3]time.Duration{0, maxDialWait, 0}; actual != expected {
			t.Errorf("a small read and two large ones took %v; expected %v", actual, expected)
		}
		time.Sleep(dialTimeout + minRedialDelay)
		if duration := f.measureRead(wire.PartSize); duration != 0 {
			t.Errorf("a read waited %v for the second dial; expected no wait", duration)
		}
		f.expectCounts(2, 4)
	})
}

func TestSmallCallsDialOnlyAtASufficientRate(t *testing.T) {
	runWithDataFixture(t, func(_ *testing.T, f *dataFixture) {
		for range 2 {
			time.Sleep(wire.DataLinkIdleTimeout + maxSweepInterval)
			for range smallCallsPerDial - 1 {
				f.measureRead(maxSmallCallBytes)
			}
		}
		f.expectCounts(0, 2*(smallCallsPerDial-1))
		f.beforeDial = func(context.Context) error { time.Sleep(time.Millisecond); return nil }
		f.measureRead(maxSmallCallBytes)
		time.Sleep(time.Second)
		f.measureRead(maxSmallCallBytes)
		f.expectCounts(1, 2*smallCallsPerDial-1)
	})
}

func TestOldPeerIsAskedOnce(t *testing.T) {
	runWithDataFixture(t, func(_ *testing.T, f *dataFixture) {
		f.beforeDial = func(ctx context.Context) error {
			_, err := wire.DialGateway.Call(ctx, link.NewMux(), nil)
			return err
		}
		for range 3 {
			f.measureRead(wire.PartSize)
			time.Sleep(maxRedialDelay)
		}
		f.expectCounts(1, 3)
	})
}

func TestSilentlyDroppedDataLinkIsReplaced(t *testing.T) {
	runWithDataFixture(t, func(t *testing.T, f *dataFixture) {
		f.measureRead(wire.PartSize)
		f.dataProxy.ListConnections()[0].ToClient.Pause()
		if duration, expected := f.measureRead(wire.PartSize), 350*time.Millisecond; duration != expected {
			t.Errorf("the read took %v; expected %v", duration, expected)
		}
		f.expectCounts(1, 1)
		f.measureRead(wire.PartSize)
		f.expectCounts(2, 1)
	})
}

func TestDataLinkOutlivesHomeGateways(t *testing.T) {
	runWithDataFixture(t, func(_ *testing.T, f *dataFixture) {
		f.measureRead(wire.PartSize)
		for _, home := range f.rankGateways(f.peer)[:2] {
			home.stop()
		}
		time.Sleep(2 * maxSweepInterval)
		f.measureRead(wire.PartSize)
		f.expectCounts(1, 0)
	})
}

func TestObsoleteDataLinkIsClosed(t *testing.T) {
	t.Parallel()
	for name, applyChange := range map[string]func(*dataFixture){
		"idle": func(*dataFixture) { time.Sleep(wire.DataLinkIdleTimeout + maxSweepInterval) },
		"revocation": func(f *dataFixture) {
			directory := proto.CloneOf(f.directory)
			directory.RevokedInvitationIds = []uint64{f.peer.invitationID}
			f.reader.SetDirectory(directory)
		},
		"departure": func(f *dataFixture) {
			for _, conn := range f.homeConns {
				_ = conn.Close()
			}
		},
		"restart": func(f *dataFixture) {
			_ = f.homeConns[0].Close()
			f.homeProxies[1].Pause() // The other gateway still lists the previous boot.
			f.peer.hello.BootId++
			f.peer.connect(f.homeProxies[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDataFixture(t, func(t *testing.T, f *dataFixture) {
				time.Sleep(time.Minute) // Lets the gateways settle.
				f.measureRead(wire.PartSize)
				applyChange(f)
				time.Sleep(time.Second)
				if f.dataConn.Load().Err() == nil || f.reader.IsLocal(f.peer.id) {
					t.Error("the data link is open")
				}
			})
		})
	}
}

func TestUnrequestedDataLinkIsRefused(t *testing.T) {
	runWithDataFixture(t, func(t *testing.T, f *dataFixture) {
		expectCode(t, f.openDataLink(f.ctx, 1), link.CodeDenied)
		waitForClose(t, f.dataConn.Load())
	})
}

func TestFullTableRelaysUntilLinkIsIdle(t *testing.T) {
	runWithDataFixture(t, func(t *testing.T, first *dataFixture) {
		first.reader.dataLinks.mutex.Lock()
		first.reader.dataLinks.limit, first.reader.dataLinks.descriptorLimit = 1, 3
		first.reader.dataLinks.mutex.Unlock()
		p := first.newPeer("bob")
		for index := 0; first.rankGateways(p)[2] != first.reader; index++ {
			p = first.newPeer(fmt.Sprint("bob-", index))
		}
		second := newDataFixture(first.testCluster, p)
		first.measureRead(wire.PartSize)
		second.measureRead(wire.PartSize)
		second.expectCounts(0, 1)
		time.Sleep(minEvictionIdleTime + maxSweepInterval)
		second.measureRead(wire.PartSize)
		second.expectCounts(1, 1)
		waitForClose(t, first.dataConn.Load())
	})
}

func TestLargeChangesOfMeasuredUplinkArePublished(t *testing.T) {
	runWithDataFixture(t, func(t *testing.T, f *dataFixture) {
		for _, step := range []struct{ measured, expected int64 }{{1000, 1000}, {1250, 1000}, {750, 1000}, {749, 749}, {-5, 0}} {
			f.peer.health.Store(&wire.PeerHealth{Serving: true, Accepting: true, MeasuredUplinkBytesPerSecond: step.measured})
			time.Sleep(6 * time.Second)
			if state, details := f.view.GetPeer(f.peer.id); state != presence.Online || details.Health.MeasuredUplinkBytesPerSecond != step.expected {
				t.Errorf("after a measurement of %d, presence is %v; expected %d", step.measured, details, step.expected)
			}
		}
	})
}
