package presence

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func makeAddresses(count int) []string {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = fmt.Sprintf("gateway-%02d:7000", index)
	}
	return addresses
}

// newUnwatchedView returns a view that changes only through applyUpdate.
func newUnwatchedView(addresses []string, onChange func(uint64)) (*View, []*gateway) {
	view := newView(nil, onChange)
	var gateways []*gateway
	for _, address := range addresses {
		gateways = append(gateways, &gateway{address: address, id: owner.ComputeGatewayID(address), peerIDs: map[uint64]struct{}{}})
	}
	view.gateways.Store(&gateways)
	return view, gateways
}

func TestRankGatewaysIsBalancedAndStable(t *testing.T) {
	const peerCount = 16_000
	addresses := makeAddresses(16)
	reversed := slices.Clone(addresses[1:])
	slices.Reverse(reversed)
	counts := make(map[string]int)
	for peerID := range uint64(peerCount) {
		ranked := wire.RankGateways(peerID, addresses)
		counts[ranked[0]]++
		expected := slices.DeleteFunc(ranked, func(address string) bool { return address == addresses[0] })
		if actual := wire.RankGateways(peerID, reversed); !slices.Equal(actual, expected) {
			t.Fatalf("after a removal, peer %d ranks %v; expected %v", peerID, actual, expected)
		}
	}
	for _, address := range addresses {
		if count := counts[address]; count < 850 || count > 1150 {
			t.Errorf("%s ranks first for %d peers; expected about 1000", address, count)
		}
	}
}

func TestViewMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { rapid.SyncTest(t, compareViewWithModel) })
}

func compareViewWithModel(t *rapid.T) {
	const peerCount = 6
	type reportedDeparture struct {
		address string
		time    time.Time
	}
	departures := map[uint64]reportedDeparture{}
	addresses := makeAddresses(rapid.IntRange(1, 4).Draw(t, "gatewayCount"))
	notified := make(map[uint64]bool)
	view, gateways := newUnwatchedView(addresses, func(peerID uint64) { notified[peerID] = true })
	observations, linked := make(map[string]observation), make(map[string]map[uint64]bool)
	getExpectedState := func(peerID uint64) State {
		hasSettledLinks := false
		for address, peers := range linked {
			for otherID, isOnline := range peers {
				if isOnline && otherID == peerID {
					return Online
				}
				hasSettledLinks = hasSettledLinks || isOnline && observations[address] == observationSettled
			}
		}
		var homes []observation
		for _, address := range wire.RankGateways(peerID, addresses)[:min(2, len(addresses))] {
			homes = append(homes, observations[address])
		}
		_, hasDeparted := departures[peerID]
		if hasSettledLinks && (hasDeparted || slices.Contains(homes, observationSettled)) && !slices.Contains(homes, observationPending) {
			return Offline
		}
		return Unknown
	}
	var states [peerCount + 1]State
	for range rapid.IntRange(1, 30).Draw(t, "stepCount") {
		g := gateways[rapid.IntRange(0, len(gateways)-1).Draw(t, "gateway")]
		next := observation(rapid.IntRange(int(observationLost), int(observationSettled)).Draw(t, "observation"))
		response, previousLinks := &wire.WatchPresenceResponse{}, maps.Clone(linked[g.address])
		time.Sleep(time.Duration(rapid.IntRange(0, 2).Draw(t, "delay")) * departureConfirmationTime / 2)
		if response.Snapshot = next == observationLost || linked[g.address] == nil || rapid.Bool().Draw(t, "snapshot"); response.Snapshot {
			linked[g.address] = make(map[uint64]bool)
		}
		if next != observationLost {
			for _, peerID := range rapid.SliceOfN(rapid.Uint64Range(1, peerCount), 0, 4).Draw(t, "peers") {
				isOnline := rapid.Bool().Draw(t, "online")
				linked[g.address][peerID] = isOnline
				response.Peers = append(response.Peers, &wire.PeerPresence{PeerId: peerID, Online: isOnline})
			}
		}
		maps.DeleteFunc(departures, func(peerID uint64, departure reportedDeparture) bool {
			isUnconfirmed := departure.address == g.address && time.Since(departure.time) < departureConfirmationTime
			return linked[g.address][peerID] || isUnconfirmed && next != observationSettled
		})
		for peerID, wasOnline := range previousLinks {
			if wasOnline && !response.Snapshot && next == observationSettled && getExpectedState(peerID) != Online {
				departures[peerID] = reportedDeparture{g.address, time.Now()}
			}
		}
		observations[g.address] = next
		version := view.GetObservationVersion()
		clear(notified)
		view.applyUpdate(g, next, response)

		var expectedOnline []uint64
		for peerID := uint64(1); peerID <= peerCount; peerID++ {
			state, presence := view.GetPeer(peerID)
			if expected := getExpectedState(peerID); state != expected || (presence != nil) != (state == Online) {
				t.Fatalf("peer %d is %v with presence %v; expected %v", peerID, state, presence, expected)
			}
			if state != states[peerID] && !notified[peerID] && view.GetObservationVersion() == version {
				t.Fatalf("peer %d became %v without a notification or a new version", peerID, state)
			}
			if states[peerID] = state; state == Online {
				expectedOnline = append(expectedOnline, peerID)
			}
		}
		if actual := view.ListOnlinePeers(); !slices.Equal(actual, expectedOnline) {
			t.Fatalf("online peers are %v; expected %v", actual, expectedOnline)
		}
	}
}

func TestDepartureOutlastsLossOfHomeGateways(t *testing.T) {
	const peerID, otherPeerID = 1, 2
	for name, test := range map[string]struct {
		// The peer leaves its gateway of this rank, delay before its homes are lost.
		rank     int
		delay    time.Duration
		expected State
	}{
		"reported by a third gateway":    {2, 0, Offline},
		"reported long before the loss":  {0, time.Minute, Offline},
		"reported by a stopping gateway": {0, 0, Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				addresses := makeAddresses(3)
				view, gateways := newUnwatchedView(addresses, nil)
				var ranked []*gateway
				for _, address := range wire.RankGateways(peerID, addresses) {
					ranked = append(ranked, gateways[slices.Index(addresses, address)])
					view.applyUpdate(ranked[len(ranked)-1], observationSettled, &wire.WatchPresenceResponse{Snapshot: true, Peers: []*wire.PeerPresence{{PeerId: otherPeerID, Online: true}}})
				}
				for _, isOnline := range []bool{true, false} {
					view.applyUpdate(ranked[test.rank], observationSettled, &wire.WatchPresenceResponse{Peers: []*wire.PeerPresence{{PeerId: peerID, Online: isOnline}}})
				}
				time.Sleep(test.delay)
				for _, home := range ranked[:2] {
					view.applyUpdate(home, observationLost, &wire.WatchPresenceResponse{Snapshot: true})
				}
				if state, _ := view.GetPeer(peerID); state != test.expected {
					t.Errorf("the peer is %v; expected %v", state, test.expected)
				}
			})
		})
	}
}

func TestConcurrentReaderNeverSeesOfflineDuringGatewayLoss(t *testing.T) {
	view, gateways := newUnwatchedView(makeAddresses(1), nil)
	snapshot := &wire.WatchPresenceResponse{Snapshot: true}
	for peerID := range uint64(50) {
		snapshot.Peers = append(snapshot.Peers, &wire.PeerPresence{PeerId: peerID, Online: true})
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 2000 {
			view.applyUpdate(gateways[0], observationSettled, snapshot)
			view.applyUpdate(gateways[0], observationLost, &wire.WatchPresenceResponse{Snapshot: true})
		}
	}()
	for peerID := uint64(0); ; peerID = (peerID + 1) % 50 {
		select {
		case <-done:
			return
		default:
		}
		if state, _ := view.GetPeer(peerID); state == Offline {
			<-done
			t.Fatalf("peer %d was offline", peerID)
		}
	}
}

func TestNewestConnectionSuppliesPresence(t *testing.T) {
	view, gateways := newUnwatchedView(makeAddresses(2), nil)
	for _, step := range []struct{ gatewayIndex, connectionID, expectedID uint64 }{{0, 1, 1}, {1, 2, 2}, {0, 1, 2}, {0, 3, 3}} {
		peers := []*wire.PeerPresence{{PeerId: 7, Online: true, ConnectionId: step.connectionID}}
		view.applyUpdate(gateways[step.gatewayIndex], observationSettled, &wire.WatchPresenceResponse{Peers: peers})
		if _, presence := view.GetPeer(7); presence.ConnectionId != step.expectedID {
			t.Fatalf("after %+v the connection ID is %d", step, presence.ConnectionId)
		}
	}
}

func BenchmarkGetPeer(b *testing.B) {
	const peerCount = 100_000
	view, gateways := newUnwatchedView(makeAddresses(16), nil)
	for peerID := range uint64(peerCount) {
		for _, home := range selectHomeGateways(peerID, gateways) {
			peers := []*wire.PeerPresence{{PeerId: peerID, Online: true}}
			view.applyUpdate(home, observationSettled, &wire.WatchPresenceResponse{Peers: peers})
		}
	}
	for name, firstID := range map[string]uint64{"online": 0, "offline": peerCount} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				for index := uint64(0); pb.Next(); index += 7919 {
					view.GetPeer(firstID + index%peerCount)
				}
			})
		})
	}
}
