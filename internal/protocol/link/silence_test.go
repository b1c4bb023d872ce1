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

func TestPauseIsConfirmedOnlyWhileNetworkWorks(t *testing.T) {
	// A ping of 10 bytes is pending at the second sample.
	for name, test := range map[string]struct {
		acknowledgedIndex, segmentIndex int
		expected                        bool
	}{
		"paused process":              {2, 100, true},
		"outage":                      {100, 100, false},
		"acknowledged retransmission": {3, 100, false},
		"segment behind a lost one":   {2, 4, false},
	} {
		var check pauseCheck
		isConfirmed := false
		for index := range 60 {
			sample := socketProgress{acknowledgedBytes: 1000}
			if index >= test.acknowledgedIndex {
				sample.acknowledgedBytes += 10
			} else if index > 0 {
				sample.pendingBytes = 10
			}
			if index >= test.segmentIndex {
				sample.receivedSegmentCount++
			}
			isConfirmed = check.addSample(sample) || isConfirmed
		}
		if isConfirmed != test.expected {
			t.Errorf("%s: the pause is confirmed: %t; expected %t", name, isConfirmed, test.expected)
		}
	}
}
