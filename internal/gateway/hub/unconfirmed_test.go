package hub

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestUnconfirmedRevocationLetsPeerRetry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOn(t, new(livenesstest.PipeNetwork), 1, longHeartbeat)
		g, alice := c.gateways[0], c.newPeer("alice")
		var isConfirmed atomic.Bool
		g.stop()
		g.isConfirmed, c.directory.RevokedPeerIds = isConfirmed.Load, []uint64{alice.id}
		c.startGateway(g)
		alice.sendHello(g.proxy, link.CodeUnavailable)
		isConfirmed.Store(true)
		waitForClose(t, alice.sendHello(g.proxy, link.CodeDenied))
	})
}
