package names

import (
	"context"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Usage is what a bucket holds. Equal content counts once for each name.
type Usage struct {
	*wire.BucketUsage
	// QuotaBytes is nil without a quota.
	QuotaBytes *int64
}

// readUsage sums one linearizable read of each shard, which concurrent calls share.
func (s *Store) readUsage(ctx context.Context, bucket string) (*wire.BucketUsage, error) {
	shards, err := s.listShards(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	total := &wire.BucketUsage{}
	return total, visitShards(ctx, shards, func(ctx context.Context, shard *shard) error {
		usage := &wire.BucketUsage{}
		_, err := shard.readRecord(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE, bucket), usage)
		mutex.Lock()
		defer mutex.Unlock()
		total.AddUsage(usage)
		return err
	})
}

// GetUsage reads counters, so its time does not depend on the bucket's size. A deleted bucket is found while it has retained versions.
func (s *Store) GetUsage(ctx context.Context, bucket string) (Usage, error) {
	if err := s.checkNameIndex(ctx); err != nil {
		return Usage{}, err
	}
	usage, err := s.readUsage(ctx, bucket)
	if err == nil && usage.VersionCount == 0 {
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
			addUsage(string(key[1:]), usage)
			return nil
		})
	})
}
