package hub

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestChangeLogReproducesOnlineSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, request := newChangeLog(4), &wire.WatchPresenceRequest{}
		expected, watched := make(map[uint64]uint64), make(map[uint64]uint64)
		applyPresence := func(bootIDs map[uint64]uint64, presence *wire.PeerPresence) {
			if delete(bootIDs, presence.PeerId); presence.Online {
				bootIDs[presence.PeerId] = presence.BootId
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				for range rapid.IntRange(1, 5).Draw(t, "count") {
					presence := &wire.PeerPresence{
						PeerId: rapid.Uint64Range(1, 8).Draw(t, "peer"),
						Online: rapid.Bool().Draw(t, "online"),
						BootId: rapid.Uint64().Draw(t, "boot"),
					}
					log.append(presence)
					applyPresence(expected, presence)
				}
			},
			"settle":  func(*rapid.T) { log.markSettled() },
			"restart": func(*rapid.T) { log.startIncarnation() },
			"watch": func(t *rapid.T) {
				response := log.readChanges(request)
				if response.Snapshot {
					clear(watched)
				}
				for _, presence := range response.Peers {
					applyPresence(watched, presence)
				}
				if !maps.Equal(watched, expected) {
					t.Fatalf("the watcher has %v; expected %v", watched, expected)
				}
				request = &wire.WatchPresenceRequest{Incarnation: response.Incarnation, Cursor: response.Cursor}
			},
		})
	})
}

// runWithFakeClock runs test on an in-memory cluster with shortHeartbeat. On the real clock, a scheduling delay closes
// the sessions of mock peers, which do not redial.
func runWithFakeClock(t *testing.T, gatewayCount int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, startClusterOn(t, new(livenesstest.PipeNetwork), gatewayCount, shortHeartbeat))
	})
}

func TestHealthAndReconnectsArePublished(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		g, p := c.gateways[0], c.newPeer("alice")
		g.listOtherPeer()
		p.connect(g.proxy)
		c.waitForState(p, presence.Online)
		_, first := c.view.GetPeer(p.id)
		p.connect(g.proxy)
		waitUntil(t, "the reconnect is visible", func() bool {
			state, current := c.view.GetPeer(p.id)
			if state != presence.Online {
				t.Fatalf("the peer is %v during a reconnect", state)
			}
			return current.ConnectionId != first.ConnectionId
		})
		p.health.Store(&wire.PeerHealth{Serving: true, InventoryVersion: 5})
		waitUntil(t, "the health is visible", func() bool {
			_, current := c.view.GetPeer(p.id)
			return current.GetHealth().GetInventoryVersion() == 5 && !current.Health.Accepting
		})

		p.health.Store(&wire.PeerHealth{})
		c.waitForState(p, presence.Offline)
		p.expectRead(c.view.Route(p.id))
		if g.IsLocal(p.id) || slices.Contains(g.appendLocalPeers(nil), p.id) {
			t.Fatal("a peer that is not serving is listed as local")
		}
		p.health.Store(&wire.PeerHealth{Serving: true})
		c.waitForState(p, presence.Online)

		c.directory.GatewayAddresses = append(c.directory.GatewayAddresses, c.newPeerProxy(g).GetAddress())
		g.SetDirectory(c.directory)
		waitUntil(t, "a ping carries the new gateway list", func() bool { return p.gatewayAddresses.Load() != nil })
	})
}

func TestSmallChangeOfUsedBytesIsNotPublished(t *testing.T) {
	previous := &wire.PeerPresence{Spec: &wire.PeerSpec{QuotaBytes: 64 << 30}, Health: &wire.PeerHealth{UsedBytes: 2 << 30}}
	for usedBytes, expected := range map[int64]bool{2<<30 + 1<<20: false, 3 << 30: true, 0: true} {
		if actual := hasSignificantChange(previous, &wire.PeerHealth{UsedBytes: usedBytes}); actual != expected {
			t.Errorf("hasSignificantChange is %t for used_bytes %d", actual, usedBytes)
		}
	}
}

func TestChangeOfFreeBytesIsPublishedRelativeToThem(t *testing.T) {
	previous := &wire.PeerPresence{Spec: &wire.PeerSpec{QuotaBytes: 64 << 30}, Health: &wire.PeerHealth{FreeBytes: new(int64(80 << 20))}}
	for freeBytes, expected := range map[int64]bool{75 << 20: false, 60 << 20: true, 100 << 20: true, -1: true} {
		if actual := hasSignificantChange(previous, normalizeHealth(&wire.PeerHealth{FreeBytes: &freeBytes})); actual != expected {
			t.Errorf("hasSignificantChange is %t for free_bytes %d", actual, freeBytes)
		}
	}
}

func TestSilentPeerIsOfflineButSendingPeerIsNot(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		g, silent, sending := c.gateways[0], c.newPeer("silent"), c.newPeer("sending")
		wire.Ping.Handle(sending.mux, func(ctx context.Context, _ *wire.PingRequest) (*wire.PeerHealth, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		path := c.newPeerProxy(g)
		silent.connect(path)
		c.waitForState(silent, presence.Online)
		sending.connect(g.proxy)
		path.Pause()
		waitUntil(t, "the silent peer has been offline for three intervals", func() bool {
			sending.expectRead(g.Route(sending.id))
			state, _ := c.view.GetPeer(silent.id)
			seen, err := wire.GetLastSeen.Call(c.ctx, &serverHandler{hub: g.Hub}, &wire.LastSeenRequest{PeerIds: []uint64{silent.id}})
			expectCode(t, err, link.CodeOK)
			return state == presence.Offline && seen.AbsencesMs[silent.id] > 3*shortHeartbeat.Milliseconds()
		})
	})
}

func TestDepartureIsOfflineWhileOneGatewayIsDead(t *testing.T) {
	runWithFakeClock(t, 3, func(t *testing.T, c *testCluster) {
		p := c.newPeer("alice")
		ranked := c.rankGateways(p)
		ranked[2].listOtherPeer()
		p.connect(ranked[0].proxy)
		conn := p.connect(ranked[1].proxy)
		c.waitForState(p, presence.Online)
		ranked[0].stop()
		p.expectRead(c.view.Route(p.id))
		_ = conn.Close()
		c.waitForState(p, presence.Offline)
		ranked[1].stop()
		c.waitForState(p, presence.Unknown)
	})
}

// Each fault removes every peer's link to a gateway through the gateway's own failure.
func TestGatewayFaultIsNoDeparture(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stop", "restart", "suspension", "isolation"} {
		t.Run(fault, func(t *testing.T) {
			runWithFakeClock(t, 3, func(t *testing.T, c *testCluster) {
				c.timeouts.reconnect = time.Hour // Applies to restarted gateways.
				p := c.newPeer("alice")
				ranked := c.rankGateways(p)
				g, path := ranked[0], c.newPeerProxy(ranked[0])
				ranked[2].listOtherPeer()
				ranked[1].stop()
				c.waitForState(p, presence.Offline)
				g.mutex.Lock()
				g.timeouts.reconnect = time.Hour
				g.mutex.Unlock()
				conn := p.connect(path)
				for index := range minIsolatedSessions {
					c.newPeer(fmt.Sprint("peer-", index)).connect(path)
				}
				c.waitForState(p, presence.Online)

				switch fault {
				case "stop":
					g.stop()
				case "restart":
					g.stop()
					c.startGateway(g)
				case "suspension":
					// The gateway resumes two intervals after its last tick, and sees the close before its next tick.
					g.mutex.Lock()
					_ = conn.Close()
					g.observer.lastTickAt = time.Now().Add(-2 * shortHeartbeat)
					g.mutex.Unlock()
				case "isolation":
					path.Pause()
				}
				// The observation outlasts the closing of silent sessions and the shortest settling time.
				const observationTime = (wire.SilenceIntervals + 2) * shortHeartbeat
				unknownCount, unknownSince := 0, time.Time{}
				waitUntil(t, "the peer has been unknown for 200 samples and "+observationTime.String(), func() bool {
					switch state, _ := c.view.GetPeer(p.id); state {
					case presence.Offline:
						t.Fatal("the peer is offline")
					case presence.Unknown:
						if unknownCount++; unknownCount == 1 {
							unknownSince = time.Now()
						}
					case presence.Online:
					}
					return unknownCount >= 200 && time.Since(unknownSince) > observationTime
				})
			})
		})
	}
}

func TestStartingPeerIsPingedBeforeFirstHeartbeat(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 1, 10*longHeartbeat)
		p := c.newPeer("alice")
		p.hello.Health = &wire.PeerHealth{Serving: true}
		p.connect(c.gateways[0].proxy)
		waitUntil(t, "the peer accepts uploads", func() bool {
			_, details := c.view.GetPeer(p.id)
			return details.GetHealth().GetAccepting()
		})
	})
}
