package congestion

import "time"

const (
	// maxShaperBytes bounds the estimate. A larger bucket counts as a change of the capacity.
	maxShaperBytes = 1 << 20
	// The estimate is a lower bound, so the sender distrusts shaperMargin times as many bytes.
	shaperMargin = 1.5
	// shaperGain bounds the gain within those bytes. A queue then grows by 5 ms in 100 ms once the bucket is empty.
	shaperGain = 1.05
)

// shaper estimates the token bucket with which a provider limits a link. The bucket passes its bytes at any rate and
// without a queue, so they are no evidence of a higher capacity.
type shaper struct {
	bucketBytes float64
	// A run is a period in which the sender has exceeded the capacity on average. runBytes were sent in it.
	runStart, lastSentAt time.Time
	runBytes             float64
}

// addSample extends the run, or begins the next. While capacity is 0, only idleness ends a run.
func (s *shaper) addSample(sample Sample, capacity float64) {
	if sample.ByteCount == 0 {
		return
	}
	isAfterPause := sample.FollowsIdle || sample.SentAt.Sub(s.lastSentAt) > feedbackTimeout
	s.lastSentAt, s.runBytes = getLater(s.lastSentAt, sample.SentAt), s.runBytes+float64(sample.ByteCount)
	if s.runStart.IsZero() || s.computeExcessBytes(capacity, s.lastSentAt) < 0 || capacity == 0 && isAfterPause {
		s.runStart, s.runBytes = s.lastSentAt, 0
	}
}

// computeExcessBytes returns the run's bytes beyond what rate carries until end.
func (s *shaper) computeExcessBytes(rate float64, end time.Time) float64 {
	return s.runBytes - rate*end.Sub(s.runStart).Seconds()
}

// mayHideQueue reports whether the bucket could have passed all that the run has sent beyond capacity.
func (s *shaper) mayHideQueue(capacity float64) bool {
	return s.bucketBytes > 0 && s.computeExcessBytes(capacity, s.lastSentAt) < shaperMargin*s.bucketBytes
}
