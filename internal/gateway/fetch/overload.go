package fetch

import (
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
)

const (
	// A range is at risk once it has used riskShare of its time. A holder that has a queue and owes bytes to such a range is overloaded.
	riskShare = 2.0 / 3
	// At an overloaded holder, a new range must be predicted to arrive within admittedShare of its time.
	admittedShare = 0.55
)

// getRiskTime returns health.Transfer.RiskAt. It is zero for a range that may have more time than its Deadline says, such as a
// download's or a page's later one.
func (t *transfer) getRiskTime() time.Time {
	if !t.MayDrop && (t.IsBulk || t.Deadline.After(t.startedAt)) {
		return time.Time{}
	}
	return t.startedAt.Add(time.Duration(riskShare * float64(t.Deadline.Sub(t.startedAt))))
}

// isPredictedLate reports whether a holder is overloaded, and the queues keep a range that starts now from being in time.
// A later decision would waste the chunks in flight, and a saturated holder would send little else.
func (t *transfer) isPredictedLate(now time.Time) bool {
	if !slices.ContainsFunc(t.holders, func(h holder) bool { return h.Tier <= health.TierUncertain && h.peer.IsOverloaded(now, &h.Estimate) }) {
		return false
	}
	seconds := admittedShare * t.getTimeLeft(now).Seconds()
	missingBytes := float64(t.Chunks.GetSealedLength(t.File.Size)) * float64(t.missingCount) / float64(len(t.chunks))
	for index := range t.holders {
		if h := &t.holders[index]; h.Tier <= health.TierUncertain {
			missingBytes -= h.Rate * max(seconds-h.peer.PredictQueueSeconds(&h.Estimate), 0)
		}
	}
	return missingBytes > 0
}

// publishFollowing tells the holders' estimates how much the range has yet to request.
func (t *transfer) publishFollowing() {
	var coveredCount int64
	for index := range t.chunks {
		if chunk := &t.chunks[index]; !chunk.isDone && chunk.coverCount > 0 {
			coveredCount++
		}
	}
	t.description.FollowingPercent.Store(100 * (int64(t.missingCount) - coveredCount) / max(coveredCount, 1))
}
