package policy

import "slices"

const (
	// MaxExtraDestinations is the largest useful Volume.MaxExtraDestinations.
	MaxExtraDestinations = 2
	// Extra copies leave extraKeptSlots free. A volume at the copy limit cannot be repaired, and causes most unreachable time.
	extraKeptSlots = 2
	// A routine repair waits for an extra destination until its relative loss is maxExtraWaitLoss, which is before a second copy is
	// lost. It waits only if the reachable holders have departed minExtraWaitDepartures times a day in total.
	maxExtraWaitLoss       = 3 * maxRelativeLoss
	minExtraWaitDepartures = 2
)

// countExtraSlots returns the number of extra destinations that fit once a volume has slotCount occupied slots.
func (s Settings) countExtraSlots(slotCount int) int {
	return s.Spare - extraKeptSlots - (slotCount - s.Target)
}

// shouldWaitForExtra reports whether a due repair that is one copy below Floor should wait until another holder is absent.
// One read then makes two copies, of which the second replaces the next lost one in advance.
func (p *Population) shouldWaitForExtra(volume *Volume, reachableCount, slotCount int, relativeLoss float64) bool {
	if volume.MaxExtraDestinations == 0 || reachableCount+1 < p.settings.Floor || reachableCount <= p.settings.GetUrgentFloor() ||
		relativeLoss >= maxExtraWaitLoss || p.settings.countExtraSlots(slotCount+1) <= 0 {
		return false
	}
	var departuresPerDay float32
	for _, holder := range volume.Holders {
		if peer := &p.peers[holder]; p.Classify(holder).IsReachable() && peer.forecast.observedHours >= establishedHours {
			departuresPerDay += 24 * peer.history.departures.sum() / peer.forecast.observedHours
		}
	}
	return departuresPerDay >= minExtraWaitDepartures
}

// selectExtraDestinations returns the further peers to which a repair writes what it reads for destination. They keep the volume
// within Floor reachable computers, and leave as much free space as a routine repair. A baseline may pass Floor.
func (p *Planner) selectExtraDestinations(volume *Volume, destination PeerIndex) (extras []PeerIndex) {
	population, settings := p.population, &p.population.settings
	if volume.MaxExtraDestinations == 0 {
		return nil
	}
	grown, repair := *volume, pendingRepair{urgency: UrgencyRoutine, hasFreeSlot: true}
	grown.PartialHolders = slices.DeleteFunc(slices.Clone(volume.PartialHolders), func(index PeerIndex) bool { return index == destination })
	grown.Holders = append(slices.Clip(volume.Holders), destination)
	// Only a peer without a record of the volume can be an extra destination.
	grown.UnwritableHolders = slices.Concat(volume.PartialHolders, volume.OtherHolders)
	for len(extras) < volume.MaxExtraDestinations && settings.countExtraSlots(population.countSlots(&grown)) > 0 {
		if !p.isBaseline && population.countReachableComputers(slices.Concat(grown.Holders, grown.UndeliveredHolders)) >= settings.Floor {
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
