package gateway

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/read"
	"github.com/selwyn-commons/holdfast/internal/gateway/redirect"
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

func TestOwnerDeclinesWhatItWouldNotCache(t *testing.T) {
	const size = 1 << 20
	runSimulation(t, 1, Config{DiskCacheBytes: size + size/8}, func(t *testing.T, c *mockCluster, owner *Gateway) {
		cached, other := c.addFile(1, size, 1), c.addFile(2, size, 1)
		// Each read arrives at a gateway of its own, and reports the bytes that its owner has sent.
		countForwardedBytes := func(file testFile) float64 {
			g := c.startForwardingGateway(t, owner)
			expectRead(t, g, file, nil)
			time.Sleep(time.Second)
			registry := prometheus.NewRegistry()
			registry.MustRegister(g.metrics.forwardedBytes)
			families, err := registry.Gather()
			testutil.RequireNoError(t, err)
			return families[0].Metric[0].Counter.GetValue()
		}
		for range 2 {
			if count := countForwardedBytes(cached); count != size {
				t.Errorf("an owner with free space sent %v bytes; expected %d", count, size)
			}
		}
		for index, expected := range []float64{0, 0, size} {
			if count := countForwardedBytes(other); count != expected {
				t.Errorf("in read %d of a file that competes with one of two reads, its owner sent %v bytes; expected %v", index+1, count, expected)
			}
		}
	})
}

func TestOverlappingDownloadsAtDifferentGatewaysShareTheOwnersFetch(t *testing.T) {
	const cachedSize = 1 << 20
	runSimulation(t, 1, Config{DiskCacheBytes: cachedSize + cachedSize/8}, func(t *testing.T, c *mockCluster, owner *Gateway) {
		cached, video := c.addFile(1, cachedSize, 1), c.addFile(2, maxBufferedBytes+1<<20, 1)
		for range 8 {
			expectRead(t, owner, cached, nil)
			time.Sleep(time.Second)
		}
		c.peers[0].uplink.Store(5_000_000)
		var downloads sync.WaitGroup
		for range 3 {
			g := c.startForwardingGateway(t, owner)
			downloads.Go(func() { expectRead(t, g, video, nil) })
		}
		downloads.Wait()
		if fetchedBytes := c.countReadBytes() - cached.entry.SealedSize; fetchedBytes != video.entry.SealedSize {
			t.Errorf("3 downloads of a file that its owner does not cache fetched %d bytes; expected %d", fetchedBytes, video.entry.SealedSize)
		}
	})
}

func TestFileThatManyGatewaysRequestIsCachedBesideItsOwner(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		file, gateways := c.addFile(1, 600_000, 1), make([]*Gateway, 17)
		for index := range gateways {
			gateways[index] = c.startForwardingGateway(t, owner)
		}
		for _, g := range gateways {
			expectRead(t, g, file, nil)
		}
		if expectRead(t, gateways[0], file, nil) || !expectRead(t, gateways[16], file, nil) {
			t.Error("expected that only the last of 17 gateways in one second keeps the file")
		}
	})
}

func TestRedirectFollowsTheFetchAndIsNotShared(t *testing.T) {
	config := Config{CacheBytes: withCache.CacheBytes, OfferRedirect: func(string) string { return "https://owner" }}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, owner *Gateway) {
		c.peers[0].readDelay.Store(int64(100 * time.Millisecond))
		g := c.startForwardingGateway(t, owner)
		isRedirected := func(file testFile) bool {
			content, err := g.readContent(t.Context(), file.sha256, &read.Request{Length: -1, RedirectProfile: "api"})
			if _, isRedirected := errors.AsType[*redirect.Error](err); isRedirected {
				return true
			} else if err != nil {
				t.Errorf("read returned %v; expected content or a redirect", err)
				return false
			}
			content.Close()
			return false
		}
		if file := c.addFile(1, 600_000, 1); !isRedirected(file) || !expectRead(t, owner, file, nil) {
			t.Error("expected a redirect to an owner that has fetched the file")
		}
		if isRedirected(c.addFile(2, 100_000, 1)) || isRedirected(c.addFile(3, maxBufferedBytes+1, 1)) {
			t.Error("a thumbnail or a file with two owners was redirected")
		}
		// The fourth read in a second starts a load that the next one joins.
		var reads sync.WaitGroup
		popular := c.addFile(4, 600_000, 1)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		for range 4 {
			reads.Go(func() { isRedirected(popular) })
			time.Sleep(10 * time.Millisecond)
		}
		expectRead(t, g, popular, nil)
		reads.Wait()
	})
}
