package hub

import "testing"

func TestSilenceIsConfirmedOnlyForPausedPeer(t *testing.T) {
	c := startCluster(t, 2, longHeartbeat)
	p, proxy := c.newPeer("peer"), c.newPeerProxy(c.gateways[0])
	p.connect(proxy)
	waitUntil(t, "the second gateway lists the peer", func() bool { return len(c.gateways[1].ListOnlinePeers()) == 1 })
	for index, g := range c.gateways {
		gate := &proxy.ListConnections()[0].ToClient
		gate.Pause()
		// An answer that was on its way ends the first check.
		waitUntil(t, "the paused peer's silence is confirmed", func() bool { return g.ConfirmSilence(c.ctx, p.id) })
		gate.Resume()
		if p.expectRead(g.Route(p.id)); g.ConfirmSilence(c.ctx, p.id) {
			t.Errorf("gateway %d confirmed the silence of a peer that answers", index)
		}
	}
}
