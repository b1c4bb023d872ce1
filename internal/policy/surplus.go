package policy

import (
	"cmp"
	"slices"
)

// setQuality orders holder sets.
type setQuality struct {
	groupCount, reachableGroupCount, computerCount, reachableComputerCount int
	// zoneCount and networkCount are at most 2.
	zoneCount, networkCount int
	cost                    float64
}

// compareSpread is positive if q is spread over more churn groups or computers.
func (q setQuality) compareSpread(other setQuality) int {
	return cmp.Or(q.groupCount-other.groupCount, q.reachableGroupCount-other.reachableGroupCount,
		q.reachableComputerCount-other.reachableComputerCount, q.computerCount-other.computerCount)
}

// computeQualityWithout returns the quality of holders without removed.
func (p *Population) computeQualityWithout(holders []PeerIndex, removed PeerIndex) setQuality {
	remaining := slices.DeleteFunc(slices.Clone(holders), func(holder PeerIndex) bool { return holder == removed })
	var set holderSet
	set.loadHolders(p, remaining)
	var factors []Factors
	for _, holder := range remaining {
		factors = append(factors, p.GetFactors(holder))
	}
	groupCount, zoneCount, networkCount := CountSpread(factors)
	return setQuality{
		groupCount: min(groupCount, RequiredGroupCount), reachableGroupCount: countRequiredGroups(set.spread),
		computerCount: len(p.mergeSiblings(remaining)), reachableComputerCount: len(set.spread),
		zoneCount: min(zoneCount, 2), networkCount: min(networkCount, 2), cost: set.computeCost(),
	}
}

// SelectSurplusHolder returns the candidate without which holders are the best set: the one with the most churn groups
// up to RequiredGroupCount, then the most reachable ones, then the most computers, then the lowest cost. Of equal candidates
// it returns the last. candidates must not be empty.
//
// returning is an expired holder that has returned, or negative. Its removal is the quickest, so among candidates the cost
// does not save it, but a second time zone or network does.
func (p *Population) SelectSurplusHolder(holders, candidates []PeerIndex, returning PeerIndex) PeerIndex {
	best, bestQuality := noPeer, setQuality{groupCount: -1}
	for _, candidate := range slices.Backward(candidates) {
		quality := p.computeQualityWithout(holders, candidate)
		if cmp.Or(quality.compareSpread(bestQuality), cmp.Compare(bestQuality.cost, quality.cost)) > 0 {
			best, bestQuality = candidate, quality
		}
	}
	if slices.Contains(candidates, returning) {
		quality := p.computeQualityWithout(holders, returning)
		if quality.compareSpread(bestQuality) == 0 && quality.zoneCount >= bestQuality.zoneCount && quality.networkCount >= bestQuality.networkCount {
			return returning
		}
	}
	return best
}

func countRequiredGroups(factors []Factors) int {
	groupCount, _, _ := CountSpread(factors)
	return min(groupCount, RequiredGroupCount)
}
