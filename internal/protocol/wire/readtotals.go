package wire

import (
	"math/bits"
	"time"
)

const (
	// LatencyBucketCount is the length of ReadTotals.LatencyCounts. The last bucket also takes every longer duration.
	LatencyBucketCount = 24
	firstLatencyBound  = 250 * time.Microsecond
)

// GetLatencyBucket returns the index of the first bucket whose bound is at least duration.
func GetLatencyBucket(duration time.Duration) int {
	return min(bits.Len64(uint64(max(0, duration-1)/firstLatencyBound)), LatencyBucketCount-1)
}

// GetLatencyBound returns a bucket's upper bound.
func GetLatencyBound(bucket int) time.Duration { return firstLatencyBound << bucket }

// AddTotals adds other, which may be nil, times weight.
func (t *ReadTotals) AddTotals(other *ReadTotals, weight int64) {
	for bucket, count := range other.GetLatencyCounts() {
		if bucket == len(t.LatencyCounts) {
			t.LatencyCounts = append(t.LatencyCounts, 0)
		}
		t.LatencyCounts[bucket] += weight * count
	}
	t.LateCount += weight * other.GetLateCount()
	t.FailedCount += weight * other.GetFailedCount()
	t.ServedBytes += weight * other.GetServedBytes()
	t.FetchedBytes += weight * other.GetFetchedBytes()
	t.CopiedBytes += weight * other.GetCopiedBytes()
}

// CountSuccesses returns the number of successful reads, late ones included.
func (t *ReadTotals) CountSuccesses() (total int64) {
	for _, count := range t.GetLatencyCounts() {
		total += count
	}
	return total
}
