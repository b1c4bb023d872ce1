package policy

import (
	"fmt"
	"math"
	"slices"
)

const (
	// A search scores sampleCount eligible peers, and draws at most drawsPerSample peers for each of them.
	sampleCount    = 48
	drawsPerSample = 4
	// swapPassCount is the number of times that each holder of a new volume competes with a sample.
	swapPassCount = 2
	// gapWeight is the score, as a multiple of a typical set's cost, of a destination's departure before a holder returns.
	gapWeight = 1
	// Prices are relative to a typical set's cost, or to negligibleCost if that is higher. Where sets are safe anyway,
	// load is therefore spread instead of being concentrated for no measurable gain.
	negligibleCost = 1e-5
	// For a further holder, prices are relative to at least additionCostShare of the set's own cost. Otherwise they would
	// be negligible for the weak sets that need repair, which in time place every copy.
	additionCostShare = 0.1
	// additionCoverageShare scales the coverage price of a further holder, whose availability matters more.
	additionCoverageShare = 0.6
	// typicalCostWindow is the number of selections over which typicalCost is averaged.
	typicalCostWindow = 100
)

// search finds the best peer to add to the planner's holder set.
type search struct {
	pricing
	required   diversity
	isEligible func(PeerIndex) bool
	// reserveShare is the share of a peer's repair reserve that the volume must leave free.
	reserveShare float64
	// allowsPartialFit admits a peer with any free space.
	allowsPartialFit bool
	// allowsSibling admits a peer on the computer of a reachable holder.
	allowsSibling bool
	// candidates, unless nil, replaces the population's.
	candidates []PeerIndex
	// costScale converts a set's cost into the unit of prices. When it is 0, only prices matter.
	costScale float64
	// unservedShare is that of the holder set.
	unservedShare float32
	// gap is set for a repair, whose destination should stay online until a holder returns.
	gap *waitForecast

	best      PeerIndex
	bestScore float64
}

// SelectHolders returns the holders of a new volume: Target accepting online peers with room for an upload of volumeBytes, or
// all of them if there are fewer, and none of excluded. They span three churn groups; otherwise the error names what is
// missing. They are on different computers if possible. They span the population's required spread as far as peers under their load limits can supply it.
func (p *Planner) SelectHolders(volumeBytes int64, excluded ...PeerIndex) ([]PeerIndex, error) {
	population := p.population
	if groupCount := population.CountAcceptingGroups(); groupCount < RequiredGroupCount {
		return nil, fmt.Errorf("a volume needs accepting peers in %d churn groups, but the online peers with room for uploads span %d churn groups",
			RequiredGroupCount, groupCount)
	}
	p.syncPopulation()
	s, prices := search{reserveShare: uploadReserveShare}, p.newHolderPricing(volumeBytes)
	if len(excluded) > 0 {
		s.isEligible = func(index PeerIndex) bool { return !slices.Contains(excluded, index) }
	}
	holders := p.selectInitialHolders(&s, &prices)
	if groupCount, _, _ := CountSpread(p.set.spread); groupCount < RequiredGroupCount {
		return nil, fmt.Errorf("a volume needs peers in %d churn groups, but too few of the %d accepting online peers have capacity for %d bytes",
			RequiredGroupCount, len(population.candidates), volumeBytes)
	}
	if p.isBaseline {
		return holders, nil
	}
	if p.selectionCount == 0 {
		p.typicalCost = p.set.computeCost()
	}
	for range swapPassCount {
		for position, incumbent := range holders {
			p.loadNewHolders(holders, position)
			// A replacement must supply what the set would lose with the incumbent.
			missing, factors := p.set.findMissingDiversity(population), population.profiles[incumbent].factors
			s.required = diversity{
				group:   missing.group,
				zone:    missing.zone && p.set.addsDiversity(factors, diversity{zone: true}),
				network: missing.network && p.set.addsDiversity(factors, diversity{network: true}),
			}
			s.pricing, s.best, s.bestScore = prices.getPricing(position), incumbent, math.Inf(1)
			s.costScale, s.unservedShare = 1/max(p.typicalCost, negligibleCost), p.computeUnservedShare(&s.pricing)
			p.scoreCandidate(&s, incumbent)
			p.sampleCandidates(&s, sampleCount)
			holders[position] = s.best
		}
	}
	p.loadNewHolders(holders, -1)
	p.selectionCount = min(p.selectionCount+1, typicalCostWindow)
	p.typicalCost += (p.set.computeCost() - p.typicalCost) / float64(p.selectionCount)
	return holders, nil
}

// selectInitialHolders returns a random set and leaves it in p.set. It adds a second zone, then a second network,
// then a third group. Each step also adds a group, so three holders suffice for all of them.
func (p *Planner) selectInitialHolders(s *search, prices *holderPricing) []PeerIndex {
	population := p.population
	holders := make([]PeerIndex, 0, min(population.settings.Target, len(population.candidates)))
	p.set.reset(population)
	count := 1
	if population.settings.Name == NameMostAvailable {
		count = sampleCount
	}
	var unavailable diversity
	for len(holders) < cap(holders) {
		s.pricing, s.required = prices.getPricing(len(holders)), diversity{}
		switch missing := p.set.findMissingDiversity(population); {
		case len(holders) == 0:
		case missing.zone && !unavailable.zone:
			s.required.zone = true
		case missing.network && !unavailable.network:
			s.required.network = true
		default:
			s.required.group = missing.group
		}
		isFound := p.findCandidate(s, count)
		if !s.isWorthSpread() {
			unavailable.zone, unavailable.network = unavailable.zone || s.required.zone, unavailable.network || s.required.network
			continue
		}
		if !isFound && !p.findSibling(s, count) {
			break
		}
		holders = append(holders, s.best)
		p.set.addHolder(population, s.best, 1, true)
	}
	return holders
}

// isWorthSpread is false if a search for a further zone or network has found only volatile peers, or those beyond their
// load limits. A few peers in a zone would otherwise have to store every file.
func (s *search) isWorthSpread() bool {
	return !s.required.zone && !s.required.network || s.bestScore < volatilePrice
}

// loadNewHolders sets p.set to holders, all of which are online, without the one at skippedIndex.
func (p *Planner) loadNewHolders(holders []PeerIndex, skippedIndex int) {
	p.set.reset(p.population)
	for position, holder := range holders {
		if position != skippedIndex {
			p.set.addHolder(p.population, holder, 1, true)
		}
	}
}

// SelectAdditionalHolder returns the accepting online peer that best complements holders, has capacity for
// volumeBytes and satisfies isEligible, which may be nil. It prefers a peer that adds a group, zone or network that
// the reachable holders lack. It returns false only if no such peer exists, and does not check the copy limit.
func (p *Planner) SelectAdditionalHolder(holders []PeerIndex, volumeBytes int64, isEligible func(PeerIndex) bool) (PeerIndex, bool) {
	p.syncPopulation()
	s := p.prepareAddition(holders, volumeBytes)
	s.isEligible = isEligible
	isFound := p.findDiverseCandidate(&s, p.set.findMissingDiversity(p.population)) || p.findSibling(&s, sampleCount)
	return s.best, isFound
}

// HasFurtherUploadHolder reports whether SelectHolders could select a peer other than holders.
func (p *Planner) HasFurtherUploadHolder(holders []PeerIndex, volumeBytes int64) bool {
	p.loads = extendSlice(p.loads, p.population.countPeers())
	prices := pricing{volumeBytes: volumeBytes}
	return slices.ContainsFunc(p.population.candidates, func(index PeerIndex) bool {
		return p.population.HasUploadRoom(index, volumeBytes) && prices.hasCapacity(&p.population.profiles[index], p.loads[index]) &&
			!slices.Contains(holders, index)
	})
}

// prepareAddition sets p.set to the holders of an existing volume and returns a search for one more.
func (p *Planner) prepareAddition(holders []PeerIndex, volumeBytes int64) search {
	p.set.loadHolders(p.population, holders)
	referenceCost := max(p.typicalCost, additionCostShare*p.set.computeCost(), negligibleCost)
	s := search{pricing: p.newPricing(volumeBytes, true), costScale: 1 / referenceCost, best: noPeer, bestScore: math.Inf(1)}
	s.unservedShare = additionCoverageShare * p.computeUnservedShare(&s.pricing)
	return s
}

// findDiverseCandidate searches for a peer that adds everything in missing, then one part of it, then for any peer.
func (p *Planner) findDiverseCandidate(s *search, missing diversity) bool {
	for _, s.required = range missing.listFallbacks() {
		if p.findCandidate(s, sampleCount) && s.isWorthSpread() {
			return true
		}
	}
	return false
}

// findCandidate sets s.best to the best of a sample of count peers. If the sample has no peer under the load limit,
// it scans all candidates, so it fails only if no peer is eligible.
func (p *Planner) findCandidate(s *search, count int) bool {
	s.best, s.bestScore = noPeer, math.Inf(1)
	p.sampleCandidates(s, count)
	if s.bestScore >= overloadPrice {
		p.scanCandidates(s)
	}
	return s.best != noPeer
}

// findSibling follows a findCandidate that found no peer on a further computer. A copy on a sibling still survives the loss of a drive.
func (p *Planner) findSibling(s *search, count int) bool {
	s.allowsSibling = true
	defer func() { s.allowsSibling = false }()
	return len(p.set.computerIDs) > 0 && p.findCandidate(s, count)
}

func (p *Planner) listCandidates(s *search) []PeerIndex {
	if s.candidates != nil {
		return s.candidates
	}
	return p.population.candidates
}

func (p *Planner) sampleCandidates(s *search, count int) {
	candidates := p.listCandidates(s)
	if len(candidates) <= count {
		p.scanCandidates(s)
		return
	}
	var buffer [sampleCount]PeerIndex
	for remainingDraws := drawsPerSample * count; remainingDraws > 0 && count > 0; {
		batch := buffer[:min(count, len(buffer))]
		remainingDraws -= len(batch)
		for position := range batch {
			batch[position] = candidates[p.random.IntN(len(candidates))]
		}
		// Reading both cache lines of each profile in a loop without branches overlaps their cache misses.
		var sum float32
		for _, index := range batch {
			profile := &p.population.profiles[index]
			sum += profile.weights[0] + profile.loadShare + float32(p.loads[index])
		}
		p.prefetchSum = sum
		for _, index := range batch {
			if p.scoreCandidate(s, index) {
				count--
			}
		}
	}
}

// scanCandidates scores every candidate. It starts at a random one, because the first of equal scores wins.
func (p *Planner) scanCandidates(s *search) {
	candidates := p.listCandidates(s)
	start := p.random.IntN(len(candidates) + 1)
	for _, part := range [...][]PeerIndex{candidates[start:], candidates[:start]} {
		for _, index := range part {
			p.scoreCandidate(s, index)
		}
	}
}

// scoreCandidate makes the peer s.best if it is eligible and has the lowest score so far. It returns whether the peer
// counts toward the sample. The checks run in order of cost, and each stops if the peer can no longer win.
func (p *Planner) scoreCandidate(s *search, index PeerIndex) bool {
	p.scoreCount++
	profile, load := &p.population.profiles[index], p.loads[index]
	if !p.set.addsDiversity(profile.factors, s.required) || !s.hasCapacity(profile, load) {
		return false
	}
	if p.isBaseline {
		return p.scoreBaselineCandidate(s, index)
	}
	price := s.computePrice(p.population, index, load) + s.computeCoveragePrice(profile, load)
	isUnderLimit := price < overloadPrice
	if price >= s.bestScore {
		return isUnderLimit
	}
	cost := s.costScale * float64(p.set.computeIndependentCost(profile))
	if price+cost*float64(p.set.outageMultiplier) >= s.bestScore {
		return isUnderLimit
	}
	score := price + cost*float64(p.set.computeOutageMultiplier(profile))
	if score < s.bestScore && s.gap != nil {
		score += float64(gapWeight * p.estimateGapRisk(index, s.gap))
	}
	if score < s.bestScore && p.population.isVolatile(index) {
		score += volatilePrice
	}
	if score >= s.bestScore {
		return isUnderLimit
	}
	if !p.isEligible(s, index) {
		return false
	}
	s.best, s.bestScore = index, score
	return isUnderLimit
}

// isEligible has the checks that read more than a peer's profile.
func (p *Planner) isEligible(s *search, index PeerIndex) bool {
	return !slices.Contains(p.set.excluded, index) && s.getRoomRule().hasSpace(p.population.peers[index].space, s.volumeBytes) &&
		(s.allowsSibling || !p.set.hasSibling(p.population, index)) && (s.isEligible == nil || s.isEligible(index))
}
