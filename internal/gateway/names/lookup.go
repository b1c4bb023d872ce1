package names

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxLookupBatchDelay is the longest that a batch waits for the call before it, which may be held up by the election of one shard.
const maxLookupBatchDelay = 10 * time.Millisecond

// objectKey is an encoded key of the table of objects, and its shard.
type objectKey struct {
	shard *shard
	key   string
}

// objectBatcher merges the lookups for all shards that one coordinator is presumed to lead.
type objectBatcher = batch.Batcher[objectKey, readResult]

// lookUpUnderLease returns an object that was current at some time during the call, or nil. It handles only the common case, an object
// that exists and may be cached, which needs no confirmation of the shard's leadership.
func (s *Store) lookUpUnderLease(ctx context.Context, shard *shard, name Name, key string) *Object {
	cache := s.cache.Load()
	if cache == nil || !cache.shards[shard.index].lease.IsValid() {
		return nil
	}
	if shard.waiters.beginWait() != nil {
		return nil
	}
	result, isAnswered := s.getObjectBatcher(s.config.Cluster.GetLeaderAddress(wire.GetShardGroup(shard.index))).Load(ctx, objectKey{shard, key})
	shard.waiters.endWait(isAnswered)
	object := &Object{}
	if isFound, err := result.decodeInto(object); isFound && err == nil && cache.putObject(shard.index, name, object, result.cursor) {
		return object
	}
	return nil
}

func (s *Store) getObjectBatcher(address string) *objectBatcher {
	found, ok := s.objectBatchers.Load(address)
	if !ok {
		b := &objectBatcher{Call: s.lookUpObjects, Go: s.readers.Go, MaxSize: wire.MaxObjectLookupSize, MaxDelay: maxLookupBatchDelay}
		if s.config.Files != nil {
			b.GetMinSize, b.MinInterval = s.config.Files.ComputeMinLookupBatchSize, locate.MinLookupInterval
		}
		found, _ = s.objectBatchers.LoadOrStore(address, b)
	}
	return found.(*objectBatcher)
}

// lookUpObjects returns nil if the call fails. A leader that does not answer within a lease's duration has not renewed the lease either.
func (s *Store) lookUpObjects(keys []objectKey) []readResult {
	request := &wire.LookupObjectsRequest{GatewayId: s.cache.Load().leases.GetGatewayID(), Shards: make([]uint32, len(keys)), Keys: make([][]byte, len(keys))}
	for index, key := range keys {
		request.Shards[index], request.Keys[index] = key.shard.index, []byte(key.key)
	}
	s.lookups.Add(float64(len(keys)))
	ctx, cancel := context.WithTimeout(s.ctx, lease.Names.Duration)
	defer cancel()
	response, err := wire.LookupObjects.Call(ctx, keys[0].shard.leader, request)
	if err != nil || len(response.Values) != len(keys) || len(response.SequenceIds) != len(keys) || len(response.RevocationCounts) != len(keys) {
		return nil
	}
	results := make([]readResult, len(keys))
	for index, value := range response.Values {
		results[index] = readResult{value: value, cursor: &wire.NameCursor{SequenceId: response.SequenceIds[index], RevocationCount: response.RevocationCounts[index]}}
	}
	return results
}
