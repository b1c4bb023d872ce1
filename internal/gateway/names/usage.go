package names

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Usage is what a bucket holds. Equal content counts once for each name, except that SumBytes counts a charge once.
type Usage struct {
	*wire.BucketUsage
	// QuotaBytes is nil without a quota.
	QuotaBytes *int64
}

// maxUsageBatchDelay is the longest that a reading of all shards waits for the one before it.
const maxUsageBatchDelay = 100 * time.Millisecond

// usageResult has a bucket's usage in each shard.
type usageResult struct {
	usages []*wire.BucketUsage
	err    error
}

// readShardUsages makes one linearizable read of each shard, which concurrent calls share. The caller must not modify the result.
// It requires that listShards has succeeded.
func (s *Store) readShardUsages(ctx context.Context, bucket string) ([]*wire.BucketUsage, error) {
	result, ok := s.usageReads.Load(ctx, bucket)
	if !ok {
		return nil, fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
	}
	return result.usages, result.err
}

func (s *Store) readUsageBatch(buckets []string) []usageResult {
	shards, results := *s.shards.Load(), make([]usageResult, len(buckets))
	keys := []readRequest{{key: string(wire.MakeNameKey(wire.NameTable_NAME_TABLE_INDEX_STATE))}}
	for index, bucket := range buckets {
		keys = append(keys, readRequest{key: string(wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE, bucket))})
		results[index].usages = make([]*wire.BucketUsage, len(shards))
	}
	err := visitShards(s.ctx, shards, func(ctx context.Context, shard *shard) error {
		values := shard.readValues(ctx, nil, keys)
		err := shard.checkIndexState(values[0])
		for index := 0; index < len(results) && err == nil; index++ {
			results[index].usages[shard.index] = &wire.BucketUsage{}
			_, err = values[1+index].decodeInto(results[index].usages[shard.index])
		}
		return err
	})
	for index := range results {
		results[index].err = err
	}
	return results
}

// GetUsage reads counters, so its time does not depend on the bucket's size. A deleted bucket is found while it has retained versions.
func (s *Store) GetUsage(ctx context.Context, bucket string) (Usage, error) {
	if _, err := s.listShards(ctx); err != nil {
		return Usage{}, err
	}
	usages, err := s.readShardUsages(ctx, bucket)
	if err != nil {
		return Usage{}, err
	}
	usage := &wire.BucketUsage{}
	for _, shardUsage := range usages {
		usage.AddUsage(shardUsage)
	}
	if usage.VersionCount == 0 {
		_, _, err = s.readBucket(ctx, bucket)
	}
	return Usage{usage, s.getDirectory().GetQuota(bucket)}, err
}

// ListUsage is GetUsage for every bucket.
func (s *Store) ListUsage(ctx context.Context) (map[string]Usage, error) {
	if err := s.checkNameIndex(ctx); err != nil {
		return nil, err
	}
	buckets, err := s.ListBuckets(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	totals := map[string]Usage{}
	addUsage := func(bucket string, usage *wire.BucketUsage) {
		mutex.Lock()
		defer mutex.Unlock()
		if totals[bucket].BucketUsage == nil {
			totals[bucket] = Usage{&wire.BucketUsage{}, s.getDirectory().GetQuota(bucket)}
		}
		totals[bucket].AddUsage(usage)
	}
	for _, bucket := range buckets {
		addUsage(bucket.Name, &wire.BucketUsage{})
	}
	return totals, visitShards(ctx, *s.shards.Load(), func(ctx context.Context, shard *shard) error {
		return scanRecords(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE), func(key []byte, usage *wire.BucketUsage) error {
			// A credit outlasts its bucket.
			if usage.Credit = nil; proto.Size(usage) > 0 {
				addUsage(string(key[1:]), usage)
			}
			return nil
		})
	})
}
