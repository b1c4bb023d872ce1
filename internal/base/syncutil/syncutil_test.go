package syncutil

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithDurationOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		for _, step := range []struct {
			duration, expectedElapsed time.Duration
			expected                  bool
		}{{time.Second, time.Second, true}, {time.Hour, time.Minute, false}, {0, time.Minute, false}} {
			if actual := Sleep(ctx, step.duration); actual != step.expected || time.Since(start) != step.expectedElapsed {
				t.Errorf("Sleep(%v) returned %v at %v; expected %v at %v", step.duration, actual, time.Since(start), step.expected, step.expectedElapsed)
			}
		}
	})
}

func TestNotifyCoalescesWithoutBlocking(t *testing.T) {
	channel := make(chan struct{}, 1)
	Notify(channel)
	Notify(channel)
	Notify(nil)
	if len(channel) != 1 {
		t.Errorf("channel has %d notifications; expected 1", len(channel))
	}
}

func TestStopWaitsForPeriodicCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finishedCount := 0
		stop := StartPeriodic(time.Minute, func() {
			time.Sleep(2 * time.Second)
			finishedCount++
		})
		time.Sleep(3*time.Minute + time.Second)
		stop()
		if finishedCount != 3 {
			t.Errorf("%d calls have finished; expected 3", finishedCount)
		}
	})
}
