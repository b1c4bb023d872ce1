package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// The store answers the state query, which needs no disk, but never syncs a ballot.
func TestColdStartDoesNotAwaitStoreOutsideItsQuorum(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	stopNodes(c.nodes...)
	var wasCancelledEarly atomic.Bool
	c.stores[0].onFence.Store(new(func(ctx context.Context) {
		startTime := time.Now()
		if <-ctx.Done(); time.Since(startTime) < fenceTimeout*9/10 {
			wasCancelledEarly.Store(true)
		}
	}))
	startTime := time.Now()
	startNodes(c.nodes...)
	c.commitCommands(1)
	t.Log("the first commit took", time.Since(startTime))
	testutil.WaitUntil(t, "a fence is cancelled before its timeout", wasCancelledEarly.Load)
	c.verifyReplicas(c.nodes...)
}
