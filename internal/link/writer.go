package link

import (
	"runtime"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/goroutine"
)

const (
	// A batch is the frames of one write to the socket. Its size adapts to the link, because an urgent frame waits
	// for the batch before it.
	minBatchSize     = 4 << 10
	initialBatchSize = 32 << 10
	maxBatchSize     = 128 << 10
	fastWriteTime    = 5 * time.Millisecond
	slowWriteTime    = 50 * time.Millisecond

	// minCallsToYield is the number of calls in progress from which the writer yields before a small batch.
	minCallsToYield = 4

	// writeTimeout closes a connection whose remote side does not read, which releases its queued responses.
	writeTimeout = time.Minute

	// bufferSize leaves room for a batch's last frame and for the overhead of TLS records.
	bufferSize = maxBatchSize + 2<<10
)

// bufferPool lends buffers for the duration of one read or write, so that an idle connection holds none.
var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// startWriterLocked makes sure that a goroutine sends the queue. An idle connection has no writer goroutine.
func (c *Conn) startWriterLocked() {
	if c.claimWriterLocked() {
		c.tasks.Go(c.runWriter)
	}
}

// claimWriterLocked reports whether the caller has become responsible for calling runWriter.
func (c *Conn) claimWriterLocked() bool {
	if c.isWriting || c.err != nil {
		c.share.signal()
		return false
	}
	c.isWriting = true
	return true
}

// runWriter sends batches until the queue is empty. Messages that are queued during a write share the next one.
func (c *Conn) runWriter() {
	goroutine.GrowStack()
	for {
		if c.canGrowBatch() {
			runtime.Gosched()
		}
		buffer := bufferPool.Get().(*[bufferSize]byte)
		batch, delay := c.takeBatch(buffer[:0])
		if len(batch) > 0 {
			c.writeBatch(batch)
		}
		bufferPool.Put(buffer)
		if delay > 0 {
			c.share.wait(delay, c.done)
		} else if len(batch) == 0 {
			return
		}
	}
}

// canGrowBatch reports whether other calls are in progress and the next batch has room for their messages. Yielding
// to their goroutines first saves system calls.
func (c *Conn) canGrowBatch() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.outgoing)+len(c.incoming) >= minCallsToYield && c.queue.size > 0 && c.queue.size < c.batchSize/2
}

// takeBatch returns frames to write, or a time to wait for the uplink, or neither when the writer must stop.
func (c *Conn) takeBatch(batch []byte) ([]byte, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting, uplink := c.queue.getDemand(), c.options.Uplink
	if waiting == (demand{}) {
		uplink.withdraw(&c.share)
		c.isWriting = false
		return nil, 0
	}
	if !uplink.isLimited() {
		return c.queue.fill(batch, c.batchSize, true, c.finishMessageLocked), 0
	}
	delay := uplink.send(&c.share, waiting, time.Now(), func(budget int, allowBulk bool) int {
		batch = c.queue.fill(batch, min(budget, c.batchSize), allowBulk, c.finishMessageLocked)
		return computeWireSize(len(batch))
	})
	return batch, delay
}

func (c *Conn) writeBatch(batch []byte) {
	start := time.Now()
	if err := c.transport.writeCoalesced(c.stream, batch, start.Add(writeTimeout)); err != nil {
		c.fail(err)
		return
	}
	if elapsed := time.Since(start); elapsed > slowWriteTime {
		c.batchSize = max(c.batchSize/2, minBatchSize)
	} else if elapsed < fastWriteTime && len(batch) >= c.batchSize {
		c.batchSize = min(c.batchSize*2, maxBatchSize)
	}
}

// computeWireSize returns the length of the TLS 1.3 records that carry size bytes.
func computeWireSize(size int) int {
	const recordSize, recordOverhead = 16 << 10, 22
	return size + (size+recordSize-1)/recordSize*recordOverhead
}
