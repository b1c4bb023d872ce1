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

// lateStartDeadline is that of a range that is late before its first request, and so yields to late ones that have begun.
const lateStartDeadline = 3 * link.DeferredDeadline

// A range should arrive targetBase, plus targetPerChunk for each chunk, after its start. Holders that have time to spare
// so serve ranges nearly in the order of their starts; see journal/photo-latency.md.
const (
	targetBase     = time.Second
	targetPerChunk = 10 * time.Millisecond
)

// getTargetMs returns wire.ReadRequest.TargetMs for a request that is sent now. A download and a late range have none.
func (t *transfer) getTargetMs(now time.Time) int32 {
	if t.getTimeLeft(now) >= link.DeferredDeadline {
		return 0
	}
	target := t.startedAt.Add(time.Duration(len(t.chunks)) * targetPerChunk)
	if !t.IsReadAhead {
		target = target.Add(targetBase)
	}
	return int32(max(target.Sub(now).Milliseconds(), 1))
}

// getTimeLeft returns the deadline of a request that is sent now. A late range yields to those that can still be in time.
func (t *transfer) getTimeLeft(now time.Time) time.Duration {
	switch timeLeft := t.Deadline.Sub(now); {
	case t.IsBulk:
		size := float64(t.File.Size)
		return minBulkDeadline + time.Duration(float64(maxBulkDeadline-minBulkDeadline)*size/(size+medianBulkBytes))
	case !t.Deadline.After(t.startedAt):
		return lateStartDeadline
	case timeLeft < time.Millisecond:
		return link.DeferredDeadline
	default:
		return min(timeLeft, maxUrgentDeadline)
	}
}
