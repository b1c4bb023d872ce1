package gateway

import (
	"sync"
	"testing"
	"time"
)

func TestStaggeredReadsOfOneFileWithoutCPUTimeAreInTime(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		exhaustCPU(t, g)
		file, deadline := c.addFile(1, 1000, 1), g.reader.ComputeDeadline(1000)
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				startedAt := time.Now()
				if expectRead(t, g, file, nil); time.Since(startedAt) > deadline {
					t.Errorf("a read took %v; expected at most its own deadline of %v", time.Since(startedAt), deadline)
				}
			})
			time.Sleep(deadline / 10)
		}
		if readers.Wait(); c.countReads() != 1 {
			t.Errorf("the peer received %d requests; expected 1", c.countReads())
		}
	})
}
