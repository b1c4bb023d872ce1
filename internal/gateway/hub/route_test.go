package hub

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestForwardingPreservesPriorityAndCancellation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, longHeartbeat)
		p := c.newPeer("alice")
		received, cancelled := make(chan link.Request, 2), make(chan struct{}, 2)
		p.handler = link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
			received <- request
			<-ctx.Done()
			cancelled <- struct{}{}
			return link.Response{}, ctx.Err()
		})
		p.connect(c.gateways[0].proxy)

		// Gateway 1 routes to the peer for itself, but does not forward a second hop.
		_, err := c.pool.Get(c.gateways[1].proxy.GetAddress()).Call(c.ctx, link.Request{Method: wire.Read.ID, Target: p.id})
		expectCode(t, err, link.CodeUnavailable)
		ctx, cancel := context.WithCancel(c.ctx)
		go func() {
			if request := <-received; !request.Background || request.Target != 0 {
				t.Errorf("the peer received %+v; expected background priority and no target", request)
			}
			cancel()
		}()
		_, err = wire.Read.Call(ctx, link.WithBackground(c.gateways[1].Route(p.id)), &wire.ReadRequest{})
		expectCode(t, err, link.CodeUnavailable)
		waitUntil(t, "the peer's handler is cancelled", func() bool { return len(cancelled) > 0 })
	})
}

func TestRouteReachesPeerBeforePresenceDoes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 3, longHeartbeat)
		p := c.newPeer("alice")
		ranked := c.rankGateways(p)
		_, err := wire.Read.Call(c.ctx, ranked[2].Route(p.id), &wire.ReadRequest{})
		expectCode(t, err, link.CodeUnavailable)
		p.connect(ranked[1].proxy)
		ranked[1].log.append(&wire.PeerPresence{PeerId: p.id})
		p.expectRead(ranked[2].Route(p.id))
		p.expectRead(c.view.Route(p.id))
	})
}

func TestRouteAvoidsPausedGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, longHeartbeat)
		p := c.newPeer("alice")
		ranked := c.rankGateways(p)
		waitForGateway := func(g *testGateway) {
			waitUntil(t, "the expected gateway is preferred", func() bool {
				address, _ := c.view.GetGateway(p.id)
				return address == g.proxy.GetAddress()
			})
		}
		p.connect(ranked[1].proxy)
		waitForGateway(ranked[1])
		p.connect(ranked[0].proxy)
		waitForGateway(ranked[0])
		ranked[0].proxy.Pause()
		for index := range 2 {
			start := time.Now()
			p.expectRead(c.view.Route(p.id))
			t.Logf("read %d after the pause took %v", index, time.Since(start))
		}
		waitForGateway(ranked[1])
		ranked[0].proxy.Resume()
		waitForGateway(ranked[0])
	})
}

func TestRouteFallsBackWhenLocalConnectionBreaks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, longHeartbeat)
		p := c.newPeer("alice")
		p.connect(c.gateways[1].proxy)
		p.handler = link.CallerFunc(func(ctx context.Context, _ link.Request) (link.Response, error) {
			return link.Response{}, link.GetConn(ctx).Close()
		})
		p.connect(c.gateways[0].proxy)
		c.waitForState(p, presence.Online)
		p.expectRead(c.gateways[0].Route(p.id))
	})
}

func TestRouteTriesRestartedHomeGatewayBeforeItIsProbed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, longHeartbeat)
		p := c.newPeer("alice")
		g := c.rankGateways(p)[0]
		p.connect(g.proxy)
		c.waitForState(p, presence.Online)
		g.stop()
		c.waitForState(p, presence.Unknown)
		time.Sleep(200 * time.Millisecond) // Lets a probe fail.
		c.startGateway(g)
		p.connect(g.proxy)
		waitUntil(t, "the pool has redialed", func() bool {
			_, err := wire.Probe.Call(c.ctx, c.pool.Get(g.proxy.GetAddress()), &wire.Empty{})
			return err == nil
		})
		p.expectRead(c.view.Route(p.id))
	})
}
