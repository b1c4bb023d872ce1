package read

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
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
func (r *Reader) tryAcquireTransferMemory(size int64) bool {
	return r.ResponseMemory.GetUsed()+size <= r.getTransferMemoryLimit() && r.ResponseMemory.TryAcquire(size)
}

// tryAcquireResponseMemory reserves size bytes until the response is closed.
func (c *Content) tryAcquireResponseMemory(size int64) bool {
	tryAcquire := c.reader.ResponseMemory.TryAcquire
	if c.isDownload() {
		tryAcquire = c.reader.tryAcquireTransferMemory
	}
	if !tryAcquire(size) {
		return false
	}
	c.reservedBytes += size
	return true
}

// acquireWindowMemory returns the pool from which it took size bytes. Without mayWait, that is nil if none is free.
func (c *Content) acquireWindowMemory(ctx context.Context, size int64, mayWait bool) (*semaphore.Weighted, error) {
	pool := c.reader.WindowMemory
	if pool.TryAcquire(size) {
		return pool, nil
	}
	if !mayWait {
		return nil, nil
	}
	if !c.isDownload() {
		pool = c.reader.photoWindowMemory
	}
	waitCtx, cancel := context.WithTimeout(ctx, windowMemoryTimeout)
	defer cancel()
	switch {
	case pool.Acquire(waitCtx, size) == nil:
		return pool, nil
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%w: %w", fetch.ErrUnavailable, ctx.Err())
	}
	return nil, fmt.Errorf("%w: other responses have used the gateway's memory for %v", fetch.ErrOverloaded, windowMemoryTimeout)
}
