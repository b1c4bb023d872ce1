package policy

import "slices"

const (
	// These weigh an outage of all peers of one zone, or of one network. They exceed the outages' probabilities, because
	// an outage concentrates its unreachable time in the worst hour.
	zoneOutageProbability    = 0.2
	networkOutageProbability = 0.25
	// minCost keeps the reciprocal of a cost finite when the product of many weights underflows.
	minCost = 1e-20
)

// holderSet is the cost model of the holders to which one peer is being added.
//
// With independent peers, a set's cost is the sum over slots of the product of its holders' weights. An outage of a
// zone or network multiplies that cost by the outageGain of each holder in it. To first order in the outage
// probabilities, the cost is therefore multiplied by 1 plus the sum of probability*(gain-1) over zones and networks.
type holderSet struct {
	// excluded lists the peers that cannot be added.
	excluded []PeerIndex
	// spread holds the factors of the holders that count toward the required spread.
	spread []Factors
	// computerIDs holds those of the same holders, except 0.
	computerIDs []uint64

	// weekendCosts are the slots' costs during the weekend, times the weekend's weight.
	slotCosts, weekendCosts slotValues
	weekendCost             float32
	zones, networks         outageTerms
	outageMultiplier        float32
}

// outageTerms holds, for each value of one factor, the product of its holders' outage gains.
type outageTerms struct {
	probability float32
	values      []int32
	gains       []float32
}

// reset empties the set. A factor in which all candidates agree offers no choice, so its outages are not modeled.
func (s *holderSet) reset(population *Population) {
	zoneCount, networkCount := population.GetRequiredSpread()
	s.excluded, s.spread, s.computerIDs, s.outageMultiplier = s.excluded[:0], s.spread[:0], s.computerIDs[:0], 1
	s.zones.reset(zoneOutageProbability * float32(zoneCount-1))
	s.networks.reset(networkOutageProbability * float32(networkCount-1))
	for slot := range s.slotCosts {
		s.slotCosts[slot], s.weekendCosts[slot] = 1, population.weekend.weight
	}
	s.weekendCost = slotCount * population.weekend.weight
}

// loadHolders replaces the set by the holders of an existing volume.
func (s *holderSet) loadHolders(population *Population, holders []PeerIndex) {
	s.reset(population)
	for _, holder := range population.mergeSiblings(holders) {
		s.addHolder(population, holder, population.estimateSurvival(holder), population.Classify(holder).IsReachable())
	}
	s.excluded = append(s.excluded[:0], holders...)
}

// addHolder adds a holder whose copy still exists with probability survival.
func (s *holderSet) addHolder(population *Population, index PeerIndex, survival float32, countsTowardSpread bool) {
	profile := &population.profiles[index]
	s.excluded = append(s.excluded, index)
	if countsTowardSpread {
		s.spread = append(s.spread, profile.factors)
		if computerID := population.GetComputerID(index); computerID != 0 {
			s.computerIDs = append(s.computerIDs, computerID)
		}
	}
	loss, weekendSurvival := 1-survival, survival*profile.getWeekendPresence()
	for slot := range s.slotCosts {
		s.slotCosts[slot] *= loss + survival*profile.weights[slot]
		s.weekendCosts[slot] *= 1 - weekendSurvival + weekendSurvival*profile.weights[slot]
	}
	s.weekendCost = s.weekendCosts.sum()
	gain := 1 / (loss + survival/profile.outageGain)
	s.outageMultiplier += s.computeOutageRisk(profile.factors) * (gain - 1)
	if profile.factors.Zone != unknownZone {
		s.zones.multiplyGain(profile.factors.Zone, gain)
	}
	s.networks.multiplyGain(profile.factors.Network, gain)
}

// computeIndependentCost returns the cost of the set with the candidate added, without shared outages.
func (s *holderSet) computeIndependentCost(candidate *placementProfile) float32 {
	cost := computeDotProduct(&s.slotCosts, &candidate.weights)
	if s.weekendCost == 0 {
		return cost
	}
	presence := candidate.getWeekendPresence()
	return cost + (1-presence)*s.weekendCost + presence*computeDotProduct(&s.weekendCosts, &candidate.weights)
}

func computeDotProduct(costs, weights *slotValues) float32 {
	var sum0, sum1, sum2, sum3 float32
	for slot := 0; slot <= slotCount-4; slot += 4 {
		sum0 += costs[slot] * weights[slot]
		sum1 += costs[slot+1] * weights[slot+1]
		sum2 += costs[slot+2] * weights[slot+2]
		sum3 += costs[slot+3] * weights[slot+3]
	}
	return (sum0 + sum1) + (sum2 + sum3)
}

// computeOutageMultiplier returns the set's outageMultiplier with the candidate added.
func (s *holderSet) computeOutageMultiplier(candidate *placementProfile) float32 {
	return s.outageMultiplier + s.computeOutageRisk(candidate.factors)*(candidate.outageGain-1)
}

func (s *holderSet) computeOutageRisk(factors Factors) float32 {
	return s.zones.probability*s.zones.getGain(factors.Zone) + s.networks.probability*s.networks.getGain(factors.Network)
}

func (s *holderSet) computeCost() float64 {
	return max(float64((s.slotCosts.sum()+s.weekendCost)*s.outageMultiplier), minCost)
}

// diversity lists the factors in which a candidate must differ from every holder that counts toward the spread.
type diversity struct{ group, zone, network bool }

// listFallbacks returns d, each single part of it, and finally no requirement.
func (d diversity) listFallbacks() (levels []diversity) {
	for _, level := range [...]diversity{d, {zone: d.zone}, {network: d.network}, {group: d.group}} {
		if level != (diversity{}) && !slices.Contains(levels, level) {
			levels = append(levels, level)
		}
	}
	return append(levels, diversity{})
}

func (s *holderSet) findMissingDiversity(population *Population) diversity {
	groups, zones, networks := CountSpread(s.spread)
	zoneCount, networkCount := population.GetRequiredSpread()
	return diversity{group: groups < RequiredGroupCount, zone: zones < zoneCount, network: networks < networkCount}
}

func (s *holderSet) addsDiversity(factors Factors, required diversity) bool {
	if required == (diversity{}) {
		return true
	}
	for _, other := range s.spread {
		if required.group && other.Group == factors.Group || required.zone && other.Zone == factors.Zone ||
			required.network && other.Network == factors.Network {
			return false
		}
	}
	return true
}

func (t *outageTerms) reset(probability float32) {
	t.probability, t.values, t.gains = probability, t.values[:0], t.gains[:0]
}

func (t *outageTerms) getGain(value int32) float32 {
	if index := slices.Index(t.values, value); index >= 0 {
		return t.gains[index]
	}
	return 1
}

func (t *outageTerms) multiplyGain(value int32, gain float32) {
	if index := slices.Index(t.values, value); index >= 0 {
		t.gains[index] = min(t.gains[index]*gain, 1/minCost)
		return
	}
	t.values, t.gains = append(t.values, value), append(t.gains, gain)
}
