package fetch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// Each range that is late behind a queue adds one to the gate's pressure, and each timely one subtracts timelyRelief.
	// The pressure also falls by reliefPerSecond.
	timelyRelief    = 0.02
	reliefPerSecond = 1
	// From minPressure on, a range is admitted only if its predicted time is within a share of its deadline. The share
	// falls from 1 to minTimeShare at maxPressure.
	minPressure  = 6
	maxPressure  = 24
	minTimeShare = 0.25

	// A holder is contended while it reports a queue of contendedSeconds. Each competing range queues about rangeQueueSeconds.
	contendedSeconds  = 0.25
	rangeQueueSeconds = 0.3
	// minSlowdown exempts a range that is slow because of its holders' uplinks rather than their queues.
	minSlowdown       = 1.5
	queueProbeTimeout = 400 * time.Millisecond
)

// gate refuses ranges while the holders' uplinks are overloaded. Without it, every range would get a part of the
// uplinks, and few would finish in time. It is open, and costs no round trip, until several ranges were late.
type gate struct {
	mutex     sync.Mutex
	pressure  float64
	updatedAt time.Time
	shares    admission.Shares
}

// addPressure returns the new pressure.
func (g *gate) addPressure(now time.Time, delta float64) float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pressure = max(g.pressure-reliefPerSecond*max(now.Sub(g.updatedAt), 0).Seconds(), 0)
	g.pressure, g.updatedAt = min(max(g.pressure+delta, 0), maxPressure), now
	return g.pressure
}

// passGate asks the holders for their queues while the gate is under pressure, until enough of them have time.
func (t *transfer) passGate(ctx context.Context) error {
	pressure := t.gate.addPressure(t.startedAt, 0)
	if pressure < minPressure || t.IsContinuation {
		return nil
	}
	timeShare := 1 - (1-minTimeShare)*(pressure-minPressure)/(maxPressure-minPressure)
	if t.gate.shares.AddDemand(t.ClientID, int64(t.missingCount)) {
		timeShare = 1
	}
	ctx, cancel := context.WithTimeout(ctx, queueProbeTimeout)
	defer cancel()
	answers, pendingCount := t.probeQueues(ctx)
	length := float64(min(int64(t.missingCount)*crypt.ChunkSize, t.File.Size))
	allowedSeconds, idleRate := timeShare*t.Deadline.Sub(t.startedAt).Seconds(), t.sumCapacity()
	var rate, answeredRate float64
	for ; pendingCount > 0 && rate*allowedSeconds < length && rate*minSlowdown < idleRate; pendingCount-- {
		if h := <-answers; h != nil {
			estimate := h.peer.EstimateRead(time.Now(), t.getPriority(t.startedAt))
			rate, answeredRate = rate+estimate.Capacity/(1+estimate.QueueSeconds/rangeQueueSeconds), answeredRate+estimate.Capacity
		}
	}
	if rate*allowedSeconds < length && rate*minSlowdown < answeredRate {
		return t.refuseRange(fmt.Sprintf("%.0f bytes would take %.1f s", length, length/rate))
	}
	t.refreshHolders(time.Now())
	return nil
}

// probeQueues reads one byte from each healthy holder. So small a response overtakes the queue that it reports.
// Each probe sends its holder, or nil after a failure.
func (t *transfer) probeQueues(ctx context.Context) (_ <-chan *holder, probeCount int) {
	answers := make(chan *holder, len(t.holders))
	message := &wire.ReadRequest{VolumeId: t.File.VolumeID, FileId: t.File.ID[:], Offset: t.Chunks.GetSealedOffset(), Length: 1}
	for index := range t.holders {
		if h := &t.holders[index]; h.Tier == health.TierHealthy {
			probeCount++
			t.StartGoroutine(func() {
				response, _, err := wire.Read.CallWithPayload(ctx, t.Peers.RouteData(h.peer.ID), message, nil)
				if err != nil {
					answers <- nil
					return
				}
				h.peer.RecordQueue(time.Now(), response)
				answers <- h
			})
		}
	}
	return answers, probeCount
}

func (t *transfer) refuseRange(reason string) error {
	t.Metrics.Refusals.Inc()
	return fmt.Errorf("%w: %w; %s", ErrOverloaded, ErrSaturated, reason)
}

// checkDeadline counts a range that has just become late behind a queue, and ends it if the gate is under pressure.
func (t *transfer) checkDeadline(now time.Time) error {
	if t.isLate || t.IsBulk || now.Before(t.Deadline) {
		return nil
	}
	t.isLate = true
	var contendedCapacity float64
	for index := range t.holders {
		if h := &t.holders[index]; h.Tier == health.TierHealthy && h.peer.EstimateRead(now, health.Urgent).QueueSeconds > contendedSeconds {
			contendedCapacity += h.Capacity
		}
	}
	capacity := t.sumCapacity()
	wasFeasible := capacity*t.Deadline.Sub(t.startedAt).Seconds() > minSlowdown*float64(t.Chunks.GetPlainLength(t.File.Size))
	if wasFeasible && 2*contendedCapacity > capacity && t.gate.addPressure(now, 1) >= minPressure && !t.IsContinuation {
		return t.refuseRange("the read has passed its deadline")
	}
	return nil
}

func (t *transfer) recordCompletion() {
	if !t.isLate && !t.IsBulk {
		t.gate.addPressure(time.Now(), -timelyRelief)
	}
}
