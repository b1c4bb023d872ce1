package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// baseCostSeconds and costJitter make holders whose expected times differ by noise equal.
	baseCostSeconds = 0.005
	costJitter      = 0.25
	// sufficientCostSeconds ends the search for a holder: no other can be much faster.
	sufficientCostSeconds = 1.5 * baseCostSeconds
	// forwardedCostSeconds prices the work of the second gateway, when the peer has no link to this one.
	forwardedCostSeconds = 0.02
)

func (e *estimate) computeTimeCost(factor float64) float64 {
	return (baseCostSeconds + e.duration.Seconds()) * factor
}

func (e *estimate) getForwardingCost() float64 {
	if e.peer.scheduler.gateway.peers.IsLocal(e.peer.id) {
		return 0
	}
	return forwardedCostSeconds
}

// drawCost returns the cost, with jitter, of a transfer that need not spare the stable peers.
func (e *estimate) drawCost() float64 {
	return e.computeTimeCost(1+costJitter*rand.Float64()) + e.getForwardingCost()
}

// selectHolder returns the eligible holder of the best tier with the lowest cost.
func (f *stripeFetch) selectHolder(now time.Time) (best estimate, ok bool) {
	holderCount, random, bestCost := len(f.file.holders), rand.Uint64(), 0.0
	for step := range holderCount {
		index := (int(random>>48) + step) % holderCount
		// One random number supplies the first holder and every jitter.
		factor := 1 + costJitter*float64(uint8(random>>(step*5%41)))/256
		if f.file.stableHolders&(1<<index) != 0 {
			factor *= wire.StableReadCost
		}
		if (ok && best.tier == tierHealthy && bestCost <= baseCostSeconds*factor) || !f.mayAskHolder(now, index) {
			continue
		}
		candidate := f.estimateHolder(now, index)
		cost := candidate.computeTimeCost(factor)
		isBetter := func() bool {
			return !ok || candidate.tier < best.tier || (candidate.tier == best.tier && cost < bestCost)
		}
		if isBetter() {
			cost += candidate.getForwardingCost()
		}
		if isBetter() {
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
