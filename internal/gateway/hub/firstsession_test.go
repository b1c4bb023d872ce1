package hub

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
)

// After a power cut, the servers can run for a while before their network is back.
func TestFirstPeerOfLongRunningGatewayMakesNoOtherOffline(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		first, late := c.newPeer("first"), c.newPeer("late")
		time.Sleep(10 * time.Second)
		first.connect(c.gateways[0].proxy)
		c.waitForState(first, presence.Online)
		time.Sleep(shortHeartbeat)
		if state, _ := c.view.GetPeer(late.id); state != presence.Unknown {
			t.Errorf("a peer that is still in its backoff is %v; expected unknown", state)
		}
		c.waitForState(late, presence.Offline)
	})
}
