package selfupdate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTrialNeedsUnbrokenService(t *testing.T) {
	for name, test := range map[string]struct {
		// The program has the initial health during the first half of each period, and serves during the second.
		initial         Health
		period, endTime time.Duration
		isPassed        bool
	}{
		"slow disk":      {HealthLoading, 10 * time.Minute, 6 * time.Minute, true},
		"good":           {HealthServing, 0, time.Minute, true},
		"hang":           {HealthDown, time.Hour, maxDownTime, false},
		"endless load":   {HealthLoading, time.Hour, maxStartTime + time.Minute, false},
		"reconnect loop": {HealthDown, time.Minute, maxStartTime + time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := waitUntilServing(nil, time.Minute, func() Health {
				if test.period > 0 && time.Since(start)%test.period < test.period/2 {
					return test.initial
				}
				return HealthServing
			})
			if elapsed := time.Since(start); (err == nil) != test.isPassed || (elapsed-test.endTime).Abs() > time.Second {
				t.Errorf("%s: the trial returned %v after %v; expected %+v", name, err, elapsed, test)
			}
		})
	}
}
