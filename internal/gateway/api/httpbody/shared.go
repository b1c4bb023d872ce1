package httpbody

import (
	"sync/atomic"
	"time"
)

// SharedConnection applies the minimum rate to the streams of an HTTP/2 connection together, because they divide one link.
// A stream that is slower does not time out while the connection keeps that rate. The zero value is ready.
type SharedConnection struct{ received, sent progress }

// AddReceivedBytes counts a read from the socket. Calls must not overlap.
func (c *SharedConnection) AddReceivedBytes(byteCount int) {
	c.received.addBytes(byteCount, DefaultStallTimeout)
}

// AddSentBytes counts a write to the socket. Calls must not overlap.
func (c *SharedConnection) AddSentBytes(byteCount int) { c.sent.addBytes(byteCount, MaxWriteTimeout) }

// GetDeadlines returns the times until which the connection's bytes meet the minimum rate in each direction.
func (c *SharedConnection) GetDeadlines() (read, write time.Time) {
	return c.received.getDeadline(time.Time{}), c.sent.getDeadline(time.Time{})
}

// progress holds the time until which a connection's bytes meet the minimum rate.
type progress struct{ deadline atomic.Pointer[time.Time] }

func (p *progress) getDeadline(earliest time.Time) time.Time {
	if deadline := p.deadline.Load(); deadline != nil && deadline.After(earliest) {
		return *deadline
	}
	return earliest
}

func (p *progress) addBytes(byteCount int, maxCredit time.Duration) {
	now := time.Now()
	deadline := now.Add(min(p.getDeadline(now).Sub(now)+DefaultStallTimeout/MinProgressBytes*time.Duration(byteCount), maxCredit))
	p.deadline.Store(&deadline)
}
