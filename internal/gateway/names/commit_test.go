package names

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFenceIsReadDuringTheWaitForADisconnect(t *testing.T) {
	const readTime, waitTime = 30 * time.Millisecond, 80 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := &mockCluster{shard: link.NewMux()}
		wire.GetNames.Handle(cluster.shard, func(_ context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
			time.Sleep(readTime)
			return &wire.GetNamesResponse{Values: make([][]byte, len(request.Keys))}, nil
		})
		store := New(Config{Cluster: cluster})
		defer store.Close()
		shard, err := store.findShard(t.Context(), Name{testBucket, "photo"})
		testutil.RequireNoError(t, err)
		for _, disconnectDelay := range []time.Duration{waitTime - 1, waitTime + 1} {
			ctx, cancel := context.WithTimeout(t.Context(), disconnectDelay)
			start := time.Now()
			_, _, err := store.readFence(ctx, shard, start.Add(waitTime))
			if cancel(); (err != nil) != (disconnectDelay < waitTime) || time.Since(start) > waitTime {
				t.Errorf("with a disconnect after %v, the fence took %v and returned %v; expected a wait of %v", disconnectDelay, time.Since(start), err, waitTime)
			}
		}
	})
}
