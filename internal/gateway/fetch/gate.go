package fetch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// Each starved range adds one to the gate's pressure, and each other one subtracts timelyRelief. The pressure also
	// falls by reliefPerSecond. The uplinks count as overloaded from minPressure on.
	timelyRelief    = 0.05
	reliefPerSecond = 1
	minPressure     = 6
	maxPressure     = 14

	// A range is starved after half of its time in the queues of live holders. During an overload an urgent one waits
	// at most urgentQueueTimeout. The other values are the least waits: a range may have spent its time in this gateway.
	minQueueTimeout          = 500 * time.Millisecond
	urgentQueueTimeout       = time.Second
	bulkQueueTimeout         = 5 * time.Second
	continuationQueueTimeout = 15 * time.Second

	// A range of one chunk wastes nothing by waiting, so it is not refused before singleChunkTimeout.
	singleChunkTimeout = 5 * time.Second

	// A transfer that has not run for maxCheckInterval was delayed by this gateway.
	maxCheckInterval = 3 * maxPlanInterval

	// During an overload, a range's requests have these deadlines, plus a random part of lotteryTime, until its first
	// chunk arrives. In arrival order, the holders would mostly start the ranges that are about to be refused.
	urgentEntryDeadline = 3 * time.Second
	bulkEntryDeadline   = maxBulkDeadline + bulkQueueTimeout
	lotteryTime         = 2 * time.Second
	// Short ranges enter first, because more of them fit. One of meanChunkCount chunks gets half of maxSizeDelay.
	maxSizeDelay   = 14 * time.Second
	meanChunkCount = 24
	begunDeadline  = 2500 * time.Millisecond

	// A download's request never overtakes a photo's, because it ends after responseTimeout. Downloads of small files go
	// first: a long one has the time to catch up. A file of medianBulkBytes gets the middle of the two deadlines.
	maxUrgentDeadline = link.DeferredDeadline - time.Second
	minBulkDeadline   = 2 * responseTimeout
	maxBulkDeadline   = minBulkDeadline + 20*time.Second
	medianBulkBytes   = 200e6
)

// gate detects an overload of the holders' uplinks. Deadline order would then give every range a part of the uplinks,
// and finish few in time. So the ranges that have begun go first, and those that get no turn soon are refused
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
	if t.gate = &t.urgentGate; t.IsBulk {
		t.gate = &t.bulkGate
	}
	if t.isOverloaded = t.gate.addPressure(t.startedAt, 0); !t.isOverloaded || t.gate.shares.AddDemand(t.ClientID, int64(t.missingCount)) {
		return
	}
	switch {
	case t.IsBulk && t.IsContinuation:
		t.entryDeadline = bulkEntryDeadline
	case t.IsBulk:
		t.entryDeadline = bulkEntryDeadline + rand.N(lotteryTime)
	case !t.IsContinuation:
		t.entryDeadline = urgentEntryDeadline + maxSizeDelay*time.Duration(t.missingCount)/time.Duration(t.missingCount+meanChunkCount) + rand.N(lotteryTime)
	}
}

// getTimeLeft returns the deadline of a request that is sent now. A late range yields to those that can still be in time.
func (t *transfer) getTimeLeft(now time.Time) time.Duration {
	switch timeLeft := t.Deadline.Sub(now); {
	case t.entryDeadline > 0 && !t.hasBegun:
		return t.entryDeadline
	case t.IsBulk:
		size := float64(t.File.Size)
		return minBulkDeadline + time.Duration(float64(maxBulkDeadline-minBulkDeadline)*size/(size+medianBulkBytes))
	case timeLeft < time.Millisecond:
		return link.DeferredDeadline
	case t.isOverloaded:
		return min(timeLeft, begunDeadline)
	default:
		return min(timeLeft, maxUrgentDeadline)
	}
}

// cancelEntryRequests frees the chunks that still wait with the entry deadline although the range has begun.
func (t *transfer) cancelEntryRequests() {
	if t.hasBegun && t.entryDeadline > 0 {
		t.cancelRequests(func(r *request) bool {
			return r.holder.overdue > 0 && int64(r.message.DeadlineMs) == t.entryDeadline.Milliseconds()
		})
	}
}

// checkStarvation refuses a starved range during an overload, unless it has begun and can still be in time.
func (t *transfer) checkStarvation(now time.Time) error {
	// Time in which responses may have waited for this gateway says nothing about the uplinks.
	if now.Sub(t.checkedAt) > maxCheckInterval || t.IsShortOfCPU() {
		t.delayedAt = now
	}
	t.checkedAt = now
	timeout := max(t.Deadline.Sub(t.startedAt)/2, minQueueTimeout)
	switch {
	case t.IsContinuation:
		timeout = max(timeout, continuationQueueTimeout)
	case t.IsBulk:
		timeout = max(timeout, bulkQueueTimeout)
	case t.isOverloaded:
		timeout = min(timeout, urgentQueueTimeout)
	}
	if min(now.Sub(t.progressAt), now.Sub(t.delayedAt)) < timeout || t.hasBegun && now.Before(t.Deadline) {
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
	// An idle holder can be slow too, as while its disk spins up. That is no sign of an overload.
	delta := 0.0
	if !t.wasStarved && slices.ContainsFunc(t.holders, func(h holder) bool { return h.IsBusy }) {
		delta, t.wasStarved = 1, true
	}
	if !t.gate.addPressure(now, delta) || len(t.chunks) == 1 && now.Sub(t.startedAt) < singleChunkTimeout {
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
