package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCongestedGatewayRepeatsFewRequests(t *testing.T) {
	const peerCount, holderCount, readCount = 400, 8, 300
	runSimulation(t, peerCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		var meanDelay, requestCount atomic.Int64
		for _, peer := range c.peers {
			peer.mux.WrapHandler(wire.Read.ID, func(handler link.Caller) link.CallerFunc {
				return func(ctx context.Context, request link.Request) (link.Response, error) {
					// The delay varies from a quarter to seven quarters of its mean.
					syncutil.Sleep(ctx, time.Duration(meanDelay.Load()*(1+requestCount.Add(1)%7)/4))
					return handler.Call(ctx, request)
				}
			})
		}
		seed := uint64(0)
		countRequests := func(delay time.Duration) int64 {
			meanDelay.Store(int64(delay))
			requestCount.Store(0)
			var readers sync.WaitGroup
			for range readCount {
				seed++
				file := c.addFile(seed, 1000, c.ListOnlinePeers()[seed*holderCount%peerCount:][:holderCount]...)
				readers.Go(func() { expectRead(t, g, file, nil) })
				time.Sleep(10 * time.Millisecond)
			}
			readers.Wait()
			return requestCount.Load()
		}
		countRequests(20 * time.Millisecond)
		countRequests(800 * time.Millisecond)
		// The choice of holders is random, so the share of one round varies by about a percent.
		const roundCount = 5
		var count int64
		for range roundCount {
			count += countRequests(800 * time.Millisecond)
		}
		if count > roundCount*readCount*106/100 {
			t.Errorf("%d reads sent %d requests, although all holders were late", roundCount*readCount, count)
		}
	})
}
