package link

import (
	"testing"
	"time"
)

func TestSilenceEndsOnlyWithProgressOfACongestedSocket(t *testing.T) {
	first := socketProgress{receivedSegmentCount: 10, acknowledgedBytes: 1000, pendingBytes: 500}
	for name, test := range map[string]struct {
		second             socketProgress
		idleTime, expected time.Duration
	}{
		"no change":                       {first, 3 * time.Second, 3 * time.Second},
		"segment behind a lost one":       {socketProgress{11, 1000, 500, 0}, 3 * time.Second, 0},
		"segment that was read":           {socketProgress{11, 1000, 500, 0}, time.Second / 2, time.Second / 2},
		"draining queue":                  {socketProgress{10, 1200, 300, 0}, 3 * time.Second, 0},
		"kernel of a paused process":      {socketProgress{10, 1600, 100, 0}, 3 * time.Second, 3 * time.Second},
		"long round trip":                 {socketProgress{10, 1000, 500, time.Second}, 3 * time.Second, time.Second},
		"round trip beyond the allowance": {socketProgress{10, 1000, 500, time.Hour}, time.Minute, time.Minute - maxRoundTripAllowance},
	} {
		var meter SilenceMeter
		now := time.Now()
		meter.addSample(now, 2*time.Second, first)
		if silence := meter.addSample(now.Add(time.Second), test.idleTime, test.second); silence != test.expected {
			t.Errorf("%s: the silence is %v; expected %v", name, silence, test.expected)
		}
	}
}
