package gateway

import (
	"testing"
	"time"
)

func TestDeletedCopyHidesNoOtherCopyOfItsPeer(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addClaimedFile()
		expectDelete(t, g, file, true, nil)
		c.stopCoordinators()
		time.Sleep(2 * mockLease)
		expectRead(t, g, file, ErrUnavailable)
		c.peers[0].secondVolumeID.Store(mockVolumeID + 1)
		time.Sleep(time.Minute)
		expectRead(t, g, file, nil)
	})
}
