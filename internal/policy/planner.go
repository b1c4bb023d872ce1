package policy

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// A peer's price, as a fraction of a typical set's cost, is basePrice at its fair load and grows by a factor of
	// exp(priceSteepness) with each further multiple of it.
	basePrice      = 0.025
	priceSteepness = 2
	// loadLimit is the multiple of its fair load at which a peer is selected only if no other peer is eligible.
	loadLimit = 3
	// priceResolution is the number of price table entries per multiple of the fair load.
	priceResolution = 128
	// overloadPrice exceeds the score of every peer that is under loadLimit.
	overloadPrice = 1e30

	// loadRecountInterval is the time between exact recounts of the members' total load.
	loadRecountInterval = time.Hour
)

var priceTable = func() (prices [loadLimit * priceResolution]float32) {
	for index := range prices {
		prices[index] = float32(basePrice * math.Exp(priceSteepness*(float64(index)/priceResolution-1)))
	}
	return prices
}()

// Planner makes one shard's placement and repair decisions. It never changes a load by itself: the caller reports
// every copy that it adds or removes with AddLoad.
type Planner struct {
	population *Population
	random     *rand.Rand
	shardCount int
	isBaseline bool

	loads []int64
	// memberLoad is the total load of the members. It lags changes of membership by up to loadRecountInterval.
	memberLoad    int64
	loadCountedAt time.Duration

	// typicalCost is a moving average of the cost of new holder sets.
	typicalCost    float64
	selectionCount int

	budgets       []transferBudget
	transferCount int
	estimates     []holderEstimate

	// These buffers are reused between calls.
	set     holderSet
	repairs []pendingRepair

	// prefetchSum is never read. Storing it keeps the compiler from removing the loads that prefetch profiles.
	prefetchSum float32
}

// NewPlanner returns a Planner for one of shardCount shards, which share each peer's capacity and uplink equally.
func NewPlanner(population *Population, seed uint64, shardCount int) *Planner {
	return &Planner{
		population: population,
		random:     rand.New(rand.NewPCG(seed, 0x706c_616e)),
		shardCount: max(shardCount, 1),
		isBaseline: population.settings.isBaseline(),
	}
}

// AddLoad changes the number of this shard's bytes that a peer stores. A load never falls below 0.
func (p *Planner) AddLoad(index PeerIndex, deltaBytes int64) {
	p.loads = extendSlice(p.loads, p.population.CountPeers())
	deltaBytes = max(deltaBytes, -p.loads[index])
	p.loads[index] += deltaBytes
	if p.population.statuses[index].isMember {
		p.memberLoad += deltaBytes
	}
}

// syncPopulation sizes the per-peer state for the current population, and recounts memberLoad when that is due.
func (p *Planner) syncPopulation() {
	population := p.population
	p.loads = extendSlice(p.loads, population.CountPeers())
	p.budgets = extendSlice(p.budgets, population.CountPeers())
	p.estimates = extendSlice(p.estimates, population.CountPeers())
	if p.memberLoad > 0 && population.now-p.loadCountedAt < loadRecountInterval {
		return
	}
	p.memberLoad, p.loadCountedAt = 0, population.now
	for index, load := range p.loads {
		if population.statuses[index].isMember {
			p.memberLoad += load
		}
	}
}

// pricing holds the inputs of peers' prices for one volume.
type pricing struct {
	volumeBytes int64
	// A peer's fair load is loadShare*meanLoad + slack. The slack keeps prices smooth while peers hold few volumes.
	meanLoad, slack float32
	shardCount      float32
}

func (p *Planner) newPricing(volumeBytes int64) pricing {
	volumeBytes = max(volumeBytes, 0)
	meanLoad := float32(float64(p.memberLoad) / max(p.population.memberLoadShare, 0.5))
	return pricing{
		volumeBytes: volumeBytes,
		meanLoad:    meanLoad,
		slack:       min(float32(volumeBytes), meanLoad) + 1,
		shardCount:  float32(p.shardCount),
	}
}

// computePrice prices a peer by its load relative to its fair load, or by its disk utilization if that is worse.
// Utilization enters as its fourth power, so it matters only near the shard's share of the disk, where it reaches loadLimit.
func (p *pricing) computePrice(profile *placementProfile, load int64) float64 {
	utilization := float32(load) * p.shardCount * profile.inverseCapacity
	squared := utilization * utilization
	ratio := max(float32(load)/(profile.loadShare*p.meanLoad+p.slack), loadLimit*squared*squared)
	if ratio >= loadLimit {
		return overloadPrice * float64(ratio)
	}
	return float64(priceTable[int(ratio*priceResolution)])
}

// hasCapacity reports whether the volume can fit on the peer, given only this shard's load.
func (p *pricing) hasCapacity(profile *placementProfile, load int64) bool {
	return p.volumeBytes <= profile.capacityBytes-load
}
