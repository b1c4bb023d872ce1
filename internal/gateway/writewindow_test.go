package gateway

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestBackgroundWritesToASlowPeerDelayNoUpload(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// Four uploads' parts for the slow peer would take all buffers.
		allBuffers := g.WriteBuffers
		g.WriteBuffers = semaphore.NewWeighted(4 * peerwrite.PartWindow * wire.PartSize)
		c.peers[3].downlink.Store(200_000)
		for seed := range uint64(8) {
			startedAt := time.Now()
			if expectStore(t, g, c.generateFile(seed, maxBufferedBytes+1), true); time.Since(startedAt) > time.Second {
				t.Errorf("upload %d took %v beside three unlimited holders", seed, time.Since(startedAt))
			}
		}
		time.Sleep(time.Hour)
		synctest.Wait() // Orders the finished writes' use of the field before its assignment.
		g.WriteBuffers = allBuffers
	})
}

func TestBackloggedPeerReceivesAPartOfEveryBegunFileInTime(t *testing.T) {
	// A peer discards a file that receives no part for peerWriteTimeout.
	const peerWriteTimeout, partTime = 2 * time.Minute, 3 * time.Second
	runSimulation(t, 1, withoutCache, func(t *testing.T, _ *mockCluster, g *Gateway) {
		downlink := semaphore.NewWeighted(1)
		var files sync.WaitGroup
		for range 100 {
			files.Go(func() {
				var progress health.FileWrite
				var receivedAt time.Time
				testutil.RequireNoError(t, peerwrite.TransferParts(t.Context(), 6*peerwrite.PartBytes, nil, func(ctx context.Context, _ int64) error {
					return g.health.GetPeer(1).RunWrite(ctx, wire.PartSize, &progress, func() error {
						if err := downlink.Acquire(ctx, 1); err != nil {
							return err
						}
						defer downlink.Release(1)
						if time.Sleep(partTime); !receivedAt.IsZero() && time.Since(receivedAt) > peerWriteTimeout {
							t.Errorf("a file received no part for %v", time.Since(receivedAt))
						}
						receivedAt = time.Now()
						return nil
					})
				}))
			})
			time.Sleep(time.Millisecond)
		}
		files.Wait()
	})
}

func TestUploadReachesPeersWithSlowDownlinks(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		for _, peer := range c.peers {
			peer.downlink.Store(100_000)
		}
		expectStore(t, g, c.generateFile(1, 4*peerwrite.PartBytes), true)
	})
}
