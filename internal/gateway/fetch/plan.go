package fetch

import (
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/readcost"
)

const (
	// A holder gets further chunks while its work ends within twice its latency plus windowSeconds.
	windowSeconds = 0.1
	// A request is for requestSeconds of its holder's rate, and for one to maxRequestChunks chunks.
	requestSeconds   = 0.12
	maxRequestChunks = 8

	// A holder is stalled once its oldest request is late by twice its expected duration plus the delay of its priority.
	urgentStallDelay   = 300 * time.Millisecond
	deferredStallDelay = 3 * time.Second
	// The shared network delay is a lower quartile, and networkDelayFactor times it covers most of the others.
	networkDelayFactor = 6
	// responseTimeout is the delay after which a holder that still answers probes has failed.
	responseTimeout = time.Minute

	// baseCostSeconds and costJitter make holders whose expected times differ by noise equal.
	baseCostSeconds = 0.01
	costJitter      = 0.1
	// relayCostSeconds prices the dial or the second gateway, when the peer has no link to this one.
	relayCostSeconds = 0.02
	// stablePenaltyShare, of the time until the deadline, is the most that a chunk pays to avoid a stable peer. Without
	// the limit, urgent reads fill the queues of slow holders, and the files that have no others miss their deadlines.
	stablePenaltyShare = 1.0 / 32
)

// estimateHolder predicts a request to peer, which is at index of Holders.
func (f *File) estimateHolder(peer *health.Peer, index int, now time.Time, timeLeft time.Duration) health.Estimate {
	estimate := peer.EstimateRead(now, timeLeft)
	if f.DamagedHolders.Load()&(1<<index) != 0 {
		estimate.Tier = max(estimate.Tier, health.TierSuspect)
	} else if index >= f.RecordedCount {
		estimate.Tier = max(estimate.Tier, health.TierUncertain)
	}
	return estimate
}

// refreshHolders updates each holder's estimate, and predicts when its pending requests end.
func (t *transfer) refreshHolders(now time.Time) {
	timeLeft, stallDelay := t.getTimeLeft(now), urgentStallDelay
	if timeLeft >= link.DeferredDeadline {
		stallDelay = deferredStallDelay
	}
	t.graceTime = min(max(t.stalls.getGraceTime(now), networkDelayFactor*t.Health.GetNetworkDelay(now)), maxGraceTime)
	for index := range t.holders {
		h := &t.holders[index]
		h.Estimate = t.File.estimateHolder(h.peer, index, now, timeLeft)
		h.isStalled, h.isExpired, h.overdue, h.freeSeconds = false, false, 0, max(h.LatencySeconds, h.BacklogSeconds)
		if len(h.requests) == 0 {
			continue
		}
		for _, r := range slices.Backward(h.requests) {
			remaining, overdue := r.read.Predict(now, h.Rate)
			r.remainingSeconds, h.overdue, h.freeSeconds = remaining.Seconds(), overdue, max(h.freeSeconds, remaining.Seconds())
		}
		oldest := h.requests[0]
		if now.Sub(oldest.read.StartedAt) < t.graceTime {
			continue
		}
		silence, duration := h.peer.CheckSilence(now, oldest.read.StartedAt), health.ConvertSeconds(h.LatencySeconds+float64(oldest.message.Length)/h.Rate)
		// A retransmission behind a modem's queue can take longer than any fixed silence, so the holder's session decides.
		// A paused holder ends only a read that has nothing to lose.
		hasVanished := !h.IsOnline || !t.hasBegun && !t.IsContinuation && !t.IsBulk && h.peer.IsSilenceConfirmed(now, silence)
		h.isExpired = silence > health.SilenceTimeout && hasVanished || h.overdue > responseTimeout
		h.isStalled = h.isExpired || silence > max(h.peer.GetProbeDelay(), t.graceTime) || h.overdue > 2*duration+stallDelay
		oldest.wasStalled = oldest.wasStalled || h.isStalled
	}
}

func (h *holder) isUsable(now time.Time) bool {
	return !h.isStalled && (h.failureCount < maxHolderAttempts || h.hasExtraAttempt && !h.isExcluded) && (h.failureCount == 0 || now.Sub(h.failedAt) >= holderRetryInterval)
}

func (h *holder) hasRequested(chunkIndex int64) bool {
	return slices.ContainsFunc(h.requests, func(r *request) bool { return r.chunks.ContainsChunk(chunkIndex) })
}

// selectHolder returns the usable holder of the best tier that delivers length bytes at the lowest cost, or nil.
// isExcluded may be nil.
func (t *transfer) selectHolder(now time.Time, length int64, isExcluded func(*holder) bool) (best *holder) {
	var bestCost float64
	for index := range t.holders {
		h := &t.holders[index]
		if best != nil && h.Tier > best.Tier || !h.isUsable(now) || isExcluded != nil && isExcluded(h) {
			continue
		}
		if cost := t.computeCost(now, h, length); best == nil || h.Tier < best.Tier || cost < bestCost {
			best, bestCost = h, cost
		}
	}
	return best
}

// computeCost returns the expected seconds of a new request, plus the prices of using the holder.
func (t *transfer) computeCost(now time.Time, h *holder, length int64) float64 {
	cost := baseCostSeconds + h.freeSeconds + float64(length)/h.Rate
	if t.File.StableHolders>>h.index&1 != 0 {
		cost += min(readcost.ComputeStableCost(cost, h.BacklogSeconds)-cost, stablePenaltyShare*t.getTimeLeft(now).Seconds())
	}
	if cost *= 1 + costJitter*h.jitter; !h.IsLocal {
		cost += relayCostSeconds
	}
	return cost - baseCostSeconds
}

// planRequests starts the requests that are due. It returns false if no holder can still deliver some chunk.
func (t *transfer) planRequests(now time.Time) bool {
	t.countCovers()
	openCount := 0
	for index := t.Chunks.First; index < t.Chunks.End; index++ {
		switch chunk := t.getChunk(index); {
		case chunk.isDone || chunk.coverCount > 0:
		case len(chunk.failedHolders) == 0:
			openCount++
		default:
			if h := t.selectHolder(now, crypt.SealedChunkSize, func(h *holder) bool { return slices.Contains(chunk.failedHolders, h) }); h != nil {
				t.startRequest(now, h, crypt.ChunkRange{First: index, End: index + 1})
			}
		}
	}
	if openCount > 0 {
		t.assignOpenChunks(now, openCount)
	} else {
		t.hedgeLateChunks(now)
	}
	isWaiting := false
	for index := range t.holders {
		h := &t.holders[index]
		// A failure would waste the earlier chunks, so the range waits for a holder that may be reconnecting.
		awaitsRetry := (t.hasBegun || t.IsContinuation) && h.failureCount < maxHolderAttempts && now.Sub(h.failedAt) < holderRetryInterval
		if len(h.requests) > 0 && !h.isExpired || awaitsRetry {
			// Extra attempts do not renew each other, so a transfer without progress ends.
			if isWaiting = true; h.failureCount < maxHolderAttempts {
				t.grantExtraAttempts()
				break
			}
		}
	}
	return isWaiting
}

func (t *transfer) grantExtraAttempts() {
	for index := range t.holders {
		t.holders[index].hasExtraAttempt = true
	}
}

func (t *transfer) countCovers() {
	for index := range t.chunks {
		t.chunks[index].coverCount = 0
	}
	for holderIndex := range t.holders {
		for _, r := range t.holders[holderIndex].requests {
			for index := r.chunks.First; index < r.chunks.End && !r.holder.isStalled; index++ {
				t.getChunk(index).coverCount++
			}
		}
	}
}

func (c *chunkState) isOpen() bool {
	return !c.isDone && c.coverCount == 0 && len(c.failedHolders) == 0
}

// assignOpenChunks plans every open chunk for the holder that would deliver it first, and requests those that fit the
// holders' windows. A slow holder so gets a chunk only if the others could not finish sooner without it.
func (t *transfer) assignOpenChunks(now time.Time, openCount int) {
	type share struct {
		freeSeconds float64
		chunkCount  int64
	}
	var buffer [16]share
	shares, chunkLength := buffer[:0], t.Chunks.GetPrefix(1).GetSealedLength(t.File.Size)
	for index := range t.holders {
		shares = append(shares, share{freeSeconds: t.holders[index].freeSeconds})
	}
	for range openCount {
		h := t.selectHolder(now, chunkLength, nil)
		if h == nil {
			return
		}
		if planned := &shares[h.index]; h.freeSeconds < 2*h.LatencySeconds+windowSeconds || len(h.requests)+int(planned.chunkCount) < 2 {
			planned.chunkCount++
		}
		h.freeSeconds += float64(chunkLength) / h.Rate
	}
	next, isAfterStall := t.Chunks.First, slices.ContainsFunc(t.holders, func(h holder) bool { return h.isStalled })
	for index, planned := range shares {
		h := &t.holders[index]
		h.freeSeconds = planned.freeSeconds
		limit := int64(min(max(requestSeconds*h.Rate/crypt.SealedChunkSize, 1), maxRequestChunks))
		if h.hasRefusedRange {
			limit = 1
		}
		for planned.chunkCount > 0 {
			for !t.getChunk(next).isOpen() {
				next++
			}
			chunks := crypt.ChunkRange{First: next, End: next + 1}
			for chunks.CountChunks() < min(limit, planned.chunkCount) && t.getChunk(chunks.End).isOpen() {
				chunks.End++
			}
			planned.chunkCount -= chunks.CountChunks()
			if t.startRequest(now, h, chunks); isAfterStall {
				t.Metrics.StallHedges.Inc()
			}
		}
	}
}
