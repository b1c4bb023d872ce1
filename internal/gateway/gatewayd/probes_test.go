package gatewayd

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func newProbe(t *testing.T, method, host string) *http.Request {
	request := httptest.NewRequestWithContext(t.Context(), method, "/healthz", nil)
	request.RemoteAddr = host + ":1000"
	return request
}

func TestDrainPeriodFollowsProbes(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		method string
		// The stop follows the last of delays. Each other one precedes a probe, as does each of laterDelays.
		delays, laterDelays []time.Duration
		expected            time.Duration
	}{
		"NoProbe":         {"GET", []time.Duration{second}, nil, 0},
		"TwoProbes":       {"GET", []time.Duration{0, second, 0}, nil, 0},
		"StartupScript":   {"GET", []time.Duration{0, second / 10, second / 10, second / 10, second}, nil, 0},
		"GoClient":        {"HEAD", []time.Duration{0, second, second, 0}, nil, 0},
		"RareProber":      {"GET", []time.Duration{0, time.Minute, time.Minute, 0}, nil, 0},
		"Balancer":        {"GET", []time.Duration{0, 2 * second, 2 * second, second}, []time.Duration{second, 2 * second, 2 * second, 2 * second}, 5*second + probeMargin},
		"FasterAfterFail": {"GET", []time.Duration{0, 2 * second, 2 * second, 0}, []time.Duration{2 * second, second / 10, 2 * second}, 4100*time.Millisecond + probeMargin},
		"SilentBalancer":  {"GET", []time.Duration{0, second, second, 0}, nil, 5*second + probeMargin},
		"StalledBalancer": {"GET", []time.Duration{0, second / 2, second / 2, 0}, []time.Duration{3 * second, second / 2, second / 2}, 4*second + probeMargin},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var state drainState
				sendProbes := func(delays []time.Duration) {
					for _, delay := range delays {
						time.Sleep(delay)
						state.probes.recordProbe(newProbe(t, test.method, "192.0.2.1"), false, state.isStopping.Load())
					}
				}
				sendProbes(test.delays[:len(test.delays)-1])
				time.Sleep(test.delays[len(test.delays)-1])
				startTime, durations := time.Now(), make(chan time.Duration, 1)
				go func() {
					state.leavePool(t.Context())
					durations <- time.Since(startTime)
				}()
				sendProbes(test.laterDelays)
				if actual := <-durations; actual != test.expected {
					t.Errorf("the drain period is %v; expected %v", actual, test.expected)
				}
			})
		})
	}
}

func TestManyProbersDoNotDisplaceBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker probeTracker
		for range 3 {
			time.Sleep(time.Second)
			tracker.recordProbe(newProbe(t, "GET", "192.0.2.1"), false, false)
		}
		for index := range 3 * maxProberCount {
			tracker.recordProbe(newProbe(t, "GET", fmt.Sprintf("[2001:db8::%x]", index)), false, false)
		}
		if len(tracker.probers) > maxProberCount || !tracker.hasRoutingBalancer() {
			t.Errorf("the table has %d probers, and hasRoutingBalancer is %t; expected at most %d and true", len(tracker.probers), tracker.hasRoutingBalancer(), maxProberCount)
		}
	})
}
