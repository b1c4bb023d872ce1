package fetch

import (
	"time"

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

// A range that may be dropped is judged once, after dropCheckTime. Its transfer is taken to have begun after startupTime.
const (
	dropCheckTime = 500 * time.Millisecond
	startupTime   = 150 * time.Millisecond
)

// mustDrop reports whether the chunks so far are fewer than a steady transfer would need to meet the deadline.
func (t *transfer) mustDrop(now time.Time) bool {
	if !t.MayDrop || now.Sub(t.startedAt) < dropCheckTime {
		return false
	}
	t.MayDrop = false
	expectedShare := (dropCheckTime - startupTime).Seconds() / max(t.Deadline.Sub(t.startedAt), dropCheckTime).Seconds()
	return len(t.chunks)-t.missingCount < int(expectedShare*float64(len(t.chunks)))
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
