package presence

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestGatewayThatSuspectsItsNetworkWithdrawsDepartures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, peerCount = 20 * time.Second, 40
		view, gateways := newUnwatchedView(makeAddresses(2), nil)
		view.heartbeatInterval.Store(int64(interval))
		reportPeers := func(next observation, isOnline bool, firstID, lastID uint64) {
			response := &wire.WatchPresenceResponse{Snapshot: next == observationUnsettled}
			for peerID := firstID; peerID <= lastID; peerID++ {
				response.Peers = append(response.Peers, &wire.PeerPresence{PeerId: peerID, Online: isOnline})
			}
			for _, g := range gateways {
				view.applyUpdate(g, next, response)
			}
		}
		reportPeers(observationSettled, true, 1, peerCount)
		// The links end over more than one interval, and then one peer returns.
		for _, lastID := range []uint64{10, peerCount} {
			reportPeers(observationSettled, false, 1, lastID)
			time.Sleep(interval * 3 / 5)
		}
		reportPeers(observationUnsettled, true, peerCount, peerCount)
		for peerID := uint64(1); peerID < peerCount; peerID++ {
			if state, _ := view.GetPeer(peerID); state != Unknown {
				t.Fatalf("peer %d is %v; expected it to be unknown", peerID, state)
			}
		}
	})
}
