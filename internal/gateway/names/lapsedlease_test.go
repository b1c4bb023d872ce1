package names

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// lapsingCatalog discards lease renewals while expiringShard is set, and delays LookupObjects until that shard's lease has expired.
type lapsingCatalog struct {
	*countingCatalog
	expiringShard   atomic.Pointer[cachedShard]
	lateAnswerCount atomic.Int64
}

func (c *lapsingCatalog) GetLeader(groupID uint32) link.Caller {
	return c.GetPolledCoordinator(c.GetLeaderAddress(groupID), false)
}

func (c *lapsingCatalog) GetPolledCoordinator(address string, isPolled bool) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		response, err := c.countingCatalog.GetPolledCoordinator(address, isPolled).Call(ctx, request)
		switch shard := c.expiringShard.Load(); {
		case shard == nil || err != nil:
		case request.Method == wire.RenewNameLeases.ID:
			return link.Response{}, link.Errorf(link.CodeUnavailable, "the renewal was lost")
		case request.Method == wire.LookupObjects.ID:
			for shard.lease.IsValid() {
				if !syncutil.Sleep(ctx, time.Millisecond) {
					return link.Response{}, ctx.Err()
				}
			}
			c.lateAnswerCount.Add(1)
		}
		return response, err
	})
}

// Only the lease shows that the sender of a LookupObjects response is still the leader. GetNames confirms the leadership itself.
func TestLookupThatOutlastsItsLeaseIsConfirmed(t *testing.T) {
	for name, expectedCount := range map[string]int{"valid lease": 0, "expired lease": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := &lapsingCatalog{countingCatalog: startCountingCatalog(t)}
				store := New(Config{Cluster: c, CacheBytes: 1 << 20})
				defer store.Close()
				_, err := store.Stat(t.Context(), makeArchiveName(0))
				testutil.RequireNoError(t, err)
				time.Sleep(time.Second + 100*time.Millisecond)

				shard, err := store.findShard(t.Context(), makeArchiveName(1))
				testutil.RequireNoError(t, err)
				if expectedCount > 0 {
					c.expiringShard.Store(&store.cache.Load().shards[shard.index])
				}
				counts := c.countCallsDuring(func() { _, err = store.Stat(t.Context(), makeArchiveName(1)) })
				testutil.RequireNoError(t, err)
				if counts[wire.LookupObjects.ID] != 1 || c.lateAnswerCount.Load() != int64(expectedCount) {
					t.Fatalf("LookupObjects had %d calls and %d late answers; expected 1 and %d", counts[wire.LookupObjects.ID], c.lateAnswerCount.Load(), expectedCount)
				}
				if count := counts[wire.GetNames.ID]; count != expectedCount {
					t.Errorf("GetNames was called %d times; expected %d", count, expectedCount)
				}
			})
		})
	}
}
