package gateway

import (
	"testing"
	"time"
)

func TestReadMeterCountsMissedReads(t *testing.T) {
	g := &Gateway{metrics: &metrics{reads: &readMeter{}, fetchedBytes: &byteCounter{}, copiedBytes: &byteCounter{}}}
	meter := g.metrics.reads
	meter.addSuccess(&Content{CacheHit: true}, 250*time.Microsecond, time.Second)
	meter.addSuccess(&Content{}, 251*time.Microsecond, time.Second)
	meter.addSuccess(&Content{}, time.Second, time.Second)
	meter.addSuccess(&Content{CacheHit: true}, time.Second+1, time.Second)
	for _, reason := range []string{"not_found", "invalid_range", "cancelled", "overloaded", "unavailable"} {
		meter.addFailure(reason, time.Millisecond, time.Second)
	}
	meter.addFailure("cancelled", 2*time.Second, time.Second)
	totals := g.GetReadTotals()
	counts := totals.LatencyCounts
	if actual, expected := [5]int64{counts[0], counts[1], counts[12], totals.LateCount, totals.FailedCount}, [5]int64{1, 1, 2, 1, 3}; actual != expected {
		t.Errorf("buckets 0, 1 and 12, the late count and the failed count are %v; expected %v", actual, expected)
	}
}
