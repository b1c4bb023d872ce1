package policy

import (
	"math"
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

// computeTimeAtRisk returns the least time for which fewer than the urgent floor of holders have been reachable, as
// their absences show. It needs no state of the volume, so it does not start again with a new leader.
func (p *Population) computeTimeAtRisk(holders []PeerIndex) time.Duration {
	shortest := [RequiredGroupCount]time.Duration{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	for _, index := range holders {
		absence := p.getAbsence(index)
		for rank := range shortest {
			shortest[rank], absence = min(shortest[rank], absence), max(shortest[rank], absence)
		}
	}
	return shortest[p.settings.GetUrgentFloor()-1]
}
