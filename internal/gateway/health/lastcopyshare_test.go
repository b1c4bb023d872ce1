package health

import (
	"testing"
	"testing/synctest"
	"time"
)

// measureYieldShare returns the share of an hour in which reads yield. Each has priority for readTime, and is followed by idleTime.
func measureYieldShare(readTime, idleTime time.Duration) float64 {
	var share LastCopyShare
	var yieldTime time.Duration
	start := time.Now()
	for time.Since(start) < time.Hour {
		readStart := time.Now()
		yieldPeriod, finish := share.BeginRead()
		if yieldPeriod != nil {
			<-yieldPeriod.Done()
			yieldTime += time.Since(readStart)
		} else {
			time.Sleep(readTime)
		}
		finish()
		time.Sleep(idleTime)
	}
	return float64(yieldTime) / float64(time.Since(start))
}

func TestLastCopiesYieldAnEighthOfBusyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, readTime := range []time.Duration{50 * time.Millisecond, 4 * time.Second, 40 * time.Second} {
			if share := measureYieldShare(readTime, 0); share < 0.12 || share > 0.13 {
				t.Errorf("reads of %v yield for %.3f of the time; expected an eighth", readTime, share)
			}
		}
		if share := measureYieldShare(4*time.Second, time.Second); share != 0 {
			t.Errorf("reads that leave a fifth of the time idle yield for %.3f of it; expected 0", share)
		}
	})
}

func TestYieldEndsBesideReadThatNeverReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var share LastCopyShare
		share.BeginRead()
		time.Sleep(priorityPerYield * minYieldTime)
		yieldPeriod, _ := share.BeginRead()
		if yieldPeriod == nil {
			t.Fatal("the second read has priority; expected it to yield")
		}
		time.Sleep(maxYieldTime + time.Second)
		if next, _ := share.BeginRead(); next != nil || yieldPeriod.Err() == nil {
			t.Errorf("reads still yield after %v", maxYieldTime)
		}
	})
}
