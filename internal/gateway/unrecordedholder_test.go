package gateway

import (
	"testing"
	"time"
)

func TestFailedReadFindsHolderThatCatalogLacks(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2)
		c.setHolders(file, []uint64{1}, nil)
		c.peers[0].isStopped.Store(true)
		expectRead(t, g, file, nil)
	})
}

func TestSearchWaitsForSlowSoleHolder(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 64<<10, 1)
		c.peers[0].uplink.Store(10_000)
		c.leader.isStopped.Store(true)
		c.follower.isStopped.Store(true)
		expectRead(t, g, file, nil)
		time.Sleep(time.Minute) // The mock link finishes the duplicate requests.
	})
}

func TestSearchThatWaitsForSlowHolderFindsReturningOne(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 64<<10, 1, 2)
		c.peers[0].uplink.Store(2_000)
		c.peers[1].isStopped.Store(true)
		c.leader.isStopped.Store(true)
		c.follower.isStopped.Store(true)
		const returnDelay = 7 * time.Second
		time.AfterFunc(returnDelay, func() { c.peers[1].isStopped.Store(false) })
		start := time.Now()
		expectRead(t, g, file, nil)
		if delay := time.Since(start) - returnDelay; delay > 10*time.Second {
			t.Errorf("the read ended %v after the fast holder's return; expected at most 10 s", delay)
		}
		time.Sleep(10 * time.Minute) // The mock link finishes the duplicate requests.
	})
}
