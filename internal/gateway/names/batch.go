package names

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The reads that arrive while a shard has a call in flight share the next call. A read never joins a call that was
// sent before it began, so it stays linearizable.
const (
	// maxReadBatchSize keeps a response of the largest records below the link's message limit.
	maxReadBatchSize = 128
	// maxReadBatchDelay is the longest that a batch waits for the call before it. The leader confirms one round of reads at a time,
	// so a second call is hardly answered sooner. A short delay would make a call for each read whenever an overload lets the leases lapse.
	maxReadBatchDelay = 250 * time.Millisecond
)

// readRequest is a key to read. The leader revokes its object at this gateway only if isCached is set.
type readRequest struct {
	key      string
	isCached bool
}

type readResult struct {
	value []byte
	// cursor is nil if the value must not be cached.
	cursor           *wire.NameCursor
	leaderTime       *wire.LeaderTime
	directoryVersion uint64
	err              error
}

// readRecord decodes the current value of key into record, and reports whether the key exists.
func (s *shard) readRecord(ctx context.Context, key []byte, record proto.Message) (bool, error) {
	return s.readValue(ctx, key).decodeInto(record)
}

func (s *shard) readValue(ctx context.Context, key []byte) readResult {
	return s.loadValue(ctx, readRequest{key: string(key)})
}

func (s *shard) loadValue(ctx context.Context, request readRequest) readResult {
	if err := s.waiters.beginWait(); err != nil {
		return readResult{err: err}
	}
	result, ok := s.reads.Load(ctx, request)
	if !ok {
		result.err = fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
	}
	s.waiters.endWait(result.err == nil)
	return result
}

func (r readResult) decodeInto(record proto.Message) (isFound bool, err error) {
	if r.err != nil || len(r.value) == 0 {
		return false, r.err
	}
	return true, decodeRecord(r.value, record)
}

// readValues takes a nil cache if no key is cached.
func (s *shard) readValues(ctx context.Context, cache *objectCache, keys []readRequest) []readResult {
	request, results := &wire.GetNamesRequest{Shard: s.index, Keys: make([][]byte, len(keys))}, make([]readResult, len(keys))
	for index, key := range keys {
		if request.Keys[index] = []byte(key.key); key.isCached {
			request.GatewayId, request.CachedIndexes = cache.leases.GetGatewayID(), append(request.CachedIndexes, uint32(index))
		}
	}
	response, err := callShard(ctx, s, wire.GetNames, request)
	if err == nil && len(response.Values) != len(keys) {
		err = fmt.Errorf("shard %d returned %d values for %d keys", s.index, len(response.Values), len(keys))
	}
	for index := range results {
		if results[index].err = err; err == nil {
			results[index] = readResult{
				value: response.Values[index], cursor: response.Cursor,
				leaderTime: response.LeaderTime, directoryVersion: response.DirectoryVersion,
			}
		}
	}
	return results
}
