package gateway

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// startForwardingGateway returns a gateway for which owner owns every block.
func (c *mockCluster) startForwardingGateway(t testing.TB, owner *Gateway) *Gateway {
	return c.startGateway(t, Config{CacheBytes: withCache.CacheBytes, GetCacheOwner: func(uint64) link.Caller { return c.getGateway(owner.address) }})
}

func TestOnlyPopularFileIsCachedBesideItsOwner(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		file, g := c.addFile(1, 1500_000, 1), c.startForwardingGateway(t, owner)
		for range 10 {
			if time.Sleep(time.Second); expectRead(t, g, file, nil) {
				t.Fatal("a file with one read a second was cached beside its owner")
			}
		}
		for index := range 10 {
			if isHit := expectRead(t, g, file, nil); index > 4 && !isHit {
				t.Fatalf("read %d of one second went to the owner", index)
			}
		}
		if c.countReadBytes() != file.entry.SealedSize {
			t.Errorf("%d bytes were fetched; expected the file once", c.countReadBytes())
		}
	})
}

func TestStoppedOwnerIsBypassed(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		g := c.startForwardingGateway(t, owner)
		c.getGateway(owner.address).(*mockNode).isStopped.Store(true)
		for seed, size := range []int{0, 1000, maxBufferedBytes + 1} {
			expectRead(t, g, c.addFile(uint64(seed), size, 1), nil)
		}
	})
}
