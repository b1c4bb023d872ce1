package selfupdate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTrialCountsOnlyService(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		// The program serves, except that it has the other health from start for length, in each period.
		other                          Health
		start, length, period, endTime time.Duration
		isPassed                       bool
	}{
		"good":           {HealthDown, 0, 0, day, day, true},
		"slow disk":      {HealthLoading, 0, 9 * time.Minute, 2 * day, day + 9*time.Minute, true},
		"quiet hours":    {HealthPaused, 0, 16 * time.Hour, day, 3 * day, true},
		"short outages":  {HealthDown, 0, 2 * time.Minute, time.Hour, day + 50*time.Minute, true},
		"never serves":   {HealthDown, 0, day, day, maxDownTime, false},
		"late hang":      {HealthDown, 20 * time.Hour, day, day, 20*time.Hour + maxDownTime, false},
		"endless load":   {HealthLoading, 0, day, day, maxLoadTime, false},
		"reconnect loop": {HealthDown, 0, 30 * time.Second, time.Minute, 7*time.Minute + 30*time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, savedTime := time.Now(), time.Duration(0)
			trial := Trial{Duration: day, SaveProgress: func(servedTime time.Duration) { savedTime = servedTime }, GetHealth: func() Health {
				if phase := (time.Since(startTime) - 1) % test.period; phase >= test.start && phase < test.start+test.length {
					return test.other
				}
				return HealthServing
			}}
			err := trial.waitForService(nil)
			if elapsed := time.Since(startTime); (err == nil) != test.isPassed || elapsed != test.endTime || trial.ServedTime-savedTime >= progressInterval {
				t.Errorf("%s: the trial returned %v after %v, and saved %v of %v; expected %+v", name, err, elapsed, savedTime, trial.ServedTime, test)
			}
		})
	}
}
