package policy

import (
	"cmp"
	"slices"
)

// setQuality orders holder sets.
type setQuality struct {
	groupCount, reachableGroupCount, computerCount, reachableComputerCount int
	cost                                                                   float64
}

// compare is positive if q is the better set.
func (q setQuality) compare(other setQuality) int {
	return cmp.Or(q.groupCount-other.groupCount, q.reachableGroupCount-other.reachableGroupCount,
		q.reachableComputerCount-other.reachableComputerCount, q.computerCount-other.computerCount, cmp.Compare(other.cost, q.cost))
}

// SelectSurplusHolder returns the candidate without which holders are the best set: the one with the most churn groups
// up to RequiredGroupCount, then the most reachable ones, then the most computers, then the lowest cost. Of equal candidates
// it returns the last. candidates must not be empty.
func (p *Population) SelectSurplusHolder(holders, candidates []PeerIndex) PeerIndex {
	var set holderSet
	best, bestQuality := noPeer, setQuality{groupCount: -1}
	for _, candidate := range slices.Backward(candidates) {
		remaining := slices.DeleteFunc(slices.Clone(holders), func(holder PeerIndex) bool { return holder == candidate })
		set.loadHolders(p, remaining)
		var factors []Factors
		for _, holder := range remaining {
			factors = append(factors, p.GetFactors(holder))
		}
		quality := setQuality{countRequiredGroups(factors), countRequiredGroups(set.spread), len(p.mergeSiblings(remaining)), len(set.spread), set.computeCost()}
		if quality.compare(bestQuality) > 0 {
			best, bestQuality = candidate, quality
		}
	}
	return best
}

func countRequiredGroups(factors []Factors) int {
	groupCount, _, _ := CountSpread(factors)
	return min(groupCount, RequiredGroupCount)
}
