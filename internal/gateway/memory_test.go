package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// windowPartBytes is the window memory of one part of a response.
const windowPartBytes = 2 << 20

func TestGatewaysWithoutResponseMemoryDoNotDeadlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, addresses := newMockCluster(1), []string{"first", "second"}
		file := c.addFile(1, maxBufferedBytes+1, 1)
		var gateways []*Gateway
		for index, address := range addresses {
			g := c.startGateway(t, Config{Address: address, GetCacheOwner: func(uint64) link.Caller { return c.getGateway(addresses[1-index]) }})
			g.reader.ResponseMemory.Limit, g.reader.WindowMemory = 0, semaphore.NewWeighted(windowPartBytes)
			// The latency lets the downloads of both gateways take their windows before either is asked.
			c.getGateway(address).(*mockNode).latency.Store(int64(time.Second))
			gateways = append(gateways, g)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		var downloads sync.WaitGroup
		for _, g := range gateways {
			downloads.Go(func() {
				if _, err := readRange(ctx, g, file, 0, -1); err != nil {
					t.Errorf("gateway %s returned %v", g.address, err)
				}
			})
		}
		downloads.Wait()
	})
}

// startSlowDownloads uses up the window memory with downloads of length bytes from peer 1, until the test's cleanup.
func startSlowDownloads(t *testing.T, c *mockCluster, g *Gateway, length int64, count int) {
	g.reader.WindowMemory = semaphore.NewWeighted(windowPartBytes)
	startDownloadsFromSlowHolder(t, c, g, length, count)
}

func startDownloadsFromSlowHolder(t *testing.T, c *mockCluster, g *Gateway, length int64, count int) {
	video := c.addFile(100, 2*maxBufferedBytes, 1)
	c.peers[0].uplink.Store(20_000)
	var downloads sync.WaitGroup
	t.Cleanup(func() {
		downloads.Wait()
		// The mock link finishes the message that it is sending.
		time.Sleep(time.Minute)
	})
	for range count {
		downloads.Go(func() { _, _ = readRange(t.Context(), g, video, 0, length) }) // The cleanup cancels it.
	}
	time.Sleep(time.Second)
}

func TestSlowDownloadsDelayNoPhoto(t *testing.T) {
	for name, responseMemoryBytes := range map[string]int64{"in memory": 64 << 20, "on disk": 0} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				g.reader.ResponseMemory.Limit = responseMemoryBytes
				startSlowDownloads(t, c, g, maxBufferedBytes, 10)
				if limit, used := g.reader.ResponseMemory.Limit, g.reader.ResponseMemory.GetUsed(); used > limit-limit/16 {
					t.Errorf("downloads use %d of %d bytes; expected a sixteenth to stay free", used, limit)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := readRange(ctx, g, c.addFile(1, 500_000, 2), 0, -1)
				testutil.RequireNoError(t, err)
			})
		})
	}
}

func TestSlowDownloadsDelayNoCachedDownload(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, maxBufferedBytes+1, 2)
		content, err := g.Read(t.Context(), file.sha256, 0, -1)
		testutil.RequireNoError(t, err)
		defer content.Close()
		startSlowDownloads(t, c, g, -1, 1)
		startedAt := time.Now()
		if expectRead(t, g, file, nil); time.Since(startedAt) > time.Second {
			t.Errorf("a download that is on the disk took %v; expected at most 1s", time.Since(startedAt))
		}
	})
}

func TestSlowDownloadsLeaveWindowMemoryToOthers(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		startDownloadsFromSlowHolder(t, c, g, -1, 64)
		startedAt := time.Now()
		if expectRead(t, g, c.addFile(1, maxBufferedBytes+1, 2), nil); time.Since(startedAt) > time.Second {
			t.Errorf("a download from a fast holder took %v; expected at most 1s", time.Since(startedAt))
		}
	})
}

func TestWaitForWindowMemoryEnds(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		startSlowDownloads(t, c, g, -1, 1)
		startedAt := time.Now()
		_, err := readRange(t.Context(), g, c.addFile(1, maxBufferedBytes+1, 2), 0, -1)
		if waitTime := time.Since(startedAt); !errors.Is(err, ErrOverloaded) || waitTime > 31*time.Second {
			t.Errorf("the download returned %v after %v; expected %v within 30s", err, waitTime, ErrOverloaded)
		}
	})
}

func TestReturnedHolderIsAskedAgain(t *testing.T) {
	runSimulation(t, 2, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file, stalled, returning := c.addFile(1, 1<<20, 1, 2), c.peers[0], c.peers[1]
		stalled.readDelay.Store(int64(time.Hour))
		returning.isStopped.Store(true)
		defer time.AfterFunc(20*time.Second, func() { returning.isStopped.Store(false) }).Stop()
		startedAt := time.Now()
		if expectRead(t, g, file, nil); time.Since(startedAt) > 22*time.Second {
			t.Errorf("the read took %v; expected it to end soon after the holder's return at 20s", time.Since(startedAt))
		}
	})
}
