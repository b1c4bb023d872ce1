package presence

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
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

func runPartitionTest(t *testing.T, name string, run func(*partitionTest)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			view, gateways := newUnwatchedView(makeAddresses(2), nil)
			view.heartbeatInterval.Store(int64(time.Second))
			test := &partitionTest{t, view, gateways[0], gateways[1]}
			for _, g := range gateways {
				test.reportPeers(g, true, 1, partitionTestPeerCount)
			}
			run(test)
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

// cutOffPeers separates the far gateway and the peers from 1 to lastID, and waits until the window has closed.
func (t *partitionTest) cutOffPeers(lastID uint64) {
	t.loseGateway(t.far)
	t.reportPeers(t.near, false, 1, lastID)
	time.Sleep(2 * partitionTestWindow)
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
		time.Sleep(time.Hour)
		t.requireState(Unknown, 1, 10)
	})
	runPartitionTest(t, "peers first", func(t *partitionTest) {
		t.reportPeers(t.far, false, 1, 5) // The far gateway is not their home.
		t.reportPeers(t.near, false, 1, 10)
		time.Sleep(time.Second)
		t.loseGateway(t.far)
		time.Sleep(time.Hour)
		t.requireState(Unknown, 1, 10)
	})
	runPartitionTest(t, "unrelated departures", func(t *partitionTest) {
		t.reportPeers(t.far, false, 30, 30)
		t.reportPeers(t.near, false, 30, 30)
		time.Sleep(2 * partitionTestWindow)
		t.cutOffPeers(10)
		t.reportPeers(t.near, false, 11, 29)
		t.requireState(Unknown, 1, 10)
		t.requireState(Offline, 11, 30)
	})
}

func TestPartitionEnds(t *testing.T) {
	for name, endPartition := range map[string]func(*partitionTest){
		"timeout":            func(*partitionTest) { time.Sleep(maxPartitionDuration) },
		"gateway is settled": func(t *partitionTest) { t.reportPeers(t.far, true, 40, 40) },
		"peers return":       func(t *partitionTest) { t.reportPeers(t.near, true, 10, 20) },
	} {
		runPartitionTest(t, name, func(t *partitionTest) {
			t.cutOffPeers(20)
			t.view.applyUpdate(t.far, observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true})
			t.loseGateway(t.far)
			t.requireState(Unknown, 1, 20)
			version := t.view.GetObservationVersion()
			endPartition(t)
			if t.requireState(Offline, 1, 9); t.view.GetObservationVersion() == version {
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

func TestViewThatStartsDuringPartitionKeepsPeersUnknown(t *testing.T) {
	view, gateways := newUnwatchedView(makeAddresses(2), nil)
	test := &partitionTest{t, view, gateways[0], gateways[1]}
	test.loseGateway(test.far)
	test.reportPeers(test.near, true, 31, partitionTestPeerCount)
	var symptom error
	if state, _ := view.GetPeer(1); state == Offline {
		symptom = errors.New("a peer that may be connected to the lost gateway is offline")
	}
	testutil.ExpectFailure(t, "a coordinator that starts during a partition between gateways starts repairs", symptom)
}

func TestGatewayThatSuspectsItsNetworkWithdrawsDepartures(t *testing.T) {
	runPartitionTest(t, "LinksEndOverOneInterval", func(t *partitionTest) {
		const interval = 20 * time.Second
		t.view.heartbeatInterval.Store(int64(interval))
		for _, lastID := range []uint64{10, partitionTestPeerCount} {
			t.reportPeers(t.near, false, 1, lastID)
			t.reportPeers(t.far, false, 1, lastID)
			time.Sleep(interval * 3 / 5)
		}
		for _, g := range []*gateway{t.near, t.far} {
			returned := []*wire.PeerPresence{{PeerId: partitionTestPeerCount, Online: true}}
			t.view.applyUpdate(g, observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true, Peers: returned})
		}
		t.requireState(Unknown, 1, partitionTestPeerCount-1)
	})
}
