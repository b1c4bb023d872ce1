package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSingleChunkOutwaitsAShortOverload(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The uplink sends ten of the files a second.
		const size = 60_000
		c.peers[0].uplink.Store(10 * size)
		c.peers[0].spec = &wire.PeerSpec{UplinkBytesPerSecond: 10 * size}
		var readers sync.WaitGroup
		for seed := range uint64(40) {
			file := c.addFile(seed, size, 1)
			readers.Go(func() { expectRead(t, g, file, nil) })
		}
		readers.Wait()
		time.Sleep(time.Minute)
	})
}
