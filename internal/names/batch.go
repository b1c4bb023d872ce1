package names

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// A shard has at most readBatchConcurrency read calls in flight, and the reads that arrive meanwhile share the next
// call. A read never joins a call that was sent before it began, so it stays linearizable.
const (
	readBatchConcurrency = 8
	// maxReadBatchSize keeps a response of the largest records below the link's message limit.
	maxReadBatchSize = 128
)

type pendingRead struct {
	ctx   context.Context
	key   []byte
	value []byte
	err   error
	done  chan struct{}
}

// readRecord decodes the current value of key into record, and reports whether the key exists.
func (s *Store) readRecord(ctx context.Context, shard *shard, key []byte, record proto.Message) (bool, error) {
	read := &pendingRead{ctx: ctx, key: key, done: make(chan struct{})}
	for queue := shard.reads; ; queue = nil {
		select {
		case queue <- read:
		case <-read.done:
			if read.err != nil || len(read.value) == 0 {
				return false, read.err
			}
			return true, decodeRecord(read.value, record)
		case <-ctx.Done():
			return false, fmt.Errorf("%w: %w", gateway.ErrUnavailable, ctx.Err())
		case <-s.ctx.Done():
			return false, fmt.Errorf("%w: the gateway is stopping", gateway.ErrUnavailable)
		}
	}
}

func (s *shard) sendReadBatches(ctx context.Context) {
	var batch []*pendingRead
	for {
		select {
		case first := <-s.reads:
			batch = s.drainReads(append(batch[:0], first))
		case <-ctx.Done():
			return
		}
		request := &wire.GetNamesRequest{Shard: s.index, Keys: make([][]byte, len(batch))}
		for index, read := range batch {
			request.Keys[index] = read.key
		}
		response, err := callShard(ctx, s, wire.GetNames, request)
		if err == nil && len(response.Values) != len(batch) {
			err = fmt.Errorf("shard %d returned %d values for %d keys", s.index, len(response.Values), len(batch))
		}
		for index, read := range batch {
			if read.err = err; err == nil {
				read.value = response.Values[index]
			}
			close(read.done)
		}
		clear(batch)
	}
}

// drainReads appends the queued reads whose callers still wait.
func (s *shard) drainReads(batch []*pendingRead) []*pendingRead {
	for len(batch) < maxReadBatchSize {
		select {
		case read := <-s.reads:
			if read.ctx.Err() == nil {
				batch = append(batch, read)
			}
		default:
			return batch
		}
	}
	return batch
}
