package hub

import (
	"context"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCallWithoutRouteIsUnsent(t *testing.T) {
	runWithFakeClock(t, 3, func(t *testing.T, c *testCluster) {
		p := c.newPeer("alice")
		ranked := c.rankGateways(p)
		for index, g := range ranked {
			_, err := wire.Read.Call(c.ctx, g.RouteData(p.id), &wire.ReadRequest{})
			if expectCode(t, err, link.CodeUnavailable); !presence.IsUnsent(err) {
				t.Errorf("gateway %d returned %v; expected an unsent call", index, err)
			}
		}
		ranked[0].stop()
		waitUntil(t, "a call is unsent although a home gateway is down", func() bool {
			_, err := wire.Read.Call(c.ctx, ranked[2].RouteData(p.id), &wire.ReadRequest{})
			return presence.IsUnsent(err)
		})
	})
}

func TestCallThatReachedPeerIsNotUnsent(t *testing.T) {
	for name, callerRank := range map[string]int{"direct": 0, "relayed": 2} {
		t.Run(name, func(t *testing.T) {
			runWithFakeClock(t, 3, func(t *testing.T, c *testCluster) {
				p := c.newPeer("alice")
				ranked := c.rankGateways(p)
				p.handler = link.CallerFunc(func(ctx context.Context, _ link.Request) (link.Response, error) {
					return link.Response{}, link.GetConn(ctx).Close()
				})
				p.connect(ranked[0].proxy)
				c.waitForState(p, presence.Online)
				// The call's last attempt is through a gateway without a link.
				_, err := wire.Read.Call(c.ctx, ranked[callerRank].Route(p.id), &wire.ReadRequest{})
				if expectCode(t, err, link.CodeUnavailable); presence.IsUnsent(err) {
					t.Errorf("the call is unsent, with error %v; the peer received it", err)
				}
			})
		})
	}
}
