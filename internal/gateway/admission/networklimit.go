package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A congestion begins with a delay of onsetDelay, which an overload's queue soon reaches and jitter does not. It lasts for
	// congestionTime after each measured delay of minNetworkDelay.
	onsetDelay      = 200 * time.Millisecond
	minNetworkDelay = 60 * time.Millisecond
	congestionTime  = 2 * time.Second
	// The limit differs from the bytes in flight by the delay's distance from targetNetworkDelay, divided by responseTime.
	targetNetworkDelay = 100 * time.Millisecond
	responseTime       = 2 * time.Second
	// One measurement lowers it by at most maxDecrease of those bytes.
	maxDecrease = 0.2
	// The limit is at least minNetworkBytes.
	minNetworkBytes = 4 << 20
)

// networkLimit bounds the reads in flight while the gateway's network has a queue. Each measurement replaces the limit, and
// between two a read starts when another ends, so the reads follow the network's rate although the measurement lags.
type networkLimit struct {
	inFlightBytes atomic.Int64
	// finishedBytes is the cost of the reads that have ended since the last measurement.
	finishedBytes atomic.Int64
	// current is nil before the first measurement.
	current atomic.Pointer[congestion]
}

type congestion struct {
	maxBytes int64
	endsAt   time.Time
	foreign  foreignDelay
}

// getCongestion returns nil if there is none.
func (l *networkLimit) getCongestion(now time.Time) *congestion {
	if current := l.current.Load(); current != nil && now.Before(current.endsAt) {
		return current
	}
	return nil
}

func (l *networkLimit) hasRoom(now time.Time) bool {
	current := l.getCongestion(now)
	return current == nil || l.inFlightBytes.Load() < current.maxBytes
}

// RecordNetworkDelay takes the delay that nearly all peers' responses share, about ten times a second. It takes no lock.
func (c *Controller) RecordNetworkDelay(delay time.Duration) {
	l, now, next := &c.networkLimit, time.Now(), congestion{}
	if last := l.current.Load(); last != nil {
		next = *last
	}
	inFlightBytes := float64(l.inFlightBytes.Load())
	next.foreign.sampleThroughput(now, l.finishedBytes.Swap(0))
	isCongested := now.Before(next.endsAt)
	if next.foreign.addSample(now, delay, isCongested && (1-maxDecrease)*inFlightBytes <= minNetworkBytes) {
		next.endsAt = now
	} else if delay -= next.foreign.delay; delay >= onsetDelay || delay >= minNetworkDelay && isCongested {
		next.endsAt = now.Add(congestionTime)
	}
	factor := max(1+(targetNetworkDelay-delay).Seconds()/responseTime.Seconds(), 1-maxDecrease)
	next.maxBytes = max(int64(factor*inFlightBytes), minNetworkBytes)
	l.current.Store(&next)
}

// finishRead lets a read that waits for the network replace p.
func (p *Permit) finishRead() {
	c, now := p.controller, time.Now()
	c.networkLimit.finishedBytes.Add(p.costBytes)
	if c.networkLimit.inFlightBytes.Add(-p.costBytes); c.networkLimit.getCongestion(now) != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.startWaiters(now)
	}
}
