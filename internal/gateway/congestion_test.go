package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCongestedGatewayRepeatsFewRequests(t *testing.T) {
	t.Parallel()
	const readCount = 300
	// The choice of holders is random, so a single round exceeds the limit in rare runs.
	var firstCounts []int64
	for _, roundCount := range []int64{1, 1, 5} {
		firstCount, totalCount := countCongestedRequests(t, readCount, roundCount)
		if firstCounts = append(firstCounts, firstCount); roundCount > 1 && totalCount > roundCount*readCount*106/100 {
			t.Errorf("%d reads sent %d requests, although all holders were late", roundCount*readCount, totalCount)
		}
	}
	if slices.Sort(firstCounts); firstCounts[1] > readCount*106/100 {
		t.Errorf("the first %d reads after the onset sent %v requests; expected a median of at most 6%% more", readCount, firstCounts)
	}
}

// countCongestedRequests returns the requests of the first round after a congestion's onset, and of all roundCount rounds.
func countCongestedRequests(t *testing.T, readCount, roundCount int64) (firstCount, totalCount int64) {
	const peerCount, holderCount = 400, 8
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(peerCount)
		g := c.startGateway(t, withoutCache)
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
		firstCount = countRequests(800 * time.Millisecond)
		totalCount = firstCount
		for range roundCount - 1 {
			totalCount += countRequests(800 * time.Millisecond)
		}
	})
	return firstCount, totalCount
}
