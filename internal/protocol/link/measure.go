package link

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// A measurement sends at most maxPaddingBytes, for at most maxPaddingTime, on at most maxPaddedConns connections.
	maxPaddingBytes = 8 << 20
	maxPaddingTime  = 6 * time.Second
	maxPaddedConns  = 4
	paddingSize     = 4 << 10
	// Up to paddingGain round trips of padding are in flight, which bounds the queue that it causes.
	paddingGain = 3
	// minMeasuredTime is the least time of padding after which a link that was never full has a usable lower bound.
	minMeasuredTime = maxPaddingTime / 2
)

var padding [paddingSize]byte

// Measurement is what an Uplink has learned about the capacity of its link.
type Measurement struct {
	// BytesPerSecond is 0 while unknown.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// IsLowerBound is set if the link was never full. Sending is then not paced.
	IsLowerBound bool `json:"is_lower_bound"`
}

// GetMeasurement returns the capacity, which may exceed the Uplink's limit.
func (u *Uplink) GetMeasurement() Measurement {
	u.mu.Lock()
	defer u.mu.Unlock()
	capacity, isSaturated := u.controller.GetCapacity()
	switch {
	case isSaturated:
		return Measurement{BytesPerSecond: int64(capacity)}
	case u.lowerBound > 0:
		return Measurement{BytesPerSecond: max(int64(capacity), u.lowerBound), IsLowerBound: true}
	}
	return Measurement{} // Light traffic proves only a rate far below the capacity.
}

// RestoreMeasurement adopts the result of GetMeasurement of an earlier Uplink.
func (u *Uplink) RestoreMeasurement(stored Measurement) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if stored.IsLowerBound {
		u.lowerBound = stored.BytesPerSecond
	} else if stored.BytesPerSecond > 0 {
		u.controller.SetCapacity(float64(stored.BytesPerSecond))
	}
}

// MeasureCapacity sends background padding until the link has been full, within maxPaddingBytes and maxPaddingTime.
// It reports whether GetMeasurement is current as a result. It fails without a connection that crosses a modem, and
// while other traffic fills the link. Calls must not overlap.
func (u *Uplink) MeasureCapacity(ctx context.Context) bool {
	u.mu.Lock()
	if !slices.ContainsFunc(u.conns, func(conn *Conn) bool { return !conn.share.path.IsLocal() }) {
		u.mu.Unlock()
		return false
	}
	u.isMeasuring = true
	initialCount := u.controller.GetUpdateCount()
	probed := slices.Clone(u.conns[:min(len(u.conns), maxPaddedConns)])
	u.mu.Unlock()
	for _, conn := range probed {
		conn.sendProbe() // It shows whether the queue is empty at the start.
	}
	var paddedTime time.Duration
	sentBytes, isUpdated := 0, false
	for start := time.Now(); !isUpdated && time.Since(start) < maxPaddingTime; {
		previous := time.Now()
		if !syncutil.Sleep(ctx, quantumDuration) {
			break
		}
		u.mu.Lock()
		now := time.Now()
		windows := u.listFreeWindows(now)
		isUpdated = u.controller.GetUpdateCount() > initialCount
		if len(windows) > 0 && !u.controller.IsCongested(now) {
			paddedTime += now.Sub(previous)
		}
		u.mu.Unlock()
		for conn, window := range windows {
			sentBytes += conn.queuePadding(min(window, maxPaddingBytes-sentBytes))
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.isMeasuring = false
	if capacity, _ := u.controller.GetCapacity(); paddedTime >= minMeasuredTime && capacity > 0 {
		u.lowerBound, isUpdated = int64(capacity), true
	}
	return isUpdated
}

// listFreeWindows returns the connections to pad, and how many bytes each can send. It requires u.mu.
func (u *Uplink) listFreeWindows(now time.Time) map[*Conn]int {
	windows := make(map[*Conn]int)
	for _, conn := range u.conns {
		if share := &conn.share; share.hasValidBase && !share.path.IsLocal() && len(windows) < maxPaddedConns {
			windows[conn] = 2*paddingSize + int(paddingGain*share.path.GetRecentBytes(now)) - share.unacknowledgedBytes
		}
	}
	return windows
}

// queuePadding fills the send queue up to queueSize, and returns the bytes that it added. Padding is a response to a
// call that is half of the ID space away from the remote side's latest, so every release discards it.
func (c *Conn) queuePadding(queueSize int) (addedBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; c.err == nil && c.queue.size+paddingSize <= queueSize; addedBytes += paddingSize {
		response := &message{kind: frameResponse, envelope: envelope{callID: c.lastIncomingCallID + 1<<31, isBackground: true}}
		response.setBody(nil, padding[:])
		c.queue.push(response)
		c.startWriterLocked()
	}
	return addedBytes
}
