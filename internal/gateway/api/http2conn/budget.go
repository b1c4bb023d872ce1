package http2conn

import (
	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"
)

const (
	// A request costs handlerBytes for its goroutine and its objects, and its fields with fieldOverheadBytes each.
	handlerBytes       = 12 << 10
	fieldOverheadBytes = 128
	// reservedRequestBytes belongs to each connection, so other clients cannot get all of its requests refused.
	reservedRequestBytes = 64 << 10
)

// Budget bounds the memory that a server's connections have beyond their reserve and the protocol's initial window.
type Budget struct {
	requestBytes, windowBytes *semaphore.Weighted
}

// NewBudget returns a Budget with requestBytes for running requests, and windowBytes for their unread bodies. Beyond the
// first, a request gets REFUSED_STREAM, which a client may retry. Beyond the second, its body arrives more slowly.
func NewBudget(requestBytes, windowBytes int64) *Budget {
	return &Budget{semaphore.NewWeighted(requestBytes), semaphore.NewWeighted(windowBytes)}
}

func getRequestCost(frame *http2.MetaHeadersFrame) int64 {
	cost := handlerBytes
	for _, field := range frame.Fields {
		cost += len(field.Name) + len(field.Value) + fieldOverheadBytes
	}
	return int64(cost)
}

// chargeRequest reports whether the request may run. It requires the mutex, as do the other methods of this file.
func (c *conn) chargeRequest(cost int64) bool {
	if sharedBytes := min(cost, c.requestBytes+cost-reservedRequestBytes); sharedBytes > 0 && !c.Budget.requestBytes.TryAcquire(sharedBytes) {
		return false
	}
	c.requestBytes += cost
	return true
}

func (c *conn) releaseRequest(cost int64) {
	if sharedBytes := min(cost, c.requestBytes-reservedRequestBytes); sharedBytes > 0 {
		c.Budget.requestBytes.Release(sharedBytes)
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
