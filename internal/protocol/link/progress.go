package link

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// WithProgressTimeout is context.WithTimeout for a call whose response may be too large for any fixed timeout on a slow link.
// The context ends once no byte of the response has arrived for timeout. While the response may be waiting in the sender's
// queue, the bytes of the responses ahead of it count too. The context may pass through other Callers before it reaches a Conn.
func WithProgressTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	w := &progressWatchdog{timeout: timeout, cancel: cancel, calls: map[*watchedCall]struct{}{}}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(timeout, w.checkProgress)
	return context.WithValue(ctx, watchdogKey{}, w), func() {
		cancel(nil)
		w.timer.Stop()
	}
}

type watchdogKey struct{}

// progressTimeoutError is the cause of a context that a progressWatchdog has ended.
type progressTimeoutError time.Duration

func (e progressTimeoutError) Error() string {
	return fmt.Sprintf("%v: no part of the response arrived for %v", context.DeadlineExceeded, time.Duration(e))
}

func (progressTimeoutError) Unwrap() error { return context.DeadlineExceeded }

// progressWatchdog ends one context of WithProgressTimeout. The lock order is its mu, then Conn.mu.
type progressWatchdog struct {
	timeout time.Duration
	cancel  context.CancelCauseFunc

	mu    sync.Mutex
	timer *time.Timer
	calls map[*watchedCall]struct{}
}

// watchedCall is a call in progress. The watchdog's mutex guards it.
type watchedCall struct {
	conn *Conn
	// lastPrecedingID is the connection's latest call at the first check. A handler that was in time had finished by then, so
	// only the responses up to that ID can be ahead of its own. They are finite, so a handler that hangs still times out.
	lastPrecedingID uint32
	wasChecked      bool
}

// responseProgress has the latest response of each lane of a connection. Only the connection's reader writes it.
type responseProgress [laneCount]laneProgress

type laneProgress struct {
	callID atomic.Uint32
	// receivedAt is the value of readClock when the response's latest bytes arrived, or 0.
	receivedAt atomic.Int64
}

// watchCall counts a call on conn until unwatch is called.
func (w *progressWatchdog) watchCall(conn *Conn) (unwatch func()) {
	if conn.responseProgress.Load() == nil {
		conn.responseProgress.CompareAndSwap(nil, &responseProgress{})
	}
	call := &watchedCall{conn: conn}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls[call] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.calls, call)
	}
}

func (w *progressWatchdog) checkProgress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	idleTime := w.timeout
	for call := range w.calls {
		idleTime = min(idleTime, call.measureIdleTime())
	}
	if idleTime < w.timeout {
		w.timer.Reset(w.timeout - idleTime)
		return
	}
	w.cancel(progressTimeoutError(w.timeout))
}

// measureIdleTime returns the time since the latest bytes of the call's response, or of one that may be ahead of it.
func (c *watchedCall) measureIdleTime() time.Duration {
	if !c.wasChecked {
		c.conn.mu.Lock()
		c.lastPrecedingID, c.wasChecked = c.conn.lastCallID, true
		c.conn.mu.Unlock()
	}
	lanes, idleTime := c.conn.responseProgress.Load(), time.Duration(math.MaxInt64)
	for index := range lanes {
		// The signed difference is correct when the IDs wrap around.
		if receivedAt := lanes[index].receivedAt.Load(); receivedAt != 0 && int32(lanes[index].callID.Load()-c.lastPrecedingID) <= 0 {
			idleTime = min(idleTime, time.Duration(readClock()-receivedAt))
		}
	}
	return idleTime
}

// selectLaneProgress returns the record for the next frame of partial, or nil if that is no progress for any watched call.
func (c *Conn) selectLaneProgress(partial *partialMessage) *laneProgress {
	lanes := c.responseProgress.Load()
	if lanes == nil || !partial.isResponse || partial.getLane() == smallLane {
		return nil
	}
	lane := &lanes[partial.getLane()]
	lane.callID.Store(partial.callID)
	return lane
}
