package names

import (
	"context"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// computeShardLimit returns how many of count entries to ask each shard for. Keys are spread evenly by their hash.
func computeShardLimit(count int, shards []*shard) int { return min(count, count/len(shards)*5/4+16) }

// SearchObjects examines a bounded number of a bucket's keys, and returns those that match filter. The search continues
// after nextAfter unless that is empty, also if entries is empty. options.Delimiter is ignored.
func (s *Store) SearchObjects(ctx context.Context, bucket string, options ListOptions, filter *wire.ObjectFilter) (entries []Entry, nextAfter string, err error) {
	_, shards, err := s.readBucket(ctx, bucket)
	if err != nil {
		return nil, "", err
	}
	pages := make([]*wire.SearchObjectsResponse, len(shards))
	if err := visitShards(ctx, shards, func(ctx context.Context, shard *shard) (err error) {
		pages[shard.index], err = callShard(ctx, shard, wire.SearchObjects, &wire.SearchObjectsRequest{
			Shard: shard.index, Bucket: bucket, Prefix: options.Prefix, After: options.After, Filter: filter, Limit: uint32(computeShardLimit(options.Limit, shards)),
		})
		return err
	}); err != nil {
		return nil, "", err
	}
	for _, page := range pages {
		if page.LastKey != "" && (nextAfter == "" || page.LastKey < nextAfter) {
			nextAfter = page.LastKey
		}
	}
	for _, page := range pages {
		for _, found := range page.Objects {
			if nextAfter == "" || found.Key <= nextAfter {
				entries = append(entries, Entry{Key: found.Key, Object: found.Object})
			}
		}
	}
	slices.SortFunc(entries, func(first, second Entry) int { return strings.Compare(first.Key, second.Key) })
	if len(entries) > options.Limit {
		entries, nextAfter = entries[:options.Limit], entries[options.Limit-1].Key
	}
	return entries, nextAfter, nil
}
