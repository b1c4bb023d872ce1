package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/readcost"
)

const (
	// baseCostSeconds and costJitter make holders whose expected times differ by noise equal.
	baseCostSeconds = 0.005
	costJitter      = 0.25
	// sufficientCostSeconds ends the search for a holder: no other can be much faster.
	sufficientCostSeconds = 1.5 * baseCostSeconds
	// forwardedCostSeconds prices the work of the second gateway, when the peer has no link to this one.
	forwardedCostSeconds = 0.02
	// stablePenaltyShare, of the time until the deadline, is the most that a fetch pays to avoid a stable peer. Without
	// the limit, urgent reads fill the queues of slow holders, and the files that have no others miss their deadlines.
	stablePenaltyShare = 1.0 / 32
)

// computeCost returns the expected seconds with their penalties. jitter is from 0 to 1. maxStablePenalty is in
// seconds, and 0 for a peer that is not spared.
func (e *estimate) computeCost(jitter, maxStablePenalty float64) float64 {
	cost := baseCostSeconds + e.duration.Seconds()
	cost += min(readcost.ComputeStableCost(cost, e.queueSeconds)-cost, maxStablePenalty)
	cost *= 1 + costJitter*jitter
	if !e.peer.presence.isLocal.Load() {
		cost += forwardedCostSeconds
	}
	return cost
}

// drawCost returns the cost, with jitter, of a transfer that need not spare the stable peers.
func (e *estimate) drawCost() float64 {
	return e.computeCost(rand.Float64(), 0)
}

// selectHolder returns the eligible holder of the best tier with the lowest cost.
func (f *stripeFetch) selectHolder(now time.Time) (best estimate, ok bool) {
	holderCount, random, bestCost := len(f.file.holders), rand.Uint64(), 0.0
	maxStablePenalty := stablePenaltyShare * max(f.deadline.Sub(now).Seconds(), 0)
	for step := range holderCount {
		index := (int(random>>48) + step) % holderCount
		if !f.mayAskHolder(now, index) {
			continue
		}
		candidate := f.estimateHolder(now, index)
		// One random number supplies the first holder and every jitter.
		cost := candidate.computeCost(float64(uint8(random>>(step*5%41)))/256, float64(f.file.stableHolders>>index&1)*maxStablePenalty)
		if !ok || candidate.tier < best.tier || (candidate.tier == best.tier && cost < bestCost) {
			best, bestCost, ok = candidate, cost, true
		}
		if best.tier == tierHealthy && bestCost <= sufficientCostSeconds {
			break
		}
	}
	return best, ok
}

func (f *stripeFetch) estimateHolder(now time.Time, index int) estimate {
	holder := f.gateway.scheduler.getPeer(f.file.holders[index]).estimateFetch(now, f.chunks.getSealedLength(f.file.size))
	holder.holderIndex = index
	if f.file.damagedHolders.Load()&(1<<index) != 0 {
		holder.tier = max(holder.tier, tierSuspect)
	} else if index >= f.file.recordedCount {
		holder.tier = max(holder.tier, tierUncertain)
	}
	return holder
}
