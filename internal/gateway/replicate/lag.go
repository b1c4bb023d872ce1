package replicate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
)

const lagSampleInterval = 50 * time.Millisecond

// lagRule says how long one destination may keep the source and another destination idle.
type lagRule struct {
	maxLag time.Duration
	// The lag falls by the other time divided by recoveryDivisor, and by the time that the copied bytes take at
	// sufficientBytesPerSecond, unless that is 0.
	recoveryDivisor          time.Duration
	sufficientBytesPerSecond float64
}

// lagRules is indexed by urgency. Each dropped destination costs the source another read, so a routine repair keeps any that
// is as fast as a median uplink.
var lagRules = [...]lagRule{
	health.CopyLast:    {maxLag: time.Second, recoveryDivisor: 8},
	health.CopyAtRisk:  {maxLag: 3 * time.Second, recoveryDivisor: 2},
	health.CopyRoutine: {maxLag: 5 * time.Second, recoveryDivisor: 2, sufficientBytesPerSecond: 2.5e6},
}

// dropLaggingDestinations drops each destination that exceeds its lagRule, until ctx ends. It never drops the last one.
func (j *copyJob) dropLaggingDestinations(ctx context.Context) {
	rule := lagRules[j.getUrgency()]
	isIdle := func(other *destination) bool { return other.isActive() && other.pendingCount.Load() == 0 }
	for previousBytes := int64(0); syncutil.Sleep(ctx, lagSampleInterval); {
		var credit time.Duration
		if transferredBytes := j.transferredBytes.Load(); rule.sufficientBytesPerSecond > 0 {
			credit, previousBytes = health.ConvertSeconds(float64(transferredBytes-previousBytes)/rule.sufficientBytesPerSecond), transferredBytes
		}
		for _, sampled := range j.destinations {
			if !sampled.isActive() {
				continue
			}
			change := -lagSampleInterval / rule.recoveryDivisor
			if j.readingPartCount.Load() == 0 && !isIdle(sampled) &&
				slices.ContainsFunc(j.destinations, func(other *destination) bool { return other != sampled && isIdle(other) }) {
				change = lagSampleInterval
			}
			if sampled.lag = max(sampled.lag+change-credit, 0); sampled.lag > rule.maxLag && change > 0 {
				sampled.isLagging = true
				sampled.result.recordCause(fmt.Errorf("destination %016x delayed the others by over %v", sampled.peer.ID, rule.maxLag))
				j.dropDestination(sampled)
			}
		}
	}
}
