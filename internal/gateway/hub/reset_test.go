package hub

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// connectPeers connects count peers to each gateway, and waits until the gateways have settled.
func (c *testCluster) connectPeers(count int) (peers []*mockPeer, conns []*link.Conn) {
	for index := range count {
		peers = append(peers, c.newPeer(fmt.Sprint("peer-", index)))
		for _, g := range c.gateways {
			conns = append(conns, peers[index].connect(g.proxy))
		}
	}
	time.Sleep(10 * time.Second)
	return peers, conns
}

func closeConns(conns []*link.Conn) {
	for _, conn := range conns {
		_ = conn.Close()
	}
}

func TestResetOfEveryConnectionIsNoDeparture(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		peers, conns := c.connectPeers(minIsolatedSessions)
		closeConns(conns)
		time.Sleep(10 * time.Second)
		peers[0].connect(c.gateways[0].proxy)
		time.Sleep(shortHeartbeat)
		if state, _ := c.view.GetPeer(peers[1].id); state != presence.Unknown {
			t.Errorf("a peer that is still in its backoff is %v; expected unknown", state)
		}
		c.waitForState(peers[1], presence.Offline)
	})
}

func TestPeersBehindPartitionAreUnknown(t *testing.T) {
	runWithFakeClock(t, 2, func(t *testing.T, c *testCluster) {
		peers, conns := c.connectPeers(4 * minIsolatedSessions)
		// The second gateway keeps every peer, but neither the view nor three quarters of the peers reach the other side.
		c.gateways[1].proxy.Pause()
		for index := minIsolatedSessions; index < len(peers); index++ {
			closeConns(conns[2*index:][:1])
		}
		time.Sleep(4 * wire.SilenceIntervals * shortHeartbeat)
		if state, _ := c.view.GetPeer(peers[len(peers)-1].id); state != presence.Unknown {
			t.Errorf("a peer that vanished together with its other gateway is %v; expected unknown", state)
		}
	})
}

func TestRestartedGatewayRemembersVisit(t *testing.T) {
	runWithFakeClock(t, 1, func(t *testing.T, c *testCluster) {
		g := c.gateways[0]
		g.stop()
		g.lastSeenPath = filepath.Join(t.TempDir(), "last-seen.json")
		c.startGateway(g)
		peers, conns := c.connectPeers(1)
		closeConns(conns)
		time.Sleep(10 * time.Second)
		g.stop()
		c.startGateway(g)
		defer g.stop() // It writes to the temporary directory.
		seen, err := wire.GetLastSeen.Call(c.ctx, &serverHandler{hub: g.Hub}, &wire.LastSeenRequest{PeerIds: []uint64{peers[0].id}})
		if expectCode(t, err, link.CodeOK); seen.AbsencesMs[peers[0].id] < 9000 || seen.AbsencesMs[peers[0].id] > 11_000 {
			t.Errorf("the response is %v; expected an absence of 10 s", seen)
		}
	})
}
