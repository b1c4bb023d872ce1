package livenesstest

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// Gate delays the bytes that pass through a Proxy. The zero value delays none.
type Gate struct {
	// resumed is nil unless the gate is paused.
	resumed        atomic.Pointer[chan struct{}]
	bytesPerSecond atomic.Int64
}

// Pause holds all bytes and closes until Resume.
func (g *Gate) Pause() { g.resumed.CompareAndSwap(nil, new(make(chan struct{}))) }

// Resume ends a Pause.
func (g *Gate) Resume() {
	if resumed := g.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

// SetRate limits the rate of each stream that passes the gate; 0 is unlimited.
func (g *Gate) SetRate(bytesPerSecond int64) { g.bytesPerSecond.Store(bytesPerSecond) }

// admitBytes waits until byteCount bytes may pass. It returns false if ctx ends first.
func (g *Gate) admitBytes(ctx context.Context, byteCount int) bool {
	if resumed := g.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-ctx.Done():
			return false
		}
	}
	rate := g.bytesPerSecond.Load()
	return rate == 0 || syncutil.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(rate))
}
