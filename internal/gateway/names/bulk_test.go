package names

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func listNamesOfShard(shardIndex, shardCount uint32, count int) (names []Name) {
	for number := 0; len(names) < count; number++ {
		if name := (Name{testBucket, fmt.Sprint(number)}); wire.GetNameShard(name.Bucket, name.Key, shardCount) == shardIndex {
			names = append(names, name)
		}
	}
	return names
}

func TestBulkChangesWaitOnlyForTheirShardAndTheirClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, stalledNames := startCatalogCluster(t, 2, 1).startGateway(t), listNamesOfShard(0, 2, 2*maxBulkConcurrency)
		stalledResult := make(chan []error)
		go func() {
			stalledResult <- store.RunChanges(t.Context(), stalledNames, func(int) error {
				time.Sleep(2 * callTimeout)
				return gateway.ErrUnavailable
			})
		}()
		synctest.Wait()
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		failures := store.RunChanges(ctx, append(stalledNames[:1:1], listNamesOfShard(1, 2, 1)...), func(int) error { return nil })
		if !errors.Is(failures[0], gateway.ErrUnavailable) || failures[1] != nil || time.Since(startTime) != time.Second {
			t.Errorf("the changes returned %v after %v; expected only that of the stalled shard to fail, at its timeout", failures, time.Since(startTime))
		}
		if <-stalledResult; time.Since(startTime) != 2*callTimeout {
			t.Errorf("the stalled shard's changes took %v; expected the time of one", time.Since(startTime))
		}
		// A queue that moves has no timeout.
		if err := errors.Join(store.RunChanges(t.Context(), stalledNames, func(int) error { time.Sleep(callTimeout * 9 / 10); return nil })...); err != nil {
			t.Errorf("slow changes returned %v", err)
		}
	})
}
