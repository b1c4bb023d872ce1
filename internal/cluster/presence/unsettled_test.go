package presence

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestStallingGatewaysHideDepartureForBoundedTime(t *testing.T) {
	const onlineID, cycleSeconds = 1, 60
	for name, test := range map[string]struct {
		gatewayCount, stallingCount int
		// In each cycle, the stalling gateways are lost, then settled, and then unsettled.
		lostSeconds, settledSeconds int
	}{
		"both homes":           {gatewayCount: 3, stallingCount: 2},
		"every gateway":        {gatewayCount: 3, stallingCount: 3},
		"only gateway":         {gatewayCount: 1, stallingCount: 1},
		"lost in between":      {gatewayCount: 3, stallingCount: 2, lostSeconds: 40},
		"settled for a moment": {gatewayCount: 3, stallingCount: 2, settledSeconds: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				view, gateways := newUnwatchedView(makeAddresses(test.gatewayCount), nil)
				view.heartbeatInterval.Store(int64(time.Second))
				absentID := uint64(onlineID + 1)
				for test.stallingCount < test.gatewayCount && hasHome(absentID, gateways, gateways[test.stallingCount]) {
					absentID++
				}
				second := 0
				requireStateAt := func(elapsed time.Duration, expected State) {
					t.Helper()
					for ; second <= int(elapsed/time.Second); second++ {
						for index, g := range gateways {
							next, response := observationUnsettled, &wire.WatchPresenceResponse{Snapshot: true, Peers: []*wire.PeerPresence{{PeerId: onlineID, Online: true}}}
							if phase := second % cycleSeconds; index < test.stallingCount && phase < test.lostSeconds {
								next, response.Peers = observationLost, nil
							} else if index >= test.stallingCount || phase < test.settledSeconds {
								next = observationSettled
							}
							view.applyUpdate(g, next, response)
						}
						time.Sleep(time.Second) // The clock is virtual.
					}
					if state, _ := view.GetPeer(absentID); state != expected {
						t.Fatalf("the absent peer is %v after %v; expected %v", state, elapsed, expected)
					}
				}
				requireStateAt(maxPartitionDuration-10*time.Second, Unknown)
				requireStateAt(maxPartitionDuration+30*time.Second, Offline)
				requireStateAt(maxPartitionDuration+110*time.Second, Offline)
			})
		})
	}
}

func hasHome(peerID uint64, gateways []*gateway, g *gateway) bool {
	homes := selectHomeGateways(peerID, gateways)
	return homes[0] == g || homes[1] == g
}
