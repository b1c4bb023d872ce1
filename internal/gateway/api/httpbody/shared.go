package httpbody

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// SharedConnection applies the minimum rate to the streams of an HTTP/2 connection together, because they divide one link.
// A stream that is slower does not time out while the connection keeps that rate. The zero value is ready.
type SharedConnection struct{ received, sent progress }

type sharedConnectionKey struct{}

// WithSharedConnection returns the context of the connection's requests.
func WithSharedConnection(ctx context.Context, connection *SharedConnection) context.Context {
	return context.WithValue(ctx, sharedConnectionKey{}, connection)
}

// getSharedConnection returns nil for HTTP/1.
func getSharedConnection(ctx context.Context) *SharedConnection {
	connection, _ := ctx.Value(sharedConnectionKey{}).(*SharedConnection)
	return connection
}

// AddReceivedBytes counts a read from the socket. Calls must not overlap.
func (c *SharedConnection) AddReceivedBytes(byteCount int) {
	c.received.addBytes(byteCount, DefaultStallTimeout)
}

// AddSentBytes counts a write to the socket. Calls must not overlap.
func (c *SharedConnection) AddSentBytes(byteCount int) { c.sent.addBytes(byteCount, MaxWriteTimeout) }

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

// watchCall interrupts a stream's read or write, through setDeadline, once both its own deadline and the connection's have
// passed. It never calls setDeadline after stop has returned.
func (p *progress) watchCall(deadline time.Time, setDeadline func(time.Time) error) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	_ = setDeadline(time.Time{})
	timer = time.AfterFunc(time.Until(deadline), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timeLeft := time.Until(p.getDeadline(deadline)); timer != nil && timeLeft > 0 {
			timer.Reset(timeLeft)
		} else if timer != nil {
			_ = setDeadline(deadline)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
