package fetch

import (
	"testing"
	"time"
)

func TestGraceTimeFollowsFalseStalls(t *testing.T) {
	const elapsed = time.Second
	for name, endCongestion := range map[string]func(*stallBudget, time.Time) time.Time{
		"idle": func(_ *stallBudget, now time.Time) time.Time { return now.Add(4 * graceHalfLife) },
		"busy": func(budget *stallBudget, now time.Time) time.Time {
			for range 30 * responsesPerFalseStall {
				budget.recordResponse(now, elapsed, false)
			}
			return now
		},
	} {
		budget, now := new(stallBudget), time.Now()
		for range 1000 {
			budget.recordResponse(now, elapsed, true)
		}
		if graceTime := budget.getGraceTime(now); graceTime < elapsed || graceTime > elapsed*3/2 {
			t.Errorf("after false stalls of %v, the grace time is %v", elapsed, graceTime)
		}
		if graceTime := budget.getGraceTime(endCongestion(budget, now)); graceTime != 0 {
			t.Errorf("%s: after the congestion, the grace time is %v; expected 0", name, graceTime)
		}
	}
}
