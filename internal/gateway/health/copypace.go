package health

import (
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// slowPartTime is the time for one part from which a background transfer is slow.
const slowPartTime = 4 * time.Second

// CopyPace is whether the latest background transfers in one direction were fast or slow. It is neither at first.
type CopyPace struct{ state atomic.Int32 }

const (
	paceFast = iota + 1
	paceSlow
)

// BeginTransfer precedes a call. The caller must pass finish the bytes that it moved, which are 0 after a failure.
func (p *CopyPace) BeginTransfer() (finish func(length int64)) {
	start, timer := time.Now(), time.AfterFunc(slowPartTime, func() { p.state.Store(paceSlow) })
	return func(length int64) {
		if timer.Stop() && time.Since(start) < slowPartTime*time.Duration(length)/wire.PartSize {
			p.state.Store(paceFast)
		}
	}
}

// IsSlow reports whether a part would occupy its buffer for long.
func (p *CopyPace) IsSlow() bool { return p.state.Load() == paceSlow }

func (p *CopyPace) isFast() bool { return p.state.Load() == paceFast }
