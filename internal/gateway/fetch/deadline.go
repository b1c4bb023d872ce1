package fetch

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// A download's request never overtakes a photo's, because it ends after responseTimeout. Downloads of small files go
// first: a long one has the time to catch up. A file of medianBulkBytes gets the middle of the two deadlines.
const (
	maxUrgentDeadline = link.DeferredDeadline - time.Second
	minBulkDeadline   = 2 * responseTimeout
	maxBulkDeadline   = minBulkDeadline + 20*time.Second
	medianBulkBytes   = 200e6
)

// turnChunks is what a range gets from a busy holder each time that it has waited for the holder's backlog.
const turnChunks = 2

// isPredictedLate reports whether the holders' backlogs keep a range that starts now from meeting its deadline. A later
// decision would waste the chunks in flight, and a saturated holder would send little else.
func (t *transfer) isPredictedLate(now time.Time) bool {
	turn := t.Chunks.GetPrefix(turnChunks)
	turnBytes, chunksPerSecond := float64(turn.GetSealedLength(t.File.Size)), 0.0
	for index := range t.holders {
		if h := &t.holders[index]; h.Tier <= health.TierUncertain {
			chunksPerSecond += float64(turn.CountChunks()) / (h.BacklogSeconds + turnBytes/h.Rate)
		}
	}
	return chunksPerSecond > 0 && float64(t.missingCount) > chunksPerSecond*t.Deadline.Sub(now).Seconds()
}

// getTimeLeft returns the deadline of a request that is sent now. A late range yields to those that can still be in time.
func (t *transfer) getTimeLeft(now time.Time) time.Duration {
	switch timeLeft := t.Deadline.Sub(now); {
	case t.IsBulk:
		size := float64(t.File.Size)
		return minBulkDeadline + time.Duration(float64(maxBulkDeadline-minBulkDeadline)*size/(size+medianBulkBytes))
	case timeLeft < time.Millisecond:
		return link.DeferredDeadline
	default:
		return min(timeLeft, maxUrgentDeadline)
	}
}
