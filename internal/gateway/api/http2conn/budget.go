package http2conn

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

const (
	// A request costs handlerBytes for its goroutine and its objects, and its fields with fieldOverheadBytes each.
	handlerBytes       = 12 << 10
	fieldOverheadBytes = 128
	// reservedRequestBytes belongs to each connection, so other clients cannot get all of its requests refused.
	reservedRequestBytes = 64 << 10
	// A request that does not fit looks for a stream to replace among reclaimSampleSize connections.
	reclaimSampleSize = 32
)

// Budget bounds the memory that a server's connections have beyond their reserve and the protocol's initial window.
type Budget struct {
	requestBytes, windowBytes *semaphore.Weighted

	// mutex is acquired under that of a connection, and never the other way round.
	mutex sync.Mutex
	// holders has the connections that exceed their reserve.
	holders map[*conn]struct{}
}

var errReplaced = errors.New("the client does not read its responses, and another client needs their memory")

// NewBudget returns a Budget with requestBytes for running requests, and windowBytes for their unread bodies. Beyond the
// first, a request replaces a stalled one of a connection that holds more, or else gets REFUSED_STREAM, which a client may
// retry. Beyond the second, its body arrives more slowly.
func NewBudget(requestBytes, windowBytes int64) *Budget {
	return &Budget{requestBytes: semaphore.NewWeighted(requestBytes), windowBytes: semaphore.NewWeighted(windowBytes), holders: map[*conn]struct{}{}}
}

func (b *Budget) setHolder(c *conn, isHolder bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isHolder {
		b.holders[c] = struct{}{}
	} else {
		delete(b.holders, c)
	}
}

// sampleHolders relies on the map's random order.
func (b *Budget) sampleHolders() (sample []*conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for c := range b.holders {
		if sample = append(sample, c); len(sample) == reclaimSampleSize {
			break
		}
	}
	return sample
}

// reclaimBytes frees about byteCount at connections that hold over twice heldBytes, so two connections never take
// turns. The caller holds no connection's mutex.
func (b *Budget) reclaimBytes(byteCount, heldBytes int64) {
	for _, c := range b.sampleHolders() {
		c.runLocked(func() {
			for byteCount > 0 && c.requestBytes > 2*heldBytes {
				s := c.findStalledStream()
				if s == nil {
					return
				}
				// The handler's write fails at once, so its memory is as good as free.
				c.resetStream(s.id, http2.ErrCodeEnhanceYourCalm, errReplaced)
				c.releaseRequest(s.cost)
				byteCount, s.cost = byteCount-s.cost, 0
			}
		})
		if byteCount <= 0 {
			return
		}
	}
}

func getRequestCost(frame *http2.MetaHeadersFrame) int64 {
	cost := handlerBytes
	for _, field := range frame.Fields {
		cost += len(field.Name) + len(field.Value) + fieldOverheadBytes
	}
	return int64(cost)
}

// findStalledStream returns a read that waits for the client: the newest whose header is unsent, or else the newest whose client
// is behind the minimum rate by more than the stall timeout. It requires the mutex, as do the remaining methods of this file.
func (c *conn) findStalledStream() *stream {
	_, writeDeadline := c.transport.GetDeadlines()
	stallTime := time.Now().Add(-httpbody.DefaultStallTimeout)
	isWriteStalled := !c.writeStartTime.IsZero() && c.writeStartTime.Before(stallTime)
	var unstarted, started *stream
	for _, s := range c.streams {
		switch {
		case !s.isRead || !s.isSending || s == c.writingStream:
		case !s.hasResponse:
			unstarted = selectNewerStream(unstarted, s)
		// writeDeadline also passes while the handlers have nothing to send, so the client must be what blocks the stream.
		case writeDeadline.Before(stallTime) && (isWriteStalled || min(s.sendWindow, c.sendWindow) <= 0):
			started = selectNewerStream(started, s)
		}
	}
	return cmp.Or(unstarted, started)
}

// selectNewerStream takes nil for first.
func selectNewerStream(first, second *stream) *stream {
	if first != nil && first.id > second.id {
		return first
	}
	return second
}

// chargeRequest reports whether the request may run. It releases the mutex while it reclaims memory from other connections.
func (c *conn) chargeRequest(cost int64) bool {
	if c.tryCharge(cost) {
		return true
	}
	heldBytes := c.requestBytes + cost
	c.mutex.Unlock()
	c.Budget.reclaimBytes(cost, heldBytes)
	c.mutex.Lock()
	return !c.isDraining && c.tryCharge(cost)
}

func (c *conn) tryCharge(cost int64) bool {
	if sharedBytes := min(cost, c.requestBytes+cost-reservedRequestBytes); sharedBytes > 0 {
		if !c.Budget.requestBytes.TryAcquire(sharedBytes) {
			return false
		}
		if c.requestBytes <= reservedRequestBytes {
			c.Budget.setHolder(c, true)
		}
	}
	c.requestBytes += cost
	return true
}

func (c *conn) releaseRequest(cost int64) {
	if sharedBytes := min(cost, c.requestBytes-reservedRequestBytes); sharedBytes > 0 {
		if c.Budget.requestBytes.Release(sharedBytes); c.requestBytes-cost <= reservedRequestBytes {
			c.Budget.setHolder(c, false)
		}
	}
	c.requestBytes -= cost
}

// extendReceiveWindow raises the connection's window to receiveWindowBytes until its end, if the budget allows.
func (c *conn) extendReceiveWindow() {
	const increment = receiveWindowBytes - initialWindowBytes
	if c.windowBytes == 0 && c.Budget.windowBytes.TryAcquire(increment) {
		c.windowBytes = increment
		c.returnBytes(0, &c.receiveWindow, increment)
	}
}
