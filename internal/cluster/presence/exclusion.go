package presence

import (
	"sync/atomic"
	"time"
)

// A slow gateway looks fast once it has no load, so an exclusion that follows another within exclusionMemory is
// exclusionFactor times as long.
const (
	minExclusion    = 2 * time.Second
	maxExclusion    = 128 * time.Second
	exclusionFactor = 4
	exclusionMemory = 20 * time.Second
)

// exclusion is the period in which a slow gateway owns no block. One goroutine at a time may start one.
type exclusion struct {
	endsAt       atomic.Pointer[time.Time]
	lastDuration time.Duration
}

func (e *exclusion) getRemainingTime() time.Duration {
	if endsAt := e.endsAt.Load(); endsAt != nil {
		return max(time.Until(*endsAt), 0)
	}
	return 0
}

func (e *exclusion) isActive() bool { return e.getRemainingTime() > 0 }

func (e *exclusion) setRemainingTime(duration time.Duration) {
	e.endsAt.Store(new(time.Now().Add(min(duration, maxExclusion))))
}

func (e *exclusion) startWithBackoff() {
	if endsAt := e.endsAt.Load(); endsAt == nil || time.Since(*endsAt) > exclusionMemory {
		e.lastDuration = 0
	}
	e.lastDuration = min(max(exclusionFactor*e.lastDuration, minExclusion), maxExclusion)
	e.setRemainingTime(e.lastDuration)
}
