package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// A new queue may hold maxAllowance of the usual arrivals. That falls to nothing while a queue exists for allowanceTime.
	maxAllowance  = 4 * time.Second
	allowanceTime = 8 * time.Second
	// The usual rate is an average over usualTime, in which a gap counts as at most maxGap.
	usualTime = 4 * time.Second
	maxGap    = 2 * tickInterval
)

// allowance is the backlog that a pause of the host or of its network explains. Such a backlog drains by itself, and its
// reads may still be in time. An allowance only ever prevents refusals. The controller's mutex guards it, except for newBytes.
type allowance struct {
	// newBytes have started since sampledAt.
	newBytes       atomic.Int64
	bytesPerSecond float64
	sampledAt      time.Time
	// usedTime rises with each tick that finds a queue, and falls with the time since tickedAt that had none.
	usedTime time.Duration
	tickedAt time.Time
}

func (a *allowance) sampleRate(now time.Time) {
	a.bytesPerSecond *= math.Exp(-min(now.Sub(a.sampledAt), maxGap).Seconds() / usualTime.Seconds())
	a.bytesPerSecond, a.sampledAt = a.bytesPerSecond+float64(a.newBytes.Swap(0))/usualTime.Seconds(), now
}

// spendTick returns the cost of the requests that may wait. isNewQueue marks a queue's first tick.
func (a *allowance) spendTick(now time.Time, isNewQueue bool) (costBytes int64) {
	if isNewQueue {
		a.usedTime = max(a.usedTime-max(now.Sub(a.tickedAt)-tickInterval, 0), 0)
	}
	a.usedTime, a.tickedAt = min(a.usedTime+tickInterval, allowanceTime), now
	return int64(a.bytesPerSecond * maxAllowance.Seconds() * (1 - a.usedTime.Seconds()/allowanceTime.Seconds()))
}
