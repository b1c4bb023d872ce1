package policy

import (
	"slices"
	"time"
)

// This file has the bounds on a volume's wait below the urgent floor. They use only observed absences, so no forecast can extend them.

// ordinaryAbsenceMargin is the multiple of a peer's second-longest absence up to which a further one is ordinary.
const ordinaryAbsenceMargin = 1.5

// getOrdinaryAbsence returns the length up to which an absence is ordinary for the peer. One holiday or outage does not raise it.
func (p *Population) getOrdinaryAbsence(index PeerIndex) time.Duration {
	hours := ordinaryAbsenceMargin * float64(p.peers[index].history.longestAbsenceHours[1])
	return time.Duration(min(hours*float64(time.Hour), float64(p.settings.DepartureTimeout)))
}

// isOverdue reports whether the peer's absence is no longer ordinary. Its history then says nothing about its return.
func (p *Population) isOverdue(index PeerIndex) bool {
	return !p.Classify(index).IsReachable() && p.getAbsence(index) >= p.getOrdinaryAbsence(index)
}

// computeWaitLimit returns the longest time for which a volume below the urgent floor may still wait if no holder arrives
// or departs. It is not positive if the volume has one reachable copy, if fewer than Floor holders are reachable or in
// an ordinary absence, or if the volume has been at risk for getMaxRepairDelay.
func (p *Population) computeWaitLimit(holders []PeerIndex) time.Duration {
	reachableCount, _ := p.countStates(holders)
	if reachableCount < 2 || len(holders) < p.settings.Floor {
		return 0
	}
	limit := p.settings.getMaxRepairDelay() - p.computeTimeAtRisk(holders)
	ordinaryTimes := make([]time.Duration, 0, 16)
	for _, holder := range holders {
		remaining := limit
		if !p.Classify(holder).IsReachable() {
			remaining = min(remaining, p.getOrdinaryAbsence(holder)-p.getAbsence(holder))
		}
		ordinaryTimes = append(ordinaryTimes, remaining)
	}
	slices.Sort(ordinaryTimes)
	return ordinaryTimes[len(ordinaryTimes)-p.settings.Floor]
}

// IsAbsenceRoutine reports whether a volume below the urgent floor may wait for its holders: it is within
// computeWaitLimit, their copies probably still exist, and some reachable holder has enough history for a forecast.
func (p *Population) IsAbsenceRoutine(volume *Volume) bool {
	merged := p.mergeVolumeSiblings(volume)
	return p.mayWait(&merged)
}

// mayWait is IsAbsenceRoutine, but counts each of the volume's holders.
func (p *Population) mayWait(volume *Volume) bool {
	hasForecast := slices.ContainsFunc(volume.Holders, func(holder PeerIndex) bool {
		return p.Classify(holder).IsReachable() && p.peers[holder].forecast.observedHours >= newcomerHours
	})
	return hasForecast && p.computeWaitLimit(volume.Holders) > 0 && p.estimateRelativeLoss(volume) < maxRelativeLoss
}
