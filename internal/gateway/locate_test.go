package gateway

import (
	"testing"
	"time"
)

func expectQuickRead(t *testing.T, g *Gateway, file testFile, limit time.Duration) {
	t.Helper()
	startedAt := time.Now()
	if expectRead(t, g, file, nil); time.Since(startedAt) > limit {
		t.Errorf("the read took %v; expected at most %v", time.Since(startedAt), limit)
	}
}

func TestStalledFirstClaimantHidesNoOther(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100_000, 1, 2)
		c.peers[0].readDelay.Store(int64(time.Hour))
		c.peers[1].latency.Store(int64(20 * time.Millisecond))
		c.stopCoordinators()
		expectQuickRead(t, g, file, 2*time.Second)
	})
}

func TestSlowFetchFindsTheHoldersThatAnsweredLate(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 3<<20, 1, 2)
		c.peers[0].uplink.Store(125_000)
		c.peers[1].isPaused.Store(true)
		c.stopCoordinators()
		if _, err := g.Stat(t.Context(), file.sha256); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		c.peers[1].isPaused.Store(false)
		expectQuickRead(t, g, file, 2*time.Second)
		expectQuickRead(t, g, file, 500*time.Millisecond)
		// The mock link finishes the message that it is sending.
		time.Sleep(time.Minute)
	})
}

// A saturated uplink or a busy machine delays an answer like that.
func TestHolderWithLongRoundTripIsFoundWithoutCatalog(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		known, unknown := c.addFile(1, 1000, 1), c.addFile(2, 1001, 1)
		c.peers[0].latency.Store(int64(1500 * time.Millisecond))
		expectRead(t, g, known, nil)
		c.stopCoordinators()
		expectQuickRead(t, g, unknown, 10*time.Second)
	})
}

func TestHolderThatConnectsDuringRepeatedSearchIsFound(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 1000, 2)
		c.peers[0].latency.Store(int64(time.Hour))
		c.peers[1].isStopped.Store(true)
		c.stopCoordinators()
		time.AfterFunc(3*time.Second, func() { c.peers[1].isStopped.Store(false) })
		expectQuickRead(t, g, file, 10*time.Second)
	})
}
