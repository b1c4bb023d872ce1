package link

import (
	"runtime"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
)

const (
	// A batch is the frames of one write to the socket. Its size adapts to the link, because an urgent frame waits
	// for the batch before it. The largest fits in one 64 KiB packet of the kernel, so that it arms no pacing timer.
	minBatchSize     = 4 << 10
	initialBatchSize = 2 * recordSize
	maxBatchSize     = 3 * recordSize
	fastWriteTime    = 5 * time.Millisecond
	slowWriteTime    = 50 * time.Millisecond

	// minCallsToYield is the number of calls in progress from which the writer yields before a small batch.
	minCallsToYield = 4

	// A goroutine that has queued a message writes at most this much itself, and leaves the rest to a new goroutine.
	maxCallerWriteBytes = 128 << 10
	maxReaderWriteBytes = 2 << 20

	// bufferSize is the length of a read from the socket. It also holds the TLS records of any batch.
	bufferSize = 128 << 10
)

// socketBuffers lends buffers for the duration of one read or write, so that an idle connection holds none.
var socketBuffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// startWriterLocked makes sure that a goroutine sends the queue. An idle connection has no writer goroutine.
func (c *Conn) startWriterLocked() {
	if c.claimWriterLocked() {
		go c.runWriter()
	}
}

// claimWriterLocked reports whether the caller has become responsible for calling runWriter or writeInline.
func (c *Conn) claimWriterLocked() bool {
	if c.isWriting || c.err != nil {
		c.share.signal()
		return false
	}
	c.isWriting = true
	c.tasks.Add(1)
	return true
}

// runWriter sends batches until the queue is empty. Messages that are queued during a write share the next one.
func (c *Conn) runWriter() {
	goroutine.GrowStack()
	for {
		if len(c.transport.unsent) > 0 {
			c.finishBatch()
		}
		if c.canGrowBatch() {
			runtime.Gosched()
		}
		if size, delay := c.startBatch(); delay > 0 {
			c.share.wait(delay, c.done)
		} else if size == 0 {
			return
		}
	}
}

// writeInline is runWriter for a goroutine that must not wait. It passes the work to a new goroutine when the socket or
// the uplink is full, or after maxBytes.
func (c *Conn) writeInline(maxBytes int) {
	for maxBytes > 0 && len(c.transport.unsent) == 0 {
		size, delay := c.startBatch()
		if delay > 0 {
			break
		}
		if size == 0 {
			return
		}
		maxBytes -= size
	}
	go c.runWriter()
}

// canGrowBatch reports whether other calls are in progress and the next batch has room for their messages. Yielding
// to their goroutines first saves system calls.
func (c *Conn) canGrowBatch() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.canGrowBatchLocked()
}

func (c *Conn) canGrowBatchLocked() bool {
	return len(c.outgoing)+len(c.incoming) >= minCallsToYield && c.queue.size > 0 && c.queue.size < c.batchSize/2
}

// takeBatch returns frames to write, or a time to wait for the uplink, or neither when the writer must stop.
func (c *Conn) takeBatch() (*batch, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting, uplink := c.queue.getDemand(), c.options.Uplink
	if waiting == (demand{}) {
		uplink.withdraw(&c.share)
		c.isWriting = false
		c.tasks.Done()
		return nil, 0
	}
	waiting.deadline = c.queue.updateRanks()
	var next *batch
	hasBulk := false
	fill := func(budget int, allowBulk bool, balance *reservedBalance) int {
		next, c.queue.uplinkBalance = batchPool.Get().(*batch), balance
		hasBulk = c.queue.fill(next, min(budget, c.batchSize), allowBulk, c.finishMessageLocked)
		return next.computeWireSize()
	}
	if uplink == nil {
		fill(c.batchSize, true, nil)
		return next, 0
	}
	now := time.Now()
	delay := uplink.send(&c.share, waiting, now, fill)
	if hasBulk && uplink.isAdaptive {
		c.markBatchLocked(next, now)
	}
	return next, delay
}

// startBatch sends as much of the next batch as needs no wait. Its results are those of takeBatch.
func (c *Conn) startBatch() (size int, delay time.Duration) {
	next, delay := c.takeBatch()
	if next == nil {
		return 0, delay
	}
	defer next.release()
	c.isBatchFull = next.size >= c.batchSize
	if err := c.transport.startBatch(c.stream, next); err != nil {
		c.fail(err)
	} else if len(c.transport.unsent) == 0 {
		c.adaptBatchSize(0)
	}
	return next.size, 0
}

func (c *Conn) finishBatch() {
	start := time.Now()
	if err := c.transport.finishBatch(); err != nil {
		c.fail(err)
	}
	c.adaptBatchSize(time.Since(start))
}

func (c *Conn) adaptBatchSize(waitTime time.Duration) {
	if waitTime > slowWriteTime {
		c.batchSize = max(c.batchSize/2, minBatchSize)
	} else if waitTime < fastWriteTime && c.isBatchFull {
		c.batchSize = min(c.batchSize*2, maxBatchSize)
	}
}
