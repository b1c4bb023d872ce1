package hub

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (g *testGateway) waitForBoot(t *testing.T, p *mockPeer, expected uint64) {
	t.Helper()
	waitUntil(t, "the gateway's view has only the expected boot", func() bool {
		_, presence := g.view.GetPeer(p.id)
		return presence.GetBootId() == expected && len(g.view.ListGatewaysOfOtherBoots(p.id, expected)) == 0
	})
}

func TestOneBootPerIdentityAcrossGateways(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, longHeartbeat)
		first, second, p := c.gateways[0], c.gateways[1], c.newPeer("alice")
		p.hello.BootId, p.hello.RunningMs = 1, time.Hour.Milliseconds()
		firstConn := p.connect(first.proxy)
		second.waitForBoot(t, p, 1)
		p.hello.BootId, p.hello.RunningMs = 2, 0
		p.sendHello(second.proxy, link.CodeConflict)

		path := c.newPeerProxy(second)
		p.hello.BootId, p.hello.RunningMs = 3, 2*time.Hour.Milliseconds()
		p.connect(path)
		waitForClose(t, firstConn)
		first.waitForBoot(t, p, 3)

		path.Pause()
		p.hello.BootId, p.hello.RunningMs = 4, 0
		p.connect(first.proxy)
		second.waitForBoot(t, p, 4)
	})
}

func TestYoungerBootIsClosedAfterPartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 2, longHeartbeat)
		p := c.newPeer("alice")
		var conns []*link.Conn
		for _, g := range c.gateways {
			g.SetDirectory(&wire.Directory{Settings: c.directory.Settings, GatewayAddresses: []string{g.proxy.GetAddress()}})
			p.hello.BootId, p.hello.RunningMs = uint64(len(conns)+1), int64(1-len(conns))*time.Hour.Milliseconds()
			conns = append(conns, p.connect(g.proxy))
		}
		for _, g := range c.gateways {
			g.SetDirectory(c.directory)
		}
		waitForClose(t, conns[1])
		c.gateways[1].waitForBoot(t, p, 1)
		expectCode(t, conns[0].Err(), link.CodeOK)
	})
}

func TestBlankNetworkLabelIsDerivedFromAddress(t *testing.T) {
	spec, err := normalizeSpec(&wire.PeerSpec{Network: "  "}, &net.TCPAddr{IP: net.ParseIP("192.0.2.7"), Port: 1})
	if err != nil || spec.Network != "192.0.2.0/24" {
		t.Fatalf("normalizeSpec returned %v and %v; expected network 192.0.2.0/24", spec, err)
	}
}
