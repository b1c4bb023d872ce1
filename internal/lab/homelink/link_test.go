package homelink

import (
	"testing"
	"time"
)

func TestQueueDelaysAndDropsLikeAModem(t *testing.T) {
	q := queue{bytesPerSecond: 1_000_000, delay: 20 * time.Millisecond}
	for index := range 600 {
		arrival, isAccepted := q.enqueue(0, 1000)
		if expected := time.Duration(21+index) * time.Millisecond; isAccepted != (index <= 500) || (isAccepted && arrival != expected) {
			t.Fatalf("packet %d: accepted is %v and arrival is %v; expected %v for the first 501", index, isAccepted, arrival, expected)
		}
	}
	// The delay falls from 501 ms to 0, so it exceeds 401 ms for 5% of 2 s.
	traffic := q.takeTraffic(2 * time.Second)
	if median, p95 := traffic.GetDelayQuantile(0.5), traffic.GetDelayQuantile(0.95); median != 0 || p95 != 401*time.Millisecond || traffic.OverflowCount != 99 {
		t.Errorf("median is %v, p95 is %v and overflows is %d; expected 0, 401ms and 99", median, p95, traffic.OverflowCount)
	}
}
