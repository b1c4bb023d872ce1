package hub

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A loaded machine delays the answers to pings. Only a delay beyond the documented silence may end a healthy peer's session.
func TestSessionOutlastsPingDelaysBelowSilenceLimit(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		const silenceLimit = wire.SilenceIntervals * shortHeartbeat
		var delay atomic.Int64
		peer := c.newPeer("delayed")
		wire.Ping.Handle(peer.mux, func(ctx context.Context, _ *wire.PingRequest) (*wire.PeerHealth, error) {
			syncutil.Sleep(ctx, time.Duration(delay.Load()))
			return peer.health.Load(), nil
		})
		conn := peer.connect(c.gateways[0].proxy)
		c.waitForState(peer, presence.Online)
		// A ping follows the last answer by up to one interval.
		for tolerated := time.Duration(0); tolerated < silenceLimit-shortHeartbeat; tolerated += shortHeartbeat / 10 {
			delay.Store(int64(tolerated))
			if time.Sleep(4 * silenceLimit); conn.Err() != nil {
				t.Fatalf("the session ended at a delay of %v: %v", tolerated, conn.Err())
			}
		}
		delay.Store(int64(silenceLimit + shortHeartbeat/2))
		if time.Sleep(3 * silenceLimit); conn.Err() == nil {
			t.Errorf("the session outlasted a delay of %v", time.Duration(delay.Load()))
		}
	})
}
