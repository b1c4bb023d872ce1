package policy

import (
	"slices"
	"time"
)

// GetAbsence returns the observed time for which the peer has been offline since it was last online.
func (p *Population) GetAbsence(index PeerIndex) time.Duration { return p.getAbsence(index) }

// GetChangeTime returns when the peer's presence last changed, and whether it was ever online.
func (p *Population) GetChangeTime(index PeerIndex) (changeTime time.Duration, hasBeenOnline bool) {
	return p.statuses[index].changedAt, p.peers[index].hasBeenOnline
}

// SetAbsence replaces the absence of a peer that is not online.
func (p *Population) SetAbsence(index PeerIndex, absence time.Duration) {
	p.recordHistory(index)
	p.removeFromTotals(index)
	p.statuses[index].absence += absence - p.getAbsence(index)
	p.addToTotals(index)
}

// ComputeTimeBelowFloor returns the least time for which fewer than Floor of holders have been reachable, as their
// absences show.
func (p *Population) ComputeTimeBelowFloor(holders []PeerIndex) time.Duration {
	if len(holders) < p.settings.Floor {
		return 0
	}
	absences := make([]time.Duration, len(holders))
	for position, index := range holders {
		absences[position] = p.getAbsence(index)
	}
	slices.Sort(absences)
	return absences[p.settings.Floor-1]
}
