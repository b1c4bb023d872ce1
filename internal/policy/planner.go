package policy

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// A peer's price, as a fraction of a typical set's cost, is basePrice at its fair load and grows by a factor of
	// exp(priceSteepness) with each further multiple of it.
	basePrice      = 0.003
	priceSteepness = 2
	// loadLimit is the multiple of its fair load at which a peer is selected only if no other peer is eligible.
	loadLimit = 5
	// fullDiskPrice is added times the eighth power of the peer's disk utilization.
	fullDiskPrice = 0.3
	// A band's price is 1 when its peers' mean load is bandLoadTarget times the mean of all peers, and grows by a factor
	// of exp(bandSteepness) with each further multiple. The first band's target is lower, because its peers are worth a
	// higher price and must stay below 3 times the mean: 15% of all bytes.
	bandLoadTarget       = 2.8
	stableBandLoadTarget = 2.72
	bandSteepness        = 10
	// A band is overloaded from bandLoadLimit times the mean.
	bandLoadLimit = 2.92
	// priceResolution is the number of price table entries per multiple of the fair load.
	priceResolution = 128
	// overloadPrice exceeds the score of every peer that is under loadLimit.
	overloadPrice       = 1e30
	overloadedBandPrice = 1e6

	// loadRecountInterval is the time between exact recounts of the members' total load.
	loadRecountInterval = time.Hour
)

var maxBandPrice = float32(math.Exp(bandSteepness * (bandLoadLimit - stableBandLoadTarget)))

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
	// bandLoads holds the load of each band's unexpired peers, with the same lag. In discountedBandLoads, each peer's is
	// divided by its growth factor.
	bandLoads, discountedBandLoads [bandCount]float64
	bandRevision                   int

	// typicalCost is a moving average of the cost of new holder sets.
	typicalCost    float64
	selectionCount int

	budgets []transferBudget
	// transferCounts has, by urgency, the number of running transfers that are at least as urgent.
	transferCounts [urgencyCount]int
	// lastCopyActiveAt is when a transfer of a last copy last started or ended.
	lastCopyActiveAt time.Duration
	// planCount counts the calls of PlanRepairs.
	planCount uint64
	// blockedNeeds has the searches of the current plan that found only busy peers.
	blockedNeeds []spreadNeed
	// roomRankings has the rules under which the current plan has found few candidates with room.
	roomRankings map[roomRule]*roomRanking
	// scoreCount counts the candidates that the current plan has scored. It ends at maxScoreCount.
	scoreCount, maxScoreCount int
	// transferLimit is that of SetTransferLimit.
	transferLimit int
	// intervalSlots holds the slot of each forecast interval.
	intervalSlots [intervalCount]uint8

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

		roomRankings:  map[roomRule]*roomRanking{},
		maxScoreCount: maxPlanScores,
	}
}

// AddLoad changes the number of this shard's bytes that a peer stores. A load never falls below 0.
func (p *Planner) AddLoad(index PeerIndex, deltaBytes int64) {
	p.loads = extendSlice(p.loads, p.population.countPeers())
	deltaBytes = max(deltaBytes, -p.loads[index])
	p.loads[index] += deltaBytes
	if p.population.statuses[index].isMember {
		p.memberLoad += deltaBytes
	}
	p.addBandLoad(index, deltaBytes)
}

func (p *Planner) addBandLoad(index PeerIndex, deltaBytes int64) {
	if population := p.population; deltaBytes != 0 && population.Classify(index) != StateExpired {
		band := population.profiles[index].band
		p.bandLoads[band] += float64(deltaBytes)
		p.discountedBandLoads[band] += float64(deltaBytes) / float64(max(population.peers[index].bandGrowthFactor, 1))
	}
}

// syncPopulation sizes the per-peer state for the current population, and recounts memberLoad when that is due.
func (p *Planner) syncPopulation() {
	population := p.population
	p.loads = extendSlice(p.loads, population.countPeers())
	p.budgets = extendSlice(p.budgets, population.countPeers())
	for interval, middle := range intervalMiddles {
		p.intervalSlots[interval] = uint8(getSlot(population.now + middle))
	}
	if p.memberLoad > 0 && p.bandRevision == population.bandRevision && population.now-p.loadCountedAt < loadRecountInterval {
		return
	}
	p.memberLoad, p.loadCountedAt = 0, population.now
	p.bandLoads, p.discountedBandLoads, p.bandRevision = [bandCount]float64{}, [bandCount]float64{}, population.bandRevision
	for index, load := range p.loads {
		p.addBandLoad(PeerIndex(index), load)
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
	// loadPerUplinkUnit is the size of the shard's volumes, without their copies, divided by the online uplink.
	loadPerUplinkUnit float32
	shardCount        float32
	bandPrices        [bandCount]float32
	// maxLoadRatio caps a peer's load as a multiple of its fair load.
	maxLoadRatio float32
	// discountsGrowth divides the loads by the peers' growth factors.
	discountsGrowth bool
}

// liftRelativeLimits makes a peer beyond a limit cost no more than one just below it.
func (p *pricing) liftRelativeLimits() {
	p.maxLoadRatio = loadLimit - 1.0/priceResolution
	for band, price := range p.bandPrices {
		p.bandPrices[band] = min(price, maxBandPrice)
	}
}

func (p *Planner) newPricing(volumeBytes int64, discountsGrowth bool) pricing {
	volumeBytes = max(volumeBytes, 0)
	meanLoad := float32(float64(p.memberLoad) / max(p.population.memberLoadShare, 0.1))
	result := pricing{
		volumeBytes:  volumeBytes,
		meanLoad:     meanLoad,
		slack:        min(float32(volumeBytes), meanLoad) + 1,
		shardCount:   float32(p.shardCount),
		maxLoadRatio: math.MaxFloat32,
	}
	result.loadPerUplinkUnit = float32(float64(p.memberLoad) / float64(p.population.settings.Target) / max(p.population.meanOnlineUplink/uplinkUnit, 1))
	totalLoad, bandLoads := 1.0, &p.bandLoads
	for _, load := range bandLoads {
		totalLoad += load
	}
	if result.discountsGrowth = discountsGrowth && p.population.hasGrown(); result.discountsGrowth {
		bandLoads = &p.discountedBandLoads
	}
	for band, share := range p.population.bandShares {
		ratio, target := bandLoads[band]/(totalLoad*float64(share)), bandLoadTarget
		if band == 0 {
			target = stableBandLoadTarget
		}
		switch {
		case share == 0:
		case ratio >= bandLoadLimit:
			result.bandPrices[band] = overloadedBandPrice
		default:
			result.bandPrices[band] = float32(math.Exp(bandSteepness * (ratio - target)))
		}
	}
	return result
}

// computePrice prices a peer by its load relative to its fair load, its band's load, and the utilization of the shard's
// share of its disk.
func (p *pricing) computePrice(population *Population, index PeerIndex, load int64) float64 {
	profile := &population.profiles[index]
	utilization := float32(load) * p.shardCount / float32(profile.capacityBytes)
	ratio := float32(load) / (profile.loadShare*p.meanLoad + p.slack)
	if ratio > 1 && p.discountsGrowth {
		ratio = max(ratio/population.getGrowthFactor(index), 1)
	}
	if ratio = min(ratio, p.maxLoadRatio); ratio >= loadLimit || utilization >= 1 {
		return overloadPrice * float64(max(ratio, utilization*loadLimit))
	}
	squared := utilization * utilization
	return float64(priceTable[int(ratio*priceResolution)] + p.bandPrices[profile.band] + fullDiskPrice*(squared*squared)*(squared*squared))
}

// hasCapacity reports whether the volume can fit on the peer, given only this shard's load, which precedes the peer's reports.
func (p *pricing) hasCapacity(profile *placementProfile, load int64) bool {
	return p.volumeBytes <= profile.capacityBytes-load
}
