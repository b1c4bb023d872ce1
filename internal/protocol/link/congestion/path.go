package congestion

import (
	"math"
	"time"
)

const (
	// A path's base round trip is the minimum of two periods of this length, so it follows a change of route.
	basePeriod = 5 * time.Minute
	// A path within one host that has a longer base round trip than maxLocalRoundTrip leads through a proxy or a tunnel.
	maxLocalRoundTrip = time.Millisecond
	// minAveragingTime replaces a shorter round trip in GetRecentBytes, because markers are about that far apart.
	minAveragingTime = 20 * time.Millisecond
	// initialWindow is what TCP sends in the first round trip after idleness (RFC 6928).
	initialWindow = 14 << 10
)

// Path estimates the queueing delay of one connection's sending direction. The zero value has no samples.
type Path struct {
	// LeavesHost is set if the receiver has another host's address. No round trip then rules out a modem.
	LeavesHost bool

	periodStart               time.Time
	minRoundTrip, previousMin time.Duration
	// baseOffset is the receiver's timestamp minus the time of sending since origin, for a marker that was not queued.
	origin     time.Time
	baseOffset time.Duration
	// recentBytes is the delivered bytes, decayed with a time constant of one base round trip.
	recentBytes float64
	sampledAt   time.Time
}

// AddSample records the answer to a marker that followed byteCount bytes, and returns the marker's queueing delay.
// timestamp is the receiver's clock, or 0 if the answer has none; delay in the return direction then counts too.
func (p *Path) AddSample(sentAt, now time.Time, timestamp time.Duration, byteCount int) time.Duration {
	roundTrip := now.Sub(sentAt)
	if !p.HasSample() {
		p.periodStart, p.minRoundTrip, p.previousMin, p.origin, p.baseOffset = now, roundTrip, roundTrip, sentAt, timestamp
	} else if now.Sub(p.periodStart) > basePeriod {
		p.periodStart, p.previousMin, p.minRoundTrip = now, p.minRoundTrip, roundTrip
	}
	p.minRoundTrip = min(p.minRoundTrip, roundTrip)
	p.recentBytes, p.sampledAt = p.GetRecentBytes(now)+float64(byteCount), now
	totalDelay := roundTrip - p.GetBaseRoundTrip()
	if timestamp == 0 {
		return totalDelay
	}
	// One direction's delay lies between 0 and that of both. Keeping it there corrects for the clocks' drift.
	offset := timestamp - sentAt.Sub(p.origin)
	delay := min(max(offset-p.baseOffset, 0), totalDelay)
	p.baseOffset = offset - delay
	return delay
}

// HasSample reports whether AddSample was called.
func (p *Path) HasSample() bool { return !p.origin.IsZero() }

// GetBaseRoundTrip returns the round trip without queues, or 0 before the first sample.
func (p *Path) GetBaseRoundTrip() time.Duration { return min(p.minRoundTrip, p.previousMin) }

// IsLocal reports whether the receiver is on this host, so that any delay is due to the CPU.
func (p *Path) IsLocal() bool {
	return !p.LeavesHost && p.HasSample() && p.GetBaseRoundTrip() < maxLocalRoundTrip
}

// GetWindow returns an upper estimate of TCP's congestion window. Further bytes would wait in the kernel.
func (p *Path) GetWindow(now time.Time) int { return 2 * (initialWindow + int(p.GetRecentBytes(now))) }

// GetRecentBytes returns about the bytes that were delivered in the last base round trip.
func (p *Path) GetRecentBytes(now time.Time) float64 {
	return p.recentBytes * math.Exp(-now.Sub(p.sampledAt).Seconds()/max(p.GetBaseRoundTrip(), minAveragingTime).Seconds())
}
