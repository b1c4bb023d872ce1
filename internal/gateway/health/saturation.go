package health

import (
	"slices"
	"sync/atomic"
	"time"
)

// minSaturatedSeconds is the reported queue from which an uplink is saturated.
const minSaturatedSeconds = 0.1

// Transfer describes the range to which a Read belongs.
type Transfer struct {
	// RiskAt is when the range is about to miss its deadline, or zero if that is unknown.
	RiskAt time.Time
	// FollowingPercent is what the range has yet to request, in percent of its pending requests.
	FollowingPercent atomic.Int64
}

// IsOverloaded reports whether the peer owes bytes to a range that is at risk, and has itself recently reported a queue. A slow
// peer, or a gateway that is short of CPU time, also delays responses, but has no queue. e is the result of EstimateRead.
func (p *Peer) IsOverloaded(now time.Time, e *Estimate) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.reads.reportedAt) >= queueReportLifetime || float64(p.reads.reportedBytes) < minSaturatedSeconds*e.Capacity {
		return false
	}
	return slices.ContainsFunc(p.reads.pending, func(r *Read) bool {
		return r.Transfer != nil && !r.Transfer.RiskAt.IsZero() && r.Transfer.RiskAt.Before(now)
	})
}

// PredictQueueSeconds returns the time that the peer needs for the urgent ranges, including what they have yet to request.
// Those that are due after a new range count too, because it would make them late.
func (p *Peer) PredictQueueSeconds(e *Estimate) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var byteCount int64
	for _, r := range p.reads.pending {
		if !r.isDeferred && r.Transfer != nil {
			byteCount += r.length * (100 + r.Transfer.FollowingPercent.Load()) / 100
		}
	}
	return max(float64(byteCount)/e.Rate, e.BacklogSeconds)
}
