package admission

import (
	"math"
	"time"
)

const (
	// slowShare is an average over about sampleCount requests. The limit is set when that exceeds maxSlowShare, so the
	// few requests whose own holders are slow do not set it.
	sampleCount  = 32
	maxSlowShare = 0.2
	// A slow request lowers the limit by its cost divided by decreaseDivisor, and another raises it by its cost divided by increaseDivisor.
	decreaseDivisor = 2
	increaseDivisor = 16
	// The limit is at least minUtilization of sustainedBytes, which is an average over throughputTime.
	minUtilization = 0.75
	throughputTime = 3 * time.Second
	// limitLifetime is the time after which a limit that has not been reached is lifted.
	limitLifetime = 10 * time.Second
)

// limit bounds a class's bytes in flight. Only requests that succeed adjust it: one whose holders are gone says nothing
// about the load.
type limit struct {
	// maxBytes is 0 while there is no limit, and otherwise at least minBytes.
	minBytes, maxBytes, usedBytes int64
	slowShare                     float64
	// sustainedBytes is the recent throughput times the time after which its requests are slow. By Little's law, with that
	// much in flight the average request is slow.
	sustainedBytes       float64
	sampledAt, reachedAt time.Time
}

func (l *limit) hasRoom() bool { return l.maxBytes == 0 || l.usedBytes < l.maxBytes }

func (l *limit) isCongested() bool { return !l.hasRoom() && l.slowShare > maxSlowShare }

// addBytes takes a negative cost for a request that ends.
func (l *limit) addBytes(costBytes int64) {
	if l.maxBytes > 0 {
		if now := time.Now(); !l.hasRoom() {
			l.reachedAt = now
		} else if now.Sub(l.reachedAt) > limitLifetime {
			l.maxBytes = 0
		}
	}
	l.usedBytes += costBytes
}

// addSample records a successful transfer of costBytes. It is slow if duration exceeds slowTime, and counts
// toward the limit's start from onsetTime.
func (l *limit) addSample(now time.Time, costBytes int64, duration, onsetTime, slowTime time.Duration) {
	l.sustainedBytes *= math.Exp(-now.Sub(l.sampledAt).Seconds() / throughputTime.Seconds())
	l.sustainedBytes, l.sampledAt = l.sustainedBytes+float64(costBytes)*slowTime.Seconds()/throughputTime.Seconds(), now
	isSlow := duration > slowTime
	if l.slowShare -= l.slowShare / sampleCount; duration > onsetTime {
		l.slowShare += 1.0 / sampleCount
	}
	switch {
	case l.maxBytes == 0 && (duration <= onsetTime || l.slowShare <= maxSlowShare):
		return
	case l.maxBytes == 0:
		l.maxBytes, l.reachedAt = min(l.usedBytes, int64(l.sustainedBytes)), now
	case isSlow:
		l.maxBytes = min(l.maxBytes-costBytes/decreaseDivisor, int64(l.sustainedBytes))
	default:
		l.maxBytes += costBytes / increaseDivisor
	}
	l.maxBytes = max(l.maxBytes, int64(minUtilization*l.sustainedBytes), l.minBytes)
}
