package policy

import "cmp"

const (
	// massDepartureShare is the share of all peers whose sudden, permanent loss a volume is meant to survive.
	massDepartureShare = 0.3
	// maxRelativeLoss is the result of estimateRelativeLoss from which a volume below Floor is repaired. A volume with
	// Target holders reaches it when the probability that one of them returns has fallen to 36%.
	maxRelativeLoss = 2.5
)

// estimateRelativeLoss returns the probability that a mass departure destroys the volume, divided by that for Target copies.
func (p *Population) estimateRelativeLoss(volume *Volume) float64 {
	loss := 1.0
	for range cmp.Or(volume.Target, p.settings.Target) {
		loss /= massDepartureShare
	}
	for _, holders := range [...][]PeerIndex{volume.Holders, volume.UndeliveredHolders} {
		for _, holder := range holders {
			survival := 1.0
			if p.mayBeLost(holder) {
				survival = float64(p.estimateSurvival(holder))
			}
			loss *= 1 - (1-massDepartureShare)*survival
		}
	}
	return loss
}

// mayBeLost reports whether a peer's absence has lasted a day and is no longer ordinary, or has reached DepartureTimeout. Until
// then it is no reason to replace a copy, so no history of other peers can make a night start repairs.
func (p *Population) mayBeLost(index PeerIndex) bool {
	return p.getAbsence(index) >= min(day, p.settings.DepartureTimeout) && p.isOverdue(index)
}
