package policy

import "slices"

// MaxExtraDestinations is the largest useful Volume.MaxExtraDestinations.
const MaxExtraDestinations = 2

// selectExtraDestinations returns the further peers to which a repair writes what it reads for destination. They keep the
// volume within Floor reachable copies, and leave its last slot free.
func (p *Planner) selectExtraDestinations(volume *Volume, repair pendingRepair, destination PeerIndex) (extras []PeerIndex) {
	population, settings := p.population, &p.population.settings
	if volume.MaxExtraDestinations == 0 {
		return nil
	}
	grown := *volume
	grown.PartialHolders = slices.DeleteFunc(slices.Clone(volume.PartialHolders), func(index PeerIndex) bool { return index == destination })
	grown.Holders = append(slices.Clip(volume.Holders), destination)
	// Only a peer without a record of the volume can be an extra destination.
	grown.UnwritableHolders = slices.Concat(volume.PartialHolders, volume.OtherHolders)
	repair.urgency, repair.isReserveExpired, repair.hasFreeSlot = UrgencyRoutine, false, true
	for len(extras) < volume.MaxExtraDestinations {
		reachableCount, _ := population.countStates(grown.Holders)
		arrivingCount, _ := population.countStates(grown.UndeliveredHolders)
		merged := population.mergeVolumeSiblings(&grown)
		if reachableCount+arrivingCount >= settings.Floor || population.countSlots(&grown)+1-settings.Target >= settings.Spare ||
			population.estimateRelativeLoss(&merged) < maxRelativeLoss {
			break
		}
		s := p.prepareRepairSearch(&grown, repair)
		extra, _ := p.selectDestination(&grown, &s, repair)
		if extra == noPeer {
			break
		}
		extras, grown.Holders = append(extras, extra), append(grown.Holders, extra)
	}
	return extras
}
