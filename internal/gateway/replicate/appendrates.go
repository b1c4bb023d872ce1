package replicate

import (
	"sync"
	"time"
)

// appendRates measures the rate at which each destination takes parts, over the time in which it has any in flight.
// It is safe for concurrent use.
type appendRates struct {
	mutex sync.Mutex
	// totals is keyed by peer ID.
	totals map[uint64]appendTotals
}

type appendTotals struct {
	byteCount int64
	busyTime  time.Duration
	lastEnd   time.Time
}

// recordAppend notes an append that began at start and has just succeeded.
func (r *appendRates) recordAppend(peerID uint64, byteCount int64, start time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals := r.totals[peerID]
	// Overlapping appends count once, and the longest is a lower bound.
	duration := time.Since(start)
	busyTime := max(totals.busyTime+min(duration, time.Since(totals.lastEnd)), duration)
	r.totals[peerID] = appendTotals{totals.byteCount + byteCount, busyTime, time.Now()}
}

// sumFasterBytes returns the bytes of the destinations other than excludedID that took at least bytesPerSecond.
func (r *appendRates) sumFasterBytes(excludedID uint64, bytesPerSecond float64) (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for peerID, totals := range r.totals {
		if peerID != excludedID && float64(totals.byteCount) >= bytesPerSecond*totals.busyTime.Seconds() {
			byteCount += totals.byteCount
		}
	}
	return byteCount
}

// recordAppend passes a successful append to the jobs that are assessing their destinations.
func (c *Copier) recordAppend(peerID uint64, byteCount int64, start time.Time) {
	for rates := range c.appendObservers.Range {
		rates.(*appendRates).recordAppend(peerID, byteCount, start)
	}
}
