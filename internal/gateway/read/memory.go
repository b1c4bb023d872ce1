package read

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// A response waits for its client in response memory, which is never waited for. One that does not fit goes to the
// disk through window memory, which it holds while it waits for holders or for another gateway. Another gateway's
// request therefore never uses window memory: two gateways could each hold what the other one's answer needs.
const (
	responseMemoryBytes = 512 << 20
	// Downloads and read-ahead leave a sixteenth of the response memory to other responses.
	photoMemoryDivisor = 16
	// Downloads use only windowMemoryBytes, so slow ones delay no photo.
	windowMemoryBytes      = 512 << 20
	photoWindowMemoryBytes = 64 << 20
	// A cached part waits for no holder, so it has a pool that slow holders cannot occupy.
	cachedWindowMemoryBytes = 64 << 20
	// A response loads several parts at a time only while all responses use at most maxParallelWindowBytes.
	maxParallelWindowBytes = windowMemoryBytes / 2
	// windowMemoryTimeout bounds the wait for the memory of one part.
	windowMemoryTimeout = 30 * time.Second
)

// isDownload distinguishes the responses that may take long from photos and players' ranges.
func (c *Content) isDownload() bool {
	return c.Length >= minBulkBytes || c.IsBulk
}

func (r *Reader) getTransferMemoryLimit() int64 {
	return r.ResponseMemory.Limit - r.ResponseMemory.Limit/photoMemoryDivisor
}

// tryAcquireTransferMemory reserves size bytes of ResponseMemory for a download or for read-ahead.
func (r *Reader) tryAcquireTransferMemory(client fairshare.Client, size int64) bool {
	return r.ResponseMemory.TryAcquireWithin(client, size, r.getTransferMemoryLimit())
}

// tryAcquireResponseMemory reserves size bytes until the response is closed.
func (c *Content) tryAcquireResponseMemory(size int64) bool {
	tryAcquire := c.reader.ResponseMemory.TryAcquire
	if c.isDownload() {
		tryAcquire = c.reader.tryAcquireTransferMemory
	}
	if !tryAcquire(c.client, size) {
		return false
	}
	c.reservedBytes += size
	return true
}

// acquireWindowMemory returns the pool from which it took the length of chunks. If the response holds other parts, so
// that mayWait is false, the pool can be nil.
func (c *Content) acquireWindowMemory(ctx context.Context, chunks crypt.ChunkRange, mayWait bool) (pool *semaphore.Weighted, err error) {
	r, size := c.reader, chunks.GetPlainLength(c.FileSize)
	switch {
	case !mayWait && r.usedWindowBytes.Load()+size > maxParallelWindowBytes:
		return nil, nil
	case r.WindowMemory.TryAcquire(size):
		pool = r.WindowMemory
	case !mayWait:
		return nil, nil
	default:
		pool = c.selectWindowPool(ctx, chunks)
		if err := waitForWindowMemory(ctx, pool, size); err != nil {
			return nil, err
		}
	}
	r.usedWindowBytes.Add(size)
	return pool, nil
}

func (r *Reader) releaseWindowMemory(pool *semaphore.Weighted, size int64) {
	r.usedWindowBytes.Add(-size)
	pool.Release(size)
}

// selectWindowPool returns the pool for which a part waits while WindowMemory is full.
func (c *Content) selectWindowPool(ctx context.Context, chunks crypt.ChunkRange) *semaphore.Weighted {
	r, query := c.reader, Request{Offset: chunks.GetPlainOffset(), Length: chunks.GetPlainLength(c.FileSize)}
	switch {
	case r.containsChunks(&c.file, chunks):
		return r.cachedWindowMemory
	case !c.isDownload():
		return r.photoWindowMemory
	case r.GetOwner != nil && r.queryOwnerCache(ctx, &c.file, &query):
		return r.cachedWindowMemory
	}
	return r.WindowMemory
}

func waitForWindowMemory(ctx context.Context, pool *semaphore.Weighted, size int64) error {
	waitCtx, cancel := context.WithTimeout(ctx, windowMemoryTimeout)
	defer cancel()
	switch {
	case pool.Acquire(waitCtx, size) == nil:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("%w: %w", fetch.ErrUnavailable, ctx.Err())
	}
	return fmt.Errorf("%w: other responses have used the gateway's memory for %v", fetch.ErrOverloaded, windowMemoryTimeout)
}
