package names

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
)

// The shards divide maxBulkConcurrency, which bounds the changes in progress, and so their memory. Each has at least
// minShardBulkConcurrency, which fills a batch of reads.
const (
	maxBulkConcurrency      = 2048
	minShardBulkConcurrency = 64
)

// bulkSlots bounds the changes of all bulk requests in one shard, so that one without a leader delays no other.
type bulkSlots struct {
	slots chan struct{}
	// answerCount counts the changes that have ended with a result.
	answerCount atomic.Uint64
}

func newBulkSlots(shardCount uint32) *bulkSlots {
	return &bulkSlots{slots: make(chan struct{}, max(maxBulkConcurrency/shardCount, minShardBulkConcurrency))}
}

// acquireSlot waits until ctx ends, or until no change has had a result for callTimeout.
func (b *bulkSlots) acquireSlot(ctx context.Context) error {
	for ctx.Err() == nil {
		answerCount := b.answerCount.Load()
		select {
		case b.slots <- struct{}{}:
			return nil
		case <-ctx.Done():
		case <-time.After(callTimeout):
			if b.answerCount.Load() == answerCount {
				return fmt.Errorf("no earlier change of its shard has had a result for %v", callTimeout)
			}
		}
	}
	return ctx.Err()
}

// RunChanges calls change with the index of each of names, and returns the errors by index. The calls run concurrently, so that their
// reads and commands share the Store's calls to each shard. A change that is not begun fails with gateway.ErrUnavailable.
func (s *Store) RunChanges(ctx context.Context, names []Name, change func(index int) error) []error {
	failures, indexes := make([]error, len(names)), map[*shard][]int{}
	shards, err := s.listShards(ctx)
	for index, name := range names {
		if failures[index] = err; err == nil {
			shard := selectShard(shards, name)
			indexes[shard] = append(indexes[shard], index)
		}
	}
	var running sync.WaitGroup
	for shard, indexes := range indexes {
		running.Go(func() {
			var err error
			for _, index := range indexes {
				if err == nil {
					err = shard.bulk.acquireSlot(ctx)
				}
				if err != nil {
					failures[index] = fmt.Errorf("%w: the change was not begun: %w", gateway.ErrUnavailable, err)
					continue
				}
				running.Go(func() {
					defer func() { <-shard.bulk.slots }()
					if failures[index] = change(index); !errors.Is(failures[index], gateway.ErrUnavailable) {
						shard.bulk.answerCount.Add(1)
					}
				})
			}
		})
	}
	running.Wait()
	return failures
}
