package gateway

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestHoldersShareAFileInProportionToTheirUplinks(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		for index, uplink := range []int64{2_000_000, 1_000_000, 50_000} {
			c.peers[index].uplink.Store(uplink)
			c.peers[index].spec = &wire.PeerSpec{UplinkBytesPerSecond: uplink}
		}
		startedAt := time.Now()
		expectRead(t, g, c.addFile(1, 4*crypt.ChunkSize, 1, 2, 3), nil)
		if elapsed := time.Since(startedAt); elapsed > 135*time.Millisecond || c.peers[1].readCount.Load() == 0 || c.peers[2].readCount.Load() > 0 {
			t.Errorf("the read took %v and sent %d and %d requests to the slower holders; expected at most 135ms, some and none",
				elapsed, c.peers[1].readCount.Load(), c.peers[2].readCount.Load())
		}
	})
}

func TestStableHolderServesOnlyWhenTheOthersAreMuchSlower(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.stableHolders = 0b01
		c.peers[1].spec = &wire.PeerSpec{UplinkBytesPerSecond: 200_000}
		expectRead(t, g, c.addFile(20, 60_000, 1, 2), nil)
		for seed := range uint64(20) {
			expectRead(t, g, c.addFile(seed, 500, 1, 2), nil)
		}
		if stableCount, otherCount := c.peers[0].readCount.Load(), c.peers[1].readCount.Load(); stableCount != 1 || otherCount != 20 {
			t.Errorf("the stable holder served %d reads and the other %d; expected the large one and the 20 small ones", stableCount, otherCount)
		}
	})
}

func TestStableHolderIsSparedUnderLoadUntilTheOtherIsSaturated(t *testing.T) {
	for _, c := range []struct {
		readsPerSecond, minPercent, maxPercent int64
	}{{4, 0, 0}, {30, 37, 55}} {
		t.Run(fmt.Sprint(c.readsPerSecond), func(t *testing.T) {
			runSimulation(t, 2, withoutCache, func(t *testing.T, cluster *mockCluster, g *Gateway) {
				// Each uplink carries 18 reads a second, or 189 in 10.5 s, so at 30 the stable holder has to serve at least 37%.
				const size, readCount = 50_000, 300
				cluster.stableHolders = 0b01
				for _, peer := range cluster.peers {
					peer.uplink.Store(18 * size)
					peer.spec = &wire.PeerSpec{UplinkBytesPerSecond: 18 * size}
				}
				var readers sync.WaitGroup
				for seed := range uint64(readCount) {
					file := cluster.addFile(seed, size, 1, 2)
					readers.Go(func() {
						startedAt := time.Now()
						if expectRead(t, g, file, nil); time.Since(startedAt) > 500*time.Millisecond {
							t.Errorf("read %d took %v of virtual time; expected at most 500ms", seed, time.Since(startedAt))
						}
					})
					time.Sleep(time.Second / time.Duration(c.readsPerSecond))
				}
				readers.Wait()
				if percent := 100 * cluster.peers[0].readCount.Load() / readCount; percent < c.minPercent || percent > c.maxPercent {
					t.Errorf("the stable holder served %d%% of the reads; expected %d to %d", percent, c.minPercent, c.maxPercent)
				}
			})
		})
	}
}

func TestRequestsCarryTheDeadlineOfTheWholeRead(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, owner *Gateway) {
		forwarding := c.startForwardingGateway(t, owner)
		seed := uint64(0)
		for size, expected := range map[int]int32{500: 1001, 3_000_000: 7001, 16_000_000: 121_482} {
			for _, g := range []*Gateway{owner, forwarding} {
				seed++
				expectRead(t, g, c.addFile(seed, size, 1), nil)
				if actual := c.peers[0].lastDeadlineMs.Load(); actual < expected-10 || actual > expected {
					t.Errorf("deadline_ms is %d for %d bytes (forwarded: %t); expected about %d", actual, size, g == forwarding, expected)
				}
			}
		}
		c.peers[1].uplink.Store(100_000)
		expectRead(t, owner, c.addFile(0, 6*peerwrite.PartBytes, 2), nil)
		if actual := c.peers[1].lastDeadlineMs.Load(); int64(actual) != link.DeferredDeadline.Milliseconds() {
			t.Errorf("deadline_ms of a late read's last request is %d; expected %v", actual, link.DeferredDeadline)
		}
	})
}

func TestLargePhotoDoesNotWaitForLaterSmallerOnes(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The smaller photos use 80% of the uplink. Behind all of them, the large one would take over 2 s.
		const uplink, largeSize, smallSize = 5_000_000, 3_000_000, 800_000
		c.peers[0].uplink.Store(uplink)
		c.peers[0].spec = &wire.PeerSpec{UplinkBytesPerSecond: uplink}
		var readers sync.WaitGroup
		large := c.addFile(100, largeSize, 1)
		readers.Go(func() {
			startedAt := time.Now()
			if expectRead(t, g, large, nil); time.Since(startedAt) > 1200*time.Millisecond {
				t.Errorf("the large photo took %v of virtual time; expected at most 1.2s", time.Since(startedAt))
			}
		})
		for seed := range uint64(15) {
			time.Sleep(200 * time.Millisecond)
			file := c.addFile(seed, smallSize, 1)
			readers.Go(func() { expectRead(t, g, file, nil) })
		}
		readers.Wait()
	})
}

func TestSizeScaleGivesReadsTheDeadlinesOfFullSizeFiles(t *testing.T) {
	for sizeScale, expected := range map[float64]int32{0: 1011, 1: 1011, 0.002: 6001, 1e-30: 9001} {
		t.Run(fmt.Sprint(sizeScale), func(t *testing.T) {
			runSimulation(t, 1, Config{SizeScale: sizeScale}, func(t *testing.T, c *mockCluster, g *Gateway) {
				expectRead(t, g, c.addFile(1, 5000, 1), nil)
				if actual := c.peers[0].lastDeadlineMs.Load(); actual < expected-5 || actual > expected {
					t.Errorf("deadline_ms is %d with SizeScale %v; expected about %d", actual, sizeScale, expected)
				}
			})
		})
	}
}

func TestNewRefusesInvalidSizeScale(t *testing.T) {
	cluster := newMockCluster(0)
	for _, sizeScale := range []float64{-1, 366, math.NaN()} {
		if g, err := New(Config{Peers: cluster, Cluster: cluster, GetGateway: cluster.getGateway, SpoolDirectory: t.TempDir(), CacheDirectory: t.TempDir(), SizeScale: sizeScale}); err == nil {
			g.Close()
			t.Errorf("New accepted SizeScale %v", sizeScale)
		}
	}
}

func TestUploadsNameALatePeerUntilItAnswers(t *testing.T) {
	runSimulation(t, 5, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		storeAndExpect := func(seed uint64, expected ...uint64) {
			expectStore(t, g, c.generateFile(seed, 100), true)
			time.Sleep(200 * time.Millisecond)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if !slices.Equal(c.latePeerIDs, expected) {
				t.Errorf("upload %d named %v as late; expected %v", seed, c.latePeerIDs, expected)
			}
		}
		c.peers[4].isPaused.Store(true)
		storeAndExpect(1)
		storeAndExpect(2, 5)
		c.peers[4].isPaused.Store(false)
		time.Sleep(time.Second)
		storeAndExpect(3)
	})
}
