// Package flowcontrol bounds the replication traffic that all Raft groups of one host have in flight to another host.
//
// A sender waits for its turn before it reads any data, and its timeout starts after that wait. So a backlog occupies no memory and
// no socket buffer, where heartbeats would queue behind it, and a slow link causes no timeout. All types are safe for concurrent use.
package flowcontrol

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// MaxExemptBytes is the size up to which a group that has no backlog sends its entries without a turn.
	MaxExemptBytes = 8 << 10
	// MaxTurnBytes is the largest Turn.MaxBytes.
	MaxTurnBytes = 1 << 20
	// MaxStreamCount is the number of snapshots that are sent to one address at a time.
	MaxStreamCount = 4

	minWindowBytes = 64 << 10
	maxWindowBytes = 8 << 20
	// The window adapts so that a call takes targetDelay longer than the shortest round trip. It shrinks only after
	// lateCallsToShrink late calls in a row, because a busy CPU delays single calls.
	targetDelay       = 100 * time.Millisecond
	lateCallsToShrink = 3
	minResizeFactor   = 0.25
	maxResizeFactor   = 2.0
	// minBytesPerSecond extends a call's timeout, because one entry can be much larger than the window.
	minBytesPerSecond = 64 << 10
)

// PingFunc makes a small call that the server at address answers without its disk.
type PingFunc func(ctx context.Context, address string) error

// Table has the Window of each address.
type Table struct {
	ping    PingFunc
	mutex   sync.Mutex
	windows map[string]*Window
}

// NewTable returns an empty Table.
func NewTable(ping PingFunc) *Table { return &Table{ping: ping, windows: map[string]*Window{}} }

// GetWindow returns the Window of address.
func (t *Table) GetWindow(address string) *Window {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.windows[address] == nil {
		t.windows[address] = &Window{
			ping:      func(ctx context.Context) error { return t.ping(ctx, address) },
			queueHead: make(chan struct{}, 1), released: make(chan struct{}, 1), streams: make(chan struct{}, MaxStreamCount),
			limitBytes: minWindowBytes,
		}
	}
	return t.windows[address]
}

// Window limits the bytes in flight to one address, and grants turns in the order of the requests.
type Window struct {
	ping func(context.Context) error
	// queueHead is held by the first sender that waits for a turn, which released wakes.
	queueHead, released, streams chan struct{}

	mutex                     sync.Mutex
	limitBytes, inflightBytes int
	lateCount                 int
	// minLatency is that of the fastest call since the connection was last lost, or zero.
	minLatency  time.Duration
	deliveredAt time.Time
}

// Turn permits one call of about MaxBytes. Its holder calls either RunCall or Cancel, once.
type Turn struct {
	MaxBytes int
	window   *Window
}

// GetDeliveryTime returns when the call of a Turn last succeeded.
func (w *Window) GetDeliveryTime() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.deliveredAt
}

// WaitForTurn returns once the window has room for a call.
func (w *Window) WaitForTurn(ctx context.Context) (Turn, error) {
	select {
	case w.queueHead <- struct{}{}:
		defer func() { <-w.queueHead }()
	case <-ctx.Done():
		return Turn{}, ctx.Err()
	}
	for {
		if reservedBytes := w.reserveBytes(); reservedBytes > 0 {
			return Turn{reservedBytes, w}, nil
		}
		select {
		case <-w.released:
		case <-ctx.Done():
			return Turn{}, ctx.Err()
		}
	}
}

// IsCongested reports whether a sender waits for a turn.
func (w *Window) IsCongested() bool { return len(w.queueHead) > 0 }

// reserveBytes returns zero if the window is full. It allows for calls that exceed their MaxBytes by one record.
func (w *Window) reserveBytes() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Half of the window leaves room for a second call, which keeps the link busy while the first is answered.
	turnBytes := min(w.limitBytes/2, MaxTurnBytes)
	if w.inflightBytes+turnBytes/2 > w.limitBytes {
		return 0
	}
	w.inflightBytes += turnBytes
	return turnBytes
}

func (w *Window) addInflightBytes(delta int) (inflightBytes, limitBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inflightBytes += delta
	syncutil.Notify(w.released)
	return w.inflightBytes, w.limitBytes
}

// RunExemptCall makes a call that needs no turn. Its timeout is extended for the bytes that may precede it.
func (w *Window) RunExemptCall(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	w.mutex.Lock()
	timeout += time.Duration(w.inflightBytes/minBytesPerSecond) * time.Second
	w.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	err := call(ctx)
	latency := time.Since(startTime)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if link.IsTransportError(err) { // The server may return behind another link.
		w.limitBytes, w.minLatency = minWindowBytes, 0
	} else if err == nil && (w.minLatency == 0 || latency < w.minLatency) {
		w.minLatency = latency
	}
	return err
}

// Cancel ends the turn without a call.
func (t Turn) Cancel() { t.window.addInflightBytes(-t.MaxBytes) }

// RunCall makes a call that sends byteCount bytes, and ends the turn.
func (t Turn) RunCall(ctx context.Context, byteCount int, timeout time.Duration, call func(context.Context) error) error {
	w := t.window
	inflightBytes, limitBytes := w.addInflightBytes(byteCount - t.MaxBytes)
	defer w.addInflightBytes(-byteCount)
	stopMeasurement := w.measureLatency(ctx, timeout)
	err := w.RunExemptCall(ctx, timeout, call)
	if latency := stopMeasurement(); err == nil {
		w.recordDelivery(latency, inflightBytes, limitBytes)
	}
	return err
}

// measureLatency times the network's part of a call that begins now. If the call is slow, a ping follows it through the same
// buffers. An earlier answer to that shows that the call waits for the server's disk, which a smaller window would not help.
func (w *Window) measureLatency(ctx context.Context, timeout time.Duration) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	startTime, pingLatency := time.Now(), make(chan time.Duration, 1)
	timer := time.AfterFunc(targetDelay/2, func() {
		defer close(pingLatency)
		if w.RunExemptCall(ctx, timeout, w.ping) == nil {
			pingLatency <- time.Since(startTime)
		}
	})
	return func() time.Duration {
		latency := time.Since(startTime)
		if cancel(); !timer.Stop() {
			if measured, isAnswered := <-pingLatency; isAnswered {
				return min(latency, measured)
			}
		}
		return latency
	}
}

// recordDelivery resizes the window after a call that began with inflightBytes of limitBytes in use.
func (w *Window) recordDelivery(latency time.Duration, inflightBytes, limitBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deliveredAt = time.Now()
	factor := float64(w.minLatency+targetDelay) / float64(max(latency, 1))
	resizedBytes := int(float64(limitBytes) * min(max(factor, minResizeFactor), maxResizeFactor))
	if factor < 1 {
		if w.lateCount++; w.lateCount >= lateCallsToShrink {
			w.limitBytes = max(min(w.limitBytes, resizedBytes), minWindowBytes)
		}
	} else if w.lateCount = 0; inflightBytes >= limitBytes/4 {
		w.limitBytes = min(max(w.limitBytes, resizedBytes), maxWindowBytes)
	}
}
