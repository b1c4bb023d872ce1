package gateway

import (
	"sync"
	"testing"
	"time"
)

func TestBurstOfReadsFromIdleHoldersIsNotRefused(t *testing.T) {
	for name, configurePeer := range map[string]func(*mockPeer){
		"disk_spins_up":          func(peer *mockPeer) { peer.readDelay.Store(int64(3 * time.Second)) },
		"unreported_slow_uplink": func(peer *mockPeer) { peer.uplink.Store(100_000) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 20, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				var readers sync.WaitGroup
				for _, peer := range c.peers {
					configurePeer(peer)
					file := c.addFile(peer.id, 60_000, peer.id)
					readers.Go(func() { expectRead(t, g, file, nil) })
				}
				readers.Wait()
				time.Sleep(time.Second)
			})
		})
	}
}

func TestLongReadSurvivesReconnectOfItsOnlyHolder(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		peer := c.peers[0]
		peer.uplink.Store(1_000_000)
		time.AfterFunc(2*time.Second, func() { peer.isStopped.Store(true) })
		time.AfterFunc(2500*time.Millisecond, func() { peer.isStopped.Store(false) })
		expectRead(t, g, c.addFile(1, 4_000_000, peer.id), nil)
	})
}
