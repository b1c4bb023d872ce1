package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	withCache    = Config{CacheBytes: 128 << 20}
	withoutCache = Config{}
)

func runSimulation(t *testing.T, peerCount int, config Config, test func(*testing.T, *mockCluster, *Gateway)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster(peerCount)
		test(t, cluster, cluster.startGateway(t, config))
	})
}

// readRange returns an error if the bytes are wrong.
func readRange(ctx context.Context, g *Gateway, file testFile, offset, length int64) (isCacheHit bool, err error) {
	content, err := g.Read(ctx, file.sha256, offset, length)
	if err != nil {
		return false, err
	}
	defer content.Close()
	expected := file.data[offset:]
	if length >= 0 {
		expected = expected[:min(length, int64(len(expected)))]
	}
	var actual bytes.Buffer
	if _, err := content.WriteTo(&actual); err != nil {
		return false, err
	}
	if !bytes.Equal(actual.Bytes(), expected) || content.Length != int64(len(expected)) || content.FileSize != int64(len(file.data)) {
		return false, fmt.Errorf("offset %d, length %d: the %d returned bytes differ from the %d expected", offset, length, actual.Len(), len(expected))
	}
	return content.CacheHit, nil
}

func expectRead(t testing.TB, g *Gateway, file testFile, expected error) (isCacheHit bool) {
	t.Helper()
	isCacheHit, err := readRange(t.Context(), g, file, 0, -1)
	if !errors.Is(err, expected) {
		t.Errorf("read returned %v; expected %v", err, expected)
	}
	return isCacheHit
}

func TestRangesReturnExactBytesAndFetchOnlyTheirChunks(t *testing.T) {
	t.Parallel()
	cluster := newMockCluster(1)
	var files []testFile
	for seed, size := range []int{0, 1, crypt.ChunkSize, crypt.ChunkSize + 1, peerwrite.PartBytes, 2*peerwrite.PartBytes + 12345} {
		files = append(files, cluster.addFile(uint64(seed), size, 1))
	}
	// A gateway without free memory stores whole segments on its disk.
	exhausted := cluster.startGateway(t, withoutCache)
	exhausted.reader.ResponseMemory.Limit = 0
	// Without send memory, it also sends them in slices.
	slicing := cluster.startGateway(t, withoutCache)
	slicing.reader.ResponseMemory.Limit, slicing.reader.SendMemory.Limit = 0, 0
	gateways := []*Gateway{
		cluster.startGateway(t, withCache), cluster.startGateway(t, withoutCache), exhausted, slicing,
		cluster.startGateway(t, Config{DiskCacheBytes: peerwrite.PartBytes}), cluster.startForwardingGateway(t, cluster.startGateway(t, withCache)),
	}
	rapid.Check(t, func(t *rapid.T) {
		file := files[rapid.IntRange(0, len(files)-1).Draw(t, "file")]
		drawPosition := func(label string) int64 {
			return max(rapid.Int64Range(0, 34).Draw(t, label)*crypt.ChunkSize+rapid.Int64Range(-2, 2).Draw(t, label+"_delta"), 0)
		}
		offset, length := min(drawPosition("offset"), int64(len(file.data))), drawPosition("length")-1
		for _, g := range gateways {
			before := cluster.countReadBytes()
			if _, err := readRange(context.Background(), g, file, offset, length); err != nil {
				t.Fatal(err)
			}
			if fetched := cluster.countReadBytes() - before; g != exhausted && g != slicing && length >= 0 && fetched > crypt.CoverBytes(offset, length).CountChunks()*crypt.SealedChunkSize {
				t.Fatalf("fetched %d bytes for offset %d and length %d", fetched, offset, length)
			}
		}
	})
	if _, err := gateways[0].Read(t.Context(), files[1].sha256, 2, 1); !errors.Is(err, ErrInvalidRange) {
		t.Errorf("read beyond the end returned %v", err)
	}
}

func TestCachedReadMakesNoCall(t *testing.T) {
	runSimulation(t, 3, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 1500_000, 1, 2, 3)
		if expectRead(t, g, file, nil) {
			t.Error("the first read was a cache hit")
		}
		callCount := c.countReads() + c.lookupCount.Load()
		if !expectRead(t, g, file, nil) || c.countReads()+c.lookupCount.Load() != callCount {
			t.Error("the second read missed the cache")
		}
		expectRead(t, g, c.generateFile(2, 10), ErrNotFound)
	})
}

func TestDisabledCacheAsksCatalogAndHolders(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		isFirstCached := expectRead(t, g, file, nil)
		if isFirstCached || expectRead(t, g, file, nil) || c.lookupCount.Load() != 2 || c.countReads() != 2 {
			t.Errorf("two reads made %d lookups and %d fetches", c.lookupCount.Load(), c.countReads())
		}
	})
}

func TestFlashCrowdSharesOneFetchAndSurvivesCancellation(t *testing.T) {
	for _, size := range []int{1000, maxBufferedBytes + 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, size, 1)
				c.peers[0].readDelay.Store(int64(100 * time.Millisecond))
				var readers sync.WaitGroup
				readers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
					defer cancel()
					if _, err := readRange(ctx, g, file, 0, -1); !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("the cancelled read returned %v", err)
					}
				})
				time.Sleep(time.Millisecond)
				for range 8 {
					readers.Go(func() { expectRead(t, g, file, nil) })
				}
				readers.Wait()
				if c.countReadBytes() != file.entry.SealedSize {
					t.Errorf("fetched %d bytes of a %d-byte file", c.countReadBytes(), file.entry.SealedSize)
				}
			})
		})
	}
}

func TestReadReachesTheOnlyGoodHolder(t *testing.T) {
	runSimulation(t, 7, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file, other := c.addFile(1, 1000, 1, 2, 3, 4, 5, 6, 7), c.addFile(2, 1000, 1)
		c.setHolders(file, []uint64{1, 2, 3, 4, 5}, []uint64{6, 7})
		c.peers[0].corruptChunk(file.id, 0)
		c.peers[1].setCopy(file.id, c.peers[0].getCopy(other.id))
		c.peers[2].setCopy(file.id, nil)
		c.peers[3].isPaused.Store(true)
		c.peers[4].setCopy(file.id, c.peers[4].getCopy(file.id)[:500])
		c.peers[5].setCopy(file.id, nil)
		c.peers[6].isOffline.Store(true)
		expectRead(t, g, file, nil)
		if actual := c.listReportedPeers(wire.CopyReport_KIND_CORRUPT); !slices.Equal(actual, []uint64{1, 2, 5}) {
			t.Errorf("reported %v as corrupt", actual)
		}
		if actual := c.listReportedPeers(wire.CopyReport_KIND_MISSING); !slices.Equal(actual, []uint64{3}) {
			t.Errorf("reported %v as missing", actual)
		}
	})
}

func TestReadCombinesIntactChunks(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		t.Run(fmt.Sprint("refuses_range=", refuses), func(t *testing.T) {
			runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				file := c.addFile(1, 3*crypt.ChunkSize, 1, 2)
				for index, peer := range c.peers {
					peer.corruptChunk(file.id, int64(index))
					peer.refusesCorruptRanges.Store(refuses)
				}
				expectRead(t, g, file, nil)
				c.peers[1].corruptChunk(file.id, 0)
				expectRead(t, g, file, ErrUnavailable)
			})
		})
	}
}

func TestWholeReadChecksContentHash(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1)
		c.peers[0].setCopy(file.id, c.key.NewFileCipher(file.id, 100).Seal(nil, make([]byte, 100), 0))
		expectRead(t, g, file, ErrUnavailable)
		expectRead(t, g, file, ErrUnavailable)
		// These reads share one fetch and its buffer.
		c.peers[0].readDelay.Store(int64(100 * time.Millisecond))
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() { expectRead(t, g, file, ErrUnavailable) })
		}
		readers.Wait()
	})
}

func TestReadWaitsForOnlineHolderBehindLongQueue(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[0].latency.Store(int64(12 * time.Second))
		expectRead(t, g, c.addFile(1, 100_000, 1), nil)
	})
}

func TestReadRetriesHolderThatReconnects(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2)
		c.peers[0].isPaused.Store(true)
		c.peers[1].isStopped.Store(true)
		time.AfterFunc(time.Second, func() { c.peers[1].isStopped.Store(false) })
		expectRead(t, g, file, nil)
	})
}

func TestFailedFetchRepeatsLookup(t *testing.T) {
	runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2)
		c.setHolders(file, []uint64{1}, nil)
		if size, err := g.Stat(t.Context(), file.sha256); size != 100 || err != nil {
			t.Fatalf("Stat returned %d, %v", size, err)
		}
		c.peers[0].isPaused.Store(true)
		c.setHolders(file, []uint64{1, 2}, nil)
		expectRead(t, g, file, nil)
	})
}

func TestSlowUplinkIsNotMistakenForDeadPeer(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[0].uplink.Store(50_000)
		expectRead(t, g, c.addFile(1, 1500_000, 1), nil)
		if fetched := c.countReadBytes(); fetched != crypt.ComputeSealedSize(1500_000) {
			t.Errorf("%d bytes were fetched; expected each chunk once", fetched)
		}
	})
}

func TestStalledDiskIsBypassed(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2)
		c.setHolders(file, []uint64{1}, []uint64{2})
		c.peers[0].readDelay.Store(int64(time.Hour))
		startedAt := time.Now()
		expectRead(t, g, file, nil)
		if elapsed := time.Since(startedAt); elapsed > 500*time.Millisecond {
			t.Errorf("the read took %v", elapsed)
		}
	})
}

// measureReads sends open-loop reads of distinct files with eight holders each, and returns their sorted latencies.
func measureReads(t *testing.T, c *mockCluster, g *Gateway, size, readCount int, interval time.Duration, beforeRead func(index int)) []time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	latencies := make([]time.Duration, readCount)
	var readers sync.WaitGroup
	for index := range readCount {
		var holders []uint64
		for _, peerIndex := range random.Perm(len(c.peers))[:8] {
			holders = append(holders, uint64(peerIndex+1))
		}
		beforeRead(index)
		// A file with only paused holders is rightly unavailable, so it gets one running holder, the last peer.
		if !slices.ContainsFunc(holders, func(peerID uint64) bool { return !c.peers[peerID-1].isPaused.Load() }) {
			holders[7] = uint64(len(c.peers))
		}
		file := c.addFile(uint64(index), size, holders...)
		readers.Go(func() {
			startedAt := time.Now()
			expectRead(t, g, file, nil)
			latencies[index] = time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	readers.Wait()
	slices.Sort(latencies)
	t.Logf("p50 %v, p99 %v, p99.9 %v, maximum %v, %.2f served requests per read", latencies[readCount/2], latencies[readCount*99/100],
		latencies[readCount*999/1000], latencies[readCount-1], float64(c.countReads())/float64(readCount))
	return latencies
}

func TestPausedThirdOfPeersKeepsTailLatencyLow(t *testing.T) {
	runSimulation(t, 300, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		for _, peer := range c.peers {
			peer.latency.Store(int64(2 * time.Millisecond))
		}
		latencies := measureReads(t, c, g, 1000, 4000, 250*time.Microsecond, func(index int) {
			if index == 1000 {
				for _, peer := range c.peers[:100] {
					peer.isPaused.Store(true)
				}
			}
		})
		if worst := latencies[len(latencies)-1]; worst > 500*time.Millisecond {
			t.Errorf("the slowest read took %v", worst)
		}
	})
}

func TestStripingBeatsOneUplink(t *testing.T) {
	runSimulation(t, 16, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		for _, peer := range c.peers {
			peer.uplink.Store(2500_000)
		}
		latencies := measureReads(t, c, g, 1500_000, 40, 150*time.Millisecond, func(int) {})
		if median := latencies[len(latencies)/2]; median > 400*time.Millisecond {
			t.Errorf("the median read took %v; one uplink needs 600ms", median)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	for _, config := range []Config{withCache, withoutCache} {
		for _, size := range []int{16 << 10, 1500_000} {
			b.Run(fmt.Sprintf("cache=%t/size=%d", config.CacheBytes > 0, size), func(b *testing.B) {
				cluster := newMockCluster(8)
				file, g := cluster.addFile(1, size, cluster.ListOnlinePeers()...), cluster.startGateway(b, config)
				b.ReportAllocs()
				for b.Loop() {
					content, err := g.Read(context.Background(), file.sha256, 0, -1)
					if err != nil {
						b.Fatal(err)
					}
					_, _ = content.WriteTo(io.Discard)
					content.Close()
				}
			})
		}
	}
}
