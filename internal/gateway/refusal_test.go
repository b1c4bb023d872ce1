package gateway

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestGatewayShortOfCPUBlamesNoUplink(t *testing.T) {
	for name, isShortOfCPU := range map[string]bool{"short of CPU": true, "idle": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 12, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				// To a fetch, responses that wait for the gateway look like those that wait for an uplink.
				l := newLinkLoad(t, c, g)
				l.addFiles(c, 200)
				if isShortOfCPU {
					g.admission.isShortOfCPU.Renew(time.Now().Add(time.Hour))
				}
				var readers sync.WaitGroup
				var refusalCount atomic.Int64
				for _, file := range l.files {
					readers.Go(func() {
						if content, err := g.Read(t.Context(), file.sha256, 0, -1); err == nil {
							content.Close()
						} else if errors.Is(err, fetch.ErrSaturated) {
							refusalCount.Add(1)
						}
					})
					time.Sleep(5 * time.Millisecond)
				}
				if readers.Wait(); (refusalCount.Load() == 0) != isShortOfCPU {
					t.Errorf("%d reads were refused for saturated uplinks", refusalCount.Load())
				}
				time.Sleep(time.Minute)
			})
		})
	}
}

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
