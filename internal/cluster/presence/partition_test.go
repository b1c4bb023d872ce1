package presence

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	partitionTestPeerCount = 40
	partitionTestWindow    = partitionWindowIntervals * time.Second
)

// partitionTest is a view of a near and a far gateway, which both list the peers from 1 to partitionTestPeerCount.
type partitionTest struct {
	*testing.T
	view      *View
	near, far *gateway
}

func newPartitionTest(t *testing.T) *partitionTest {
	view, gateways := newUnwatchedView(makeAddresses(2), nil)
	view.heartbeatInterval.Store(int64(time.Second))
	test := &partitionTest{t, view, gateways[0], gateways[1]}
	for _, g := range gateways {
		test.reportPeers(g, true, 1, partitionTestPeerCount)
	}
	return test
}

func runPartitionTest(t *testing.T, name string, run func(*partitionTest)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			run(newPartitionTest(t))
		})
	})
}

func (t *partitionTest) reportPeers(g *gateway, isOnline bool, firstID, lastID uint64) {
	for peerID := firstID; peerID <= lastID; peerID++ {
		t.view.applyUpdate(g, observationSettled, &wire.WatchPresenceResponse{Peers: []*wire.PeerPresence{{PeerId: peerID, Online: isOnline}}})
	}
}

func (t *partitionTest) loseGateway(g *gateway) {
	t.view.applyUpdate(g, observationLost, &wire.WatchPresenceResponse{Snapshot: true})
}

// passTime delivers the near gateway's empty response in each heartbeat interval.
func (t *partitionTest) passTime(duration time.Duration) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		t.view.applyUpdate(t.near, observationSettled, &wire.WatchPresenceResponse{})
	}
}

// cutOffPeers separates the far gateway and the peers from 1 to lastID, and waits until the window has closed.
func (t *partitionTest) cutOffPeers(lastID uint64) {
	t.loseGateway(t.far)
	t.reportPeers(t.near, false, 1, lastID)
	t.passTime(2 * partitionTestWindow)
}

func (t *partitionTest) requireState(expected State, firstID, lastID uint64) {
	t.Helper()
	for peerID := firstID; peerID <= lastID; peerID++ {
		if state, _ := t.view.GetPeer(peerID); state != expected {
			t.Fatalf("peer %d is %v; expected %v", peerID, state, expected)
		}
	}
}

func TestPeersThatVanishWithGatewayAreUnknown(t *testing.T) {
	runPartitionTest(t, "gateway first", func(t *partitionTest) {
		t.loseGateway(t.far)
		for peerID := uint64(1); peerID <= 10; peerID++ {
			t.reportPeers(t.near, false, peerID, peerID)
			t.requireState(Unknown, 1, peerID)
		}
		t.passTime(maxPartitionDuration / 2)
		t.requireState(Unknown, 1, 10)
	})
	runPartitionTest(t, "peers first", func(t *partitionTest) {
		t.reportPeers(t.far, false, 1, 5) // The far gateway is not their home.
		t.reportPeers(t.near, false, 1, 10)
		time.Sleep(time.Second)
		t.loseGateway(t.far)
		t.passTime(maxPartitionDuration / 2)
		t.requireState(Unknown, 1, 10)
	})
	runPartitionTest(t, "brief reconnection", func(t *partitionTest) {
		t.cutOffPeers(20)
		t.reportPeers(t.near, true, 1, 18)
		t.passTime(2 * time.Second)
		t.reportPeers(t.near, false, 1, 18)
		t.passTime(2 * partitionTestWindow)
		t.requireState(Unknown, 1, 20)
	})
	runPartitionTest(t, "reconnection at the end of the window", func(t *partitionTest) {
		t.loseGateway(t.far)
		t.reportPeers(t.near, false, 1, 20)
		t.reportPeers(t.near, true, 1, 20)
		t.passTime(partitionTestWindow + time.Second)
		t.reportPeers(t.near, false, 1, 20)
		t.requireState(Unknown, 1, 20)
	})
	runPartitionTest(t, "soon after an earlier loss", func(t *partitionTest) {
		t.loseGateway(t.far)
		t.view.applyUpdate(t.far, observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true})
		t.passTime(partitionTestWindow - time.Second)
		t.loseGateway(t.far)
		t.passTime(wire.SilenceIntervals * time.Second)
		t.cutOffPeers(20)
		t.requireState(Unknown, 1, 20)
	})
	runPartitionTest(t, "unrelated departures", func(t *partitionTest) {
		t.reportPeers(t.far, false, 30, 30)
		t.reportPeers(t.near, false, 30, 30)
		t.passTime(2 * partitionTestWindow)
		t.cutOffPeers(10)
		t.reportPeers(t.near, false, 11, 29)
		t.requireState(Unknown, 1, 10)
		t.requireState(Offline, 11, 30)
	})
}

func TestPartitionEnds(t *testing.T) {
	for name, endPartition := range map[string]func(*partitionTest){
		"timeout":               func(t *partitionTest) { t.passTime(maxPartitionDuration - 2*partitionTestWindow) },
		"gateway is settled":    func(t *partitionTest) { t.reportPeers(t.far, true, 40, 40) },
		"connection is refused": func(t *partitionTest) { t.view.noteFailure(t.far, true) },
		"no peer is online": func(t *partitionTest) {
			t.loseGateway(t.near)
			t.reportPeers(t.near, true, 21, partitionTestPeerCount)
		},
	} {
		runPartitionTest(t, name, func(t *partitionTest) {
			t.cutOffPeers(20)
			t.view.applyUpdate(t.far, observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true})
			t.loseGateway(t.far)
			t.requireState(Unknown, 1, 20)
			version := t.view.GetObservationVersion()
			endPartition(t)
			if t.requireState(Offline, 1, 20); t.view.GetObservationVersion() == version {
				t.Error("the peers became offline without a new observation version")
			}
		})
	}
	runPartitionTest(t, "too few peers", func(t *partitionTest) {
		t.cutOffPeers(partitionTestPeerCount/partitionShareDivisor - 1)
		t.requireState(Offline, 1, 9)
	})
	runPartitionTest(t, "gateway is removed", func(t *partitionTest) {
		t.cutOffPeers(20)
		t.view.gateways.Store(&[]*gateway{t.near})
		t.requireState(Offline, 1, 20)
	})
}

func TestGatewaySilenceLastsUntilGatewayIsSettledOrStopped(t *testing.T) {
	for name, endSilence := range map[string]func(*partitionTest){
		"return": func(t *partitionTest) { t.reportPeers(t.far, true, 1, 20) },
		"stop record": func(t *partitionTest) {
			t.view.SetCoordinator("coordinator", &wire.Directory{GatewayIncarnations: map[string]*wire.GatewayIncarnation{t.far.address: {IsStopped: true}}})
		},
	} {
		runPartitionTest(t, name, func(t *partitionTest) {
			t.cutOffPeers(20)
			t.passTime(time.Hour)
			t.view.applyUpdate(t.far, observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true})
			if actual, expected := t.view.GetGatewaySilence(), time.Hour+2*partitionTestWindow; actual != expected {
				t.Errorf("the silence is %v; expected %v", actual, expected)
			}
			if endSilence(t); t.view.GetGatewaySilence() != 0 {
				t.Errorf("the silence is %v afterwards; expected 0", t.view.GetGatewaySilence())
			}
		})
	}
}

func TestSilenceOfGatewayThatWasNeverReachedHasNoBound(t *testing.T) {
	view, gateways := newUnwatchedView(makeAddresses(2), nil)
	test := &partitionTest{t, view, gateways[0], gateways[1]}
	test.reportPeers(test.near, true, 1, 1)
	if test.loseGateway(test.far); view.GetGatewaySilence() != math.MaxInt64 {
		t.Errorf("the silence is %v; expected the maximum", view.GetGatewaySilence())
	}
}

func TestLongOutageOfCoordinatorMakesNoPeerOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerID, otherPeerID = 1, 2
		addresses := makeAddresses(3)
		view, gateways := newUnwatchedView(addresses, nil)
		test := &partitionTest{T: t, view: view}
		for range 2 * maxPartitionDuration / time.Second {
			for _, g := range gateways {
				test.loseGateway(g)
			}
			time.Sleep(time.Second)
		}
		test.reportPeers(gateways[slices.Index(addresses, wire.RankGateways(peerID, addresses)[2])], true, otherPeerID, otherPeerID)
		test.requireState(Unknown, peerID, peerID)
	})
}

func TestGatewayWithoutPeersProvesNoAbsence(t *testing.T) {
	runPartitionTest(t, "the other gateway restarts", func(t *partitionTest) {
		t.reportPeers(t.far, false, 1, partitionTestPeerCount)
		t.loseGateway(t.near)
		t.view.applyUpdate(t.near, observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true, Peers: []*wire.PeerPresence{{PeerId: 1, Online: true}}})
		t.requireState(Unknown, 2, partitionTestPeerCount)
		t.passTime(time.Second)
		t.requireState(Offline, 2, partitionTestPeerCount)
	})
}

func TestPeerThatVanishesWithBothHomeGatewaysBecomesOffline(t *testing.T) {
	t.Run("silent", func(t *testing.T) { checkLossOfHomeGateways(t, false, maxPartitionDuration) })
	t.Run("stopped", func(t *testing.T) { checkLossOfHomeGateways(t, true, failoverTime) })
}

func checkLossOfHomeGateways(t *testing.T, isRefused bool, expectedDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const peerID, otherPeerID = 1, 2
		addresses := makeAddresses(3)
		view, gateways := newUnwatchedView(addresses, nil)
		test := &partitionTest{T: t, view: view, near: gateways[slices.Index(addresses, wire.RankGateways(peerID, addresses)[2])]}
		test.reportPeers(test.near, true, otherPeerID, otherPeerID)
		homes := selectHomeGateways(peerID, gateways)
		for _, home := range homes {
			test.reportPeers(home, true, peerID, peerID)
		}
		for _, home := range homes {
			test.loseGateway(home)
			view.noteFailure(home, isRefused)
		}
		test.passTime(expectedDelay - time.Second)
		test.requireState(Unknown, peerID, peerID)
		version := view.GetObservationVersion()
		test.passTime(time.Second)
		if test.requireState(Offline, peerID, peerID); view.GetObservationVersion() == version {
			t.Error("the peer became offline without a new observation version")
		}
		view.applyUpdate(homes[0], observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true})
		test.requireState(Unknown, peerID, peerID)
	})
}

func TestWatcherEndsPartitionOfGatewayThatRefusesConnections(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows reports a refused connection with another error")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()
	pool := link.NewPool(&tls.Config{})
	defer pool.Close()
	view := NewView(pool, nil)
	defer view.Close()
	g := view.startWatcher(listener.Addr().String())
	defer g.stopWatcher()
	g.partition.Store(&partition{})
	for deadline := time.Now().Add(time.Minute); g.partition.Load() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the partition outlasted a minute of refused connections")
		}
	}
}

// The leaders repair the files of offline peers, but not those of unknown ones.
func TestPartitionOfAnHourMakesNoPeerOffline(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		test := newPartitionTest(t)
		test.cutOffPeers(20)
		test.requireState(Unknown, 1, 20)
		test.passTime(time.Hour)
		if state, _ := test.view.GetPeer(1); state == Offline {
			symptom = errors.New("a peer behind the partition is offline")
		}
	})
	testutil.ExpectFailure(t, "a partition of over 10 minutes starts repairs", symptom)
}
