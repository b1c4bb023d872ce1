package hub

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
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
