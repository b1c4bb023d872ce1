package simulate

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

// isSameComputer reports whether two peers are one peer, or share a computer.
func (s *simulation) isSameComputer(index, other policy.PeerIndex) bool {
	return index == other || s.peers[index].computerID != 0 && s.peers[index].computerID == s.peers[other].computerID
}

// countComputers returns the number of computers that have an included one of holders.
func (s *simulation) countComputers(holders []policy.PeerIndex, isIncluded func(policy.PeerIndex) bool) (count int) {
	for position, holder := range holders {
		isSibling := func(other policy.PeerIndex) bool { return s.isSameComputer(holder, other) && isIncluded(other) }
		if isIncluded(holder) && !slices.ContainsFunc(holders[:position], isSibling) {
			count++
		}
	}
	return count
}

func (s *simulation) isSeenOnline(index policy.PeerIndex) bool { return s.peers[index].isSeenOnline }

func (s *simulation) isCounted(index policy.PeerIndex) bool {
	return s.population.Classify(index) != policy.StateExpired
}
