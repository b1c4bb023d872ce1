package fetch

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/link"
)

const (
	// Each starved range adds one to the gate's pressure, and each other one subtracts timelyRelief. The pressure also
	// falls by reliefPerSecond. The uplinks count as overloaded from minPressure on.
	timelyRelief    = 0.02
	reliefPerSecond = 1
	minPressure     = 6
	maxPressure     = 14

	// A range is starved after waiting so long in the queues of holders that are alive.
	urgentQueueTimeout       = 400 * time.Millisecond
	bulkQueueTimeout         = 5 * time.Second
	continuationQueueTimeout = maxRequestDeadline - 5*time.Second

	// During an overload, the requests of every urgent range are due arrivalOrderDeadline after its start, and those of
	// light clients and of players in progress preferenceTime earlier.
	arrivalOrderDeadline = 4 * time.Second
	preferenceTime       = time.Second

	// maxRequestDeadline lets a very large read advance on a saturated uplink, well within responseTimeout.
	maxRequestDeadline = 30 * time.Second
)

// gate detects an overload of the holders' uplinks. Deadline order would then give every range a part of the uplinks,
// and finish few in time. So the ranges go in arrival order instead, and those that get no turn soon are refused
// before they have cost a byte. The peers' queues decide, so gateways need no coordination.
type gate struct {
	mutex     sync.Mutex
	pressure  float64
	updatedAt time.Time
	shares    admission.Shares
}

// addPressure reports whether the uplinks are overloaded.
func (g *gate) addPressure(now time.Time, delta float64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pressure = max(g.pressure-reliefPerSecond*max(now.Sub(g.updatedAt), 0).Seconds(), 0)
	g.pressure, g.updatedAt = min(max(g.pressure+delta, 0), maxPressure), now
	return g.pressure >= minPressure
}

func (t *transfer) enterGate() {
	t.isOverloaded = t.gate.addPressure(t.startedAt, 0)
	t.isPreferred = t.IsContinuation || t.isOverloaded && t.gate.shares.AddDemand(t.ClientID, int64(t.missingCount))
}

// getTimeLeft returns the deadline of a request that is sent now. A late range yields to those that can still be in time.
func (t *transfer) getTimeLeft(now time.Time) time.Duration {
	dueAt, isDeferred := t.Deadline, t.IsBulk || !now.Before(t.Deadline)
	if t.isOverloaded {
		if dueAt = t.startedAt.Add(arrivalOrderDeadline); isDeferred {
			dueAt = t.startedAt.Add(maxRequestDeadline)
		}
		if t.isPreferred {
			dueAt = dueAt.Add(-preferenceTime)
		}
	}
	timeLeft := min(max(dueAt.Sub(now), time.Millisecond), maxRequestDeadline)
	if isDeferred {
		return max(timeLeft, link.DeferredDeadline)
	}
	return timeLeft
}

// checkStarvation refuses a starved range during an overload, unless it has begun and can still be in time.
func (t *transfer) checkStarvation(now time.Time) error {
	timeout := urgentQueueTimeout
	if t.IsContinuation {
		timeout = continuationQueueTimeout
	} else if t.IsBulk {
		timeout = bulkQueueTimeout
	}
	if now.Sub(t.progressAt) < timeout || t.progressAt.After(t.startedAt) && now.Before(t.Deadline) {
		return nil
	}
	isStarved := slices.ContainsFunc(t.holders, func(h holder) bool {
		if len(h.requests) == 0 || h.Tier != health.TierHealthy {
			return false
		}
		waitTime := min(now.Sub(t.progressAt), now.Sub(h.requests[0].read.StartedAt))
		return waitTime > timeout+health.ConvertSeconds(h.LatencySeconds+float64(h.requests[0].message.Length)/h.Capacity)
	})
	if !isStarved {
		return nil
	}
	delta := 1.0
	if t.wasStarved {
		delta = 0
	}
	if t.wasStarved = true; !t.gate.addPressure(now, delta) {
		return nil
	}
	t.Metrics.Refusals.Inc()
	return fmt.Errorf("%w: %w; none sent a byte for %v", ErrOverloaded, ErrSaturated, now.Sub(t.progressAt).Round(time.Millisecond))
}

func (t *transfer) recordCompletion() {
	if !t.wasStarved {
		t.gate.addPressure(t.progressAt, -timelyRelief)
	}
}
