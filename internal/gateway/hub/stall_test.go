package hub

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// routeFixture is a peer with links to the first two of three gateways. No heartbeat is due during a test.
type routeFixture struct {
	*testCluster
	peer *mockPeer
	// ranked is the gateways in the peer's order. Callers without a link of their own prefer ranked[0].
	ranked []*testGateway
	// links is the peer's connections to ranked[0] and ranked[1].
	links [2]*livenesstest.Connection
	// readCounts is the number of reads that the peer has received on each link.
	readCounts [2]atomic.Int64
	// onRead runs before the peer answers a read with content.
	onRead  func(linkIndex int)
	content []byte
}

// routeCallers are the callers whose first route to the peer is its link 0.
var routeCallers = map[string]func(*routeFixture) link.Caller{
	"direct":      func(f *routeFixture) link.Caller { return f.ranked[0].Route(f.peer.id) },
	"relayed":     func(f *routeFixture) link.Caller { return f.ranked[2].Route(f.peer.id) },
	"coordinator": func(f *routeFixture) link.Caller { return f.view.Route(f.peer.id) },
}

func newRouteFixture(t testing.TB, network livenesstest.Network) *routeFixture {
	f := &routeFixture{testCluster: startClusterOn(t, network, 3, 10*longHeartbeat), onRead: func(int) {}, content: []byte("content")}
	f.peer = f.newPeer("alice")
	f.ranked = f.rankGateways(f.peer)
	return f
}

// runWithEachCaller uses a fake clock, because a route that a loaded machine delays is rightly treated as stalled.
func runWithEachCaller(t *testing.T, test func(*testing.T, *routeFixture, link.Caller)) {
	t.Parallel()
	for name, getCaller := range routeCallers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newRouteFixture(t, new(livenesstest.PipeNetwork))
				test(t, f, getCaller(f))
			})
		})
	}
}

// connectLinks returns once every view lists the links.
func (f *routeFixture) connectLinks(linkIndexes ...int) {
	for _, index := range linkIndexes {
		f.peer.handler = link.CallerFunc(func(_ context.Context, request link.Request) (link.Response, error) {
			if request.Method == wire.Read.ID {
				f.readCounts[index].Add(1)
				f.onRead(index)
			}
			return link.Response{Payload: f.content}, nil
		})
		proxy := f.newPeerProxy(f.ranked[index])
		f.peer.connect(proxy)
		f.links[index] = proxy.ListConnections()[0]
		connectionID := f.ranked[index].getLocalPresence(f.peer.id).ConnectionId
		waitUntil(f.t, "the views list the link", func() bool {
			_, atCoordinator := f.view.GetPeer(f.peer.id)
			_, atGateway := f.ranked[2].GetPeer(f.peer.id)
			return atCoordinator.GetConnectionId() == connectionID && atGateway.GetConnectionId() == connectionID
		})
	}
}

func (f *routeFixture) expectRead(caller link.Caller, requestPayload []byte) {
	f.t.Helper()
	_, payload, err := wire.Read.CallWithPayload(f.ctx, caller, &wire.ReadRequest{}, requestPayload)
	if err != nil || !bytes.Equal(payload, f.content) {
		f.t.Fatalf("Read returned %d bytes and %v; expected the %d bytes of the content", len(payload), err, len(f.content))
	}
}

func (f *routeFixture) expectReadCounts(expected [2]int64) {
	f.t.Helper()
	if actual := [2]int64{f.readCounts[0].Load(), f.readCounts[1].Load()}; actual != expected {
		f.t.Fatalf("the peer's links received %v reads; expected %v", actual, expected)
	}
}

func TestRouteLeavesStalledLink(t *testing.T) {
	t.Parallel()
	for name, stallLink := range map[string]func(*routeFixture){
		"to_peer":   func(f *routeFixture) { f.links[0].ToClient.Pause() },
		"from_peer": func(f *routeFixture) { f.links[0].ToBackend.Pause() },
		"during_response": func(f *routeFixture) {
			f.links[0].ToBackend.SetRate(1 << 20)
			time.AfterFunc(300*time.Millisecond, f.links[0].ToBackend.Pause)
		},
		"unlisted": func(f *routeFixture) {
			f.links[0].ToClient.Pause()
			for _, g := range f.ranked {
				g.log.append(&wire.PeerPresence{PeerId: f.peer.id})
			}
			waitUntil(f.t, "no view lists the peer", func() bool {
				return len(f.view.ListOnlinePeers())+len(f.ranked[2].ListOnlinePeers()) == 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachCaller(t, func(t *testing.T, f *routeFixture, caller link.Caller) {
				f.content = bytes.Repeat([]byte("content"), 150_000)
				f.connectLinks(0, 1)
				stallLink(f)
				for index := range 2 {
					start := time.Now()
					f.expectRead(caller, nil)
					t.Logf("read %d took %v", index, time.Since(start))
				}

				f.links[0].ToBackend.SetRate(0)
				f.links[0].ToBackend.Resume()
				f.links[0].ToClient.Resume()
				f.links[1].ToClient.Pause()
				f.expectRead(caller, nil)
			})
		})
	}
}

func TestRouteAvoidsStalledLinkUntilItRecovers(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, f *routeFixture, caller link.Caller) {
		f.connectLinks(0, 1)
		f.links[0].ToBackend.Pause()
		for range 5 {
			f.expectRead(caller, nil)
		}
		f.expectReadCounts([2]int64{1, 5})
		f.links[0].ToBackend.Resume()
		waitUntil(t, "a read uses link 0", func() bool {
			f.expectRead(caller, nil)
			return f.readCounts[0].Load() > 1
		})
	})
}

func TestRouteMovesToLinkThatOpensDuringCall(t *testing.T) {
	runWithEachCaller(t, func(t *testing.T, f *routeFixture, caller link.Caller) {
		f.connectLinks(0)
		f.links[0].ToClient.Pause()
		result := make(chan error, 1)
		go func() {
			_, err := wire.Read.Call(f.ctx, caller, &wire.ReadRequest{})
			result <- err
		}()
		time.Sleep(time.Second)
		f.connectLinks(1)
		expectCode(t, <-result, link.CodeOK)
	})
}

func TestRouteReturnsToFirstLinkWhenSecondStalls(t *testing.T) {
	runWithEachCaller(t, func(_ *testing.T, f *routeFixture, caller link.Caller) {
		swapStalledLink := sync.OnceFunc(func() {
			f.links[1].ToBackend.Pause()
			f.links[0].ToBackend.Resume()
		})
		f.onRead = func(linkIndex int) {
			if linkIndex == 1 {
				swapStalledLink()
			}
		}
		f.connectLinks(0, 1)
		f.links[0].ToBackend.Pause()
		f.expectRead(caller, nil)
		f.expectReadCounts([2]int64{2, 1})
	})
}

func TestRouteDoesNotRepeatCallToSlowPeer(t *testing.T) {
	t.Parallel()
	const delay, byteCount = 1500 * time.Millisecond, 384 << 10
	for name, delayPeer := range map[string]func(*routeFixture){
		"slow_handler":  func(f *routeFixture) { f.onRead = func(int) { time.Sleep(delay) } },
		"slow_uplink":   func(f *routeFixture) { f.links[0].ToBackend.SetRate(256 << 10) },
		"slow_downlink": func(f *routeFixture) { f.links[0].ToClient.SetRate(256 << 10) },
		"paused": func(f *routeFixture) {
			for _, connection := range f.links {
				connection.ToClient.Pause()
				time.AfterFunc(delay, connection.ToClient.Resume)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachCaller(t, func(_ *testing.T, f *routeFixture, caller link.Caller) {
				f.content = make([]byte, byteCount)
				f.connectLinks(0, 1)
				delayPeer(f)
				f.expectRead(caller, f.content)
				f.expectReadCounts([2]int64{1, 0})
			})
		})
	}
}

func BenchmarkRoute(b *testing.B) {
	for _, name := range []string{"direct", "relayed"} {
		b.Run(name, func(b *testing.B) {
			f := newRouteFixture(b, livenesstest.Loopback{})
			f.connectLinks(0, 1)
			caller := routeCallers[name](f)
			b.ReportAllocs()
			b.SetParallelism(32)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, err := wire.Read.Call(f.ctx, caller, nil); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

// Both links share the modem's queue, so bytes that arrive on one say nothing about the other's round trip.
func TestRouteDoesNotRepeatCallBehindModemQueue(t *testing.T) {
	runWithEachCaller(t, func(_ *testing.T, f *routeFixture, caller link.Caller) {
		f.connectLinks(0, 1)
		f.content = make([]byte, 1<<20)
		f.links[1].ToBackend.SetRate(1 << 20)
		var otherRead sync.WaitGroup
		defer otherRead.Wait()
		otherRead.Go(func() { _, _ = wire.Read.Call(f.ctx, f.ranked[1].getSession(f.peer.id), nil) })
		time.Sleep(10 * time.Millisecond)
		for _, connection := range f.links {
			connection.ToClient.Pause()
			time.AfterFunc(600*time.Millisecond, connection.ToClient.Resume)
		}
		f.expectRead(caller, nil)
		f.expectReadCounts([2]int64{1, 1})
	})
}
