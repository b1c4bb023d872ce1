package peertable

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// clock reads policy time. Outside trace replay it reads the wall clock once and the monotonic clock afterwards, so a
// step of the system's time cannot expire a peer.
type clock struct {
	getReplayClock func() *wire.Clock
	start          time.Time
	startTime      time.Duration
}

// newClock returns a clock that starts no earlier than notBefore, the end of the recorded history.
func newClock(getReplayClock func() *wire.Clock, notBefore time.Duration) *clock {
	start := time.Now()
	return &clock{getReplayClock, start, max(notBefore, time.Duration(start.UnixNano()))}
}

func (c *clock) getTime() time.Duration {
	replay := c.getReplayClock()
	if replay == nil {
		return c.startTime + time.Since(c.start)
	}
	elapsed := time.Since(time.UnixMilli(replay.RealMs))
	return time.Duration(replay.PolicyMs)*time.Millisecond + time.Duration(float64(max(0, elapsed))*replay.Scale)
}

func (c *clock) getScale() float64 {
	if replay := c.getReplayClock(); replay != nil {
		return replay.Scale
	}
	return 1
}
