//go:build unix

package logstores

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The removed gateway is no log store, so no change of the stores syncs its removal. The kill precedes the next write of the log.
func TestRefillAwaitsNoRemovedGateway(t *testing.T) {
	c := startCluster(t, 1, 1)
	address := c.SelectAddress()
	for _, request := range []*wire.UpdateDirectoryRequest{{AddGateway: address}, {RemoveGateway: address}} {
		c.WaitUntil(func() error {
			_, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), request)
			return err
		})
	}
	c.Require(c.KillNode("coordinator-0"))
	c.Require(c.WipeNode("gateway-0"))
	c.ApplyToNodes(c.StartNode, "gateway-0", "coordinator-0")
	c.refillStores()
	c.requireObjects()
}
