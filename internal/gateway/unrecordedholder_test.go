package gateway

import "testing"

func TestFailedReadFindsHolderThatCatalogLacks(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2)
		c.setHolders(file, []uint64{1}, nil)
		c.peers[0].isStopped.Store(true)
		expectRead(t, g, file, nil)
	})
}
