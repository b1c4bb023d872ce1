package hub

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPeersKeepGatewayThatRestoredDirectoryLacks(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		g, p := c.gateways[0], c.newPeer("alice")
		p.connect(g.proxy)
		restored := proto.CloneOf(c.directory)
		restored.GatewayAddresses = []string{c.newPeerProxy(g).GetAddress()}
		g.SetDirectory(restored)
		waitUntil(t, "a ping carries the new gateway list", func() bool { return p.gatewayAddresses.Load() != nil })
		if addresses, expected := *p.gatewayAddresses.Load(), append(restored.GatewayAddresses, g.proxy.GetAddress()); !slices.Equal(addresses, expected) {
			t.Fatalf("the peer got the gateways %v; expected %v", addresses, expected)
		}
	})
}

func TestGatewayWithoutDirectoryRelaysPeerAndLeavesItsList(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		g, p := c.gateways[0], c.newPeer("alice")
		g.stop()
		c.timeouts.directory = time.Second
		c.serveGateway(g)
		hello, err := wire.Hello.Call(c.ctx, p.dial(g.proxy), p.hello)
		if expectCode(t, err, link.CodeOK); len(hello.GatewayAddresses) > 0 {
			t.Errorf("the peer got the gateways %v; expected none", hello.GatewayAddresses)
		}
		c.waitForState(p, presence.Online)
		p.expectRead(c.view.Route(p.id))
		g.SetDirectory(c.directory)
		waitUntil(t, "a ping carries the gateway list", func() bool { return p.gatewayAddresses.Load() != nil })
	})
}
