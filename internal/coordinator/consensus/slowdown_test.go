package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestSlowdownNeedsLastingDelaysOfEveryMajority(t *testing.T) {
	const fast, slow, distant = time.Millisecond, 350 * time.Millisecond, 150 * time.Millisecond
	for name, test := range map[string]struct {
		latenciesByVoter [][]time.Duration
		age              time.Duration
		expected         int32
	}{
		"sole voter":       {nil, 0, 1},
		"one slow voter":   {[][]time.Duration{{fast, slow, slow, slow}, {fast, fast, fast, fast}}, 0, 1},
		"pauses":           {[][]time.Duration{{fast, fast, time.Minute, fast}, {fast, fast, fast, time.Minute}}, 0, 1},
		"distant voters":   {[][]time.Duration{{distant, distant, distant}, {distant, distant, distant}}, 0, 1},
		"starved majority": {[][]time.Duration{{fast, slow, slow, slow}, {fast, time.Minute, time.Minute, time.Minute}}, 0, 3},
		"one silent voter": {[][]time.Duration{{fast, time.Minute, time.Minute, time.Minute}, nil}, 0, maxSlowdown},
		"new route":        {[][]time.Duration{{slow, slow, slow}, {slow}}, 0, 3},
		"earlier delays":   {[][]time.Duration{{fast, slow, slow, slow}, {fast, slow, slow, slow}}, delayLifetime, 1},
	} {
		now := time.Now()
		var delays []time.Duration
		for _, latencies := range test.latenciesByVoter {
			var meter delayMeter
			for _, latency := range latencies {
				meter.recordLatency(latency, now)
			}
			if delay, isKnown := meter.getDelay(now.Add(test.age)); isKnown {
				delays = append(delays, delay)
			}
		}
		if slowdown := computeSlowdown(delays, len(test.latenciesByVoter)+1); slowdown != test.expected {
			t.Errorf("%s: the slowdown is %d; expected %d", name, slowdown, test.expected)
		}
	}
}

func TestGroupCommitsWhileEveryMessageIsLaterThanTheElectionTimeout(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 3)
	var delayMs atomic.Int64
	for _, node := range c.nodes {
		node.mux.Load().WrapHandler(deliverMethod.ID, func(handler link.Caller) link.CallerFunc {
			return func(ctx context.Context, request link.Request) (link.Response, error) {
				syncutil.Sleep(ctx, time.Duration(delayMs.Load())*time.Millisecond)
				return handler.Call(ctx, request)
			}
		})
	}
	// The delay rises in two steps, as a load does. An election at the final delay could take most of the test's deadline.
	for _, delay := range []time.Duration{350 * time.Millisecond, electionTicks*tickInterval + heartbeatInterval} {
		delayMs.Store(delay.Milliseconds())
		acknowledgedCount := 0
		testutil.WaitUntil(t, "four commands in a row are acknowledged", func() bool {
			if acknowledgedCount++; !c.proposeCommand(16) {
				acknowledgedCount = 0
			}
			return acknowledgedCount == 4
		})
	}
}
