package policy

import (
	"math"
	"slices"
	"time"
)

const (
	// maxPeerTransfers limits one shard's transfers from a peer, and separately those to a peer.
	maxPeerTransfers = 4
	// A source takes a further transfer only if it is expected to send all within maxSourceBacklog.
	maxSourceBacklog = time.Minute
	// A source under minSourceUplink bytes per second needs an hour for a full volume. It is not used while a busy
	// holder would finish busySourceAdvantage times sooner.
	minSourceUplink     = 75_000
	busySourceAdvantage = 4
	// The cluster runs one transfer per onlinePeersPerTransfer online peers, and each shard at least minShardTransfers.
	onlinePeersPerTransfer = 1
	minShardTransfers      = 16
)

// Urgency orders transfers. No transfer counts against the budgets of a more urgent one, because the source's gateway
// gives the uplink to the more urgent one, whichever shards they belong to.
type Urgency uint8

const (
	// UrgencyRoutine is for files with the urgent floor of reachable copies.
	UrgencyRoutine Urgency = iota
	// UrgencyAtRisk is for files with fewer.
	UrgencyAtRisk
	// UrgencyLastCopy is for files with at most one.
	UrgencyLastCopy
	urgencyCount
)

// Transfer is a decision to copy a volume from one peer to another.
type Transfer struct {
	VolumeID            uint64
	Source, Destination PeerIndex
	// ExtraDestinations get the same bytes from the same read, in order of preference. They have no record of the volume, and
	// the transfer succeeds without them.
	ExtraDestinations []PeerIndex
	Bytes             int64
	Urgency           Urgency
	// IsReserveExpired lets files at risk use most of the space that the destination keeps for last copies.
	IsReserveExpired bool
}

// transferBudget describes one peer's transfers. Each array has, by urgency, the total of those that are at least as urgent.
type transferBudget struct {
	outgoingBytes                  [urgencyCount]int64
	outgoingCounts, incomingCounts [urgencyCount]int32
	// reservedPlan is the Planner.planCount at which a volume at risk last waited for this source.
	reservedPlan uint64
}

// GetUrgency returns UrgencyRoutine for every volume of a baseline, which has no budgets by urgency.
func (p *Planner) GetUrgency(volume *Volume) Urgency {
	return p.getUrgencyByCount(p.population.countReachableComputers(volume.Holders))
}

func (p *Planner) getUrgencyByCount(reachableCount int) Urgency {
	switch {
	case p.isBaseline || reachableCount >= p.population.settings.GetUrgentFloor():
		return UrgencyRoutine
	case reachableCount > 1:
		return UrgencyAtRisk
	}
	return UrgencyLastCopy
}

// IsAtTransferLimit reports whether PlanRepairs would start no transfer with an urgency. Last copies have only their
// sources' budgets, so that slow sources keep no other source idle.
func (p *Planner) IsAtTransferLimit(urgency Urgency) bool {
	limit := max(minShardTransfers, p.population.onlineCount/onlinePeersPerTransfer/p.shardCount)
	if p.transferLimit > 0 {
		limit = min(limit, p.transferLimit)
	}
	return !p.isBaseline && urgency != UrgencyLastCopy && p.transferCounts[urgency] >= limit
}

// SetTransferLimit lowers the limit of IsAtTransferLimit to this shard's share of what the gateways can carry. 0 means unknown.
func (p *Planner) SetTransferLimit(count int) { p.transferLimit = count }

// FinishTransfer releases the budgets of a transfer that this Planner's PlanRepairs returned, whether it completed,
// failed or never started. Call it once per transfer.
func (p *Planner) FinishTransfer(transfer Transfer) { p.adjustBudgets(transfer, -1) }

// SetUrgency moves a running transfer to the budgets of another urgency, after holders have departed or returned.
func (p *Planner) SetUrgency(transfer *Transfer, urgency Urgency) {
	p.adjustBudgets(*transfer, -1)
	transfer.Urgency = urgency
	p.adjustBudgets(*transfer, 1)
}

// SetSource moves a running transfer to the budget of the peer that has taken over as its source. The planned source may
// have last copies of its own, which must not wait for another peer's uplink.
func (p *Planner) SetSource(transfer *Transfer, source PeerIndex) {
	p.adjustBudgets(*transfer, -1)
	transfer.Source = source
	p.adjustBudgets(*transfer, 1)
}

func (p *Planner) adjustBudgets(transfer Transfer, delta int32) {
	p.budgets = extendSlice(p.budgets, p.population.countPeers())
	if transfer.Urgency == UrgencyLastCopy {
		p.lastCopyActiveAt = p.population.now
	}
	source, destination := &p.budgets[transfer.Source], &p.budgets[transfer.Destination]
	for urgency := range transfer.Urgency + 1 {
		source.outgoingBytes[urgency] = max(source.outgoingBytes[urgency]+int64(delta)*transfer.Bytes, 0)
		source.outgoingCounts[urgency] = max(source.outgoingCounts[urgency]+delta, 0)
		destination.incomingCounts[urgency] = max(destination.incomingCounts[urgency]+delta, 0)
		for _, extra := range transfer.ExtraDestinations {
			p.budgets[extra].incomingCounts[urgency] = max(p.budgets[extra].incomingCounts[urgency]+delta, 0)
		}
		p.transferCounts[urgency] = max(p.transferCounts[urgency]+int(delta), 0)
	}
}

// selectSource returns the online holder within its budget that would finish the transfer first, or noPeer. A volume at
// risk that has to wait reserves its busy holders, because smaller volumes would otherwise take each freed part of their budgets.
func (p *Planner) selectSource(volume *Volume, urgency Urgency) PeerIndex {
	best, bestSeconds, busySeconds := noPeer, math.Inf(1), math.Inf(1)
	var buffer [RequiredGroupCount]PeerIndex
	busyHolders := buffer[:0]
	for _, holder := range volume.Holders {
		if p.population.Classify(holder) != StateOnline {
			continue
		}
		budget := &p.budgets[holder]
		count, seconds := budget.outgoingCounts[urgency], p.estimateTransferSeconds(holder, budget.outgoingBytes[urgency]+volume.Bytes+1)
		if budget.reservedPlan == p.planCount || count >= maxPeerTransfers || count > 0 && seconds*float64(p.shardCount) > maxSourceBacklog.Seconds() {
			if busySeconds = min(busySeconds, seconds); urgency != UrgencyRoutine {
				busyHolders = append(busyHolders, holder)
			}
		} else if seconds < bestSeconds {
			best, bestSeconds = holder, seconds
		}
	}
	if best != noPeer && (p.population.peers[best].uplink >= minSourceUplink || busySeconds*busySourceAdvantage >= bestSeconds) {
		return best
	}
	for _, holder := range busyHolders {
		p.budgets[holder].reservedPlan = p.planCount
	}
	return noPeer
}

// prepareRepairSearch sets p.set to the volume's holders, and returns the search for a destination.
func (p *Planner) prepareRepairSearch(volume *Volume, repair pendingRepair) search {
	population := p.population
	s := p.prepareAddition(volume.Holders, volume.Bytes)
	returnRates := p.forecastReturnRates(population.mergeSiblings(volume.Holders))
	gap := forecastWait(&returnRates)
	s.gap = &gap
	s.costScale *= math.Pow(slotCostGrowth, float64(min(max(population.countSlots(volume)+1-population.settings.Target, 0), maxPricedSpares+1)))
	if s.reserveShare = repair.urgency.getReserveShare(repair.isReserveExpired); repair.urgency != UrgencyRoutine {
		s.liftRelativeLimits()
	}
	return s
}

// selectRepairDestination returns a peer on a further computer, or noPeer. If none exists, it returns a holder's sibling, but only
// if the volume's copies would need a repair even on separate computers.
func (p *Planner) selectRepairDestination(volume *Volume, repair pendingRepair) PeerIndex {
	s := p.prepareRepairSearch(volume, repair)
	best, isDecided := p.selectDestination(volume, &s, repair)
	if isDecided || len(p.set.computerIDs) == 0 {
		return best
	}
	unmerged := *volume
	siblingRepair, isDue := p.assessHolders(&unmerged, p.population.countSlots(volume))
	if !isDue {
		return noPeer
	}
	reachableCount, _ := p.population.countStates(volume.Holders)
	siblingRepair.urgency, siblingRepair.isReserveExpired = p.getUrgencyByCount(reachableCount), repair.isReserveExpired
	s = p.prepareRepairSearch(volume, siblingRepair)
	s.allowsSibling = true
	best, _ = p.selectDestination(volume, &s, siblingRepair)
	return best
}

// selectDestination returns a peer that adds as much of the missing diversity as possible, or noPeer. Among equal ones it
// prefers a partial holder to a new holder. It returns noPeer while the preferred peers are only busy, because a slot that
// goes to another is spent for good. A last copy never waits, and takes a busy peer instead. isDecided is false if it found no
// peer to take or to wait for.
func (p *Planner) selectDestination(volume *Volume, s *search, repair pendingRepair) (best PeerIndex, isDecided bool) {
	missing := p.set.findMissingDiversity(p.population)
	if repair.urgency != UrgencyRoutine || p.isBaseline {
		missing = diversity{group: missing.group} // Such a volume needs the peer that is most likely to stay.
	}
	s.allowsPartialFit = false
	for _, s.required = range missing.listFallbacks() {
		if best, isDecided = p.selectDiverseDestination(volume, s, repair); isDecided {
			return best, true
		}
	}
	// The last copies that fit are saved.
	if s.allowsPartialFit = true; repair.urgency == UrgencyLastCopy {
		return p.selectDiverseDestination(volume, s, repair)
	}
	return noPeer, false
}

// spreadNeed is a search for a further zone or network than those of a volume's reachable holders.
type spreadNeed struct {
	required      diversity
	zone, network int32
}

// selectDiverseDestination returns a peer that adds s.required, or noPeer. isDecided is false if less diversity should be tried.
func (p *Planner) selectDiverseDestination(volume *Volume, s *search, repair pendingRepair) (best PeerIndex, isDecided bool) {
	best, isDecided = p.selectPartialHolder(volume, volume.PartialHolders, s, repair.urgency)
	if !isDecided && repair.hasFreeSlot {
		best, isDecided = p.selectPartialHolder(volume, volume.OtherHolders, s, repair.urgency)
	}
	isForSpread := s.required.zone || s.required.network
	if !isDecided && repair.hasFreeSlot {
		if isForSpread {
			best, isDecided = p.selectSpreadHolder(volume, s)
		} else {
			best, isDecided = p.selectNewHolder(volume, s, repair.urgency)
		}
		// A volume at risk needs a copy sooner than a group.
		isDecided = isDecided && (best != noPeer || repair.urgency == UrgencyRoutine && !p.isBaseline)
	}
	switch {
	case !isDecided:
		return noPeer, false
	case best == noPeer:
		// A small zone may be slow, so only the copy that ends a volume's repair waits for it.
		return noPeer, !isForSpread || p.population.needsOnlyOneCopy(volume)
	case p.population.isVolatile(best):
		replacement := p.replaceVolatileDestination(volume, s, repair, best)
		return replacement, replacement != best || !isForSpread
	}
	return best, true
}

// selectSpreadHolder is selectNewHolder for a routine repair and a further zone or network. A search that finds only busy
// peers scans all candidates, so it runs once in a plan.
func (p *Planner) selectSpreadHolder(volume *Volume, s *search) (best PeerIndex, exists bool) {
	need := spreadNeed{required: s.required}
	if s.required.zone {
		need.zone = p.set.spread[0].Zone
	}
	if s.required.network {
		need.network = p.set.spread[0].Network
	}
	if slices.Contains(p.blockedNeeds, need) {
		return noPeer, true
	}
	if best, exists = p.selectNewHolder(volume, s, UrgencyRoutine); exists && best == noPeer {
		p.blockedNeeds = append(p.blockedNeeds, need)
	}
	return best, exists
}

// needsOnlyOneCopy reports whether a volume that is not at risk stops being repaired after one more copy.
func (p *Population) needsOnlyOneCopy(volume *Volume) bool {
	merged := p.mergeVolumeSiblings(volume)
	reachableCount, _ := p.countStates(merged.Holders)
	return reachableCount+1 >= p.settings.Floor || p.estimateRelativeLoss(&merged)*massDepartureShare < maxRelativeLoss
}

// replaceVolatileDestination returns a new holder that is not volatile, or else destination. A routine repair waits for a busy one.
func (p *Planner) replaceVolatileDestination(volume *Volume, s *search, repair pendingRepair, destination PeerIndex) PeerIndex {
	s.isEligible = func(index PeerIndex) bool {
		return !p.population.isVolatile(index) && !slices.Contains(volume.PartialHolders, index) && !slices.Contains(volume.OtherHolders, index)
	}
	switch {
	case !repair.hasFreeSlot || !p.restrictToRoom(s) || !p.findCandidate(s, repairSampleCount):
		return destination
	case repair.urgency == UrgencyRoutine && p.isBusyDestination(s.best, repair.urgency):
		return noPeer
	}
	return s.best
}

// isBusyDestination counts a peer as busy with one last copy. Otherwise one that hangs would collect all of a source's transfers.
func (p *Planner) isBusyDestination(index PeerIndex, urgency Urgency) bool {
	count := p.budgets[index].incomingCounts[urgency]
	return count >= maxPeerTransfers || urgency == UrgencyLastCopy && count > 0
}

// selectNewHolder is selectPartialHolder for the peers that have none of the volume's files.
func (p *Planner) selectNewHolder(volume *Volume, s *search, urgency Urgency) (best PeerIndex, exists bool) {
	if !p.restrictToRoom(s) {
		return noPeer, false
	}
	isNew := func(index PeerIndex) bool {
		return !slices.Contains(volume.PartialHolders, index) && !slices.Contains(volume.OtherHolders, index)
	}
	s.isEligible = func(index PeerIndex) bool { return isNew(index) && !p.isBusyDestination(index, urgency) }
	if p.findCandidate(s, repairSampleCount) && s.isWorthSpread() {
		return s.best, true
	}
	s.isEligible = isNew
	if exists = p.findCandidate(s, repairSampleCount) && s.isWorthSpread(); exists && urgency == UrgencyLastCopy {
		return s.best, true
	}
	return noPeer, exists
}

// selectPartialHolder returns whether an accepting online one of holders adds s.required, and the best
// such holder that may take a transfer with this urgency now, or noPeer.
func (p *Planner) selectPartialHolder(volume *Volume, holders []PeerIndex, s *search, urgency Urgency) (best PeerIndex, exists bool) {
	population := p.population
	best, bestCost := noPeer, float32(math.Inf(1))
	for _, holder := range holders {
		profile := &population.profiles[holder]
		if population.Classify(holder) != StateOnline || !population.peers[holder].isAccepting ||
			!population.peers[holder].space.hasRoom(1, s.reserveShare) ||
			!s.allowsSibling && p.set.hasSibling(population, holder) ||
			!p.set.addsDiversity(profile.factors, s.required) || slices.Contains(volume.UnwritableHolders, holder) {
			continue
		}
		exists = true
		cost := p.set.computeIndependentCost(profile) * p.set.computeOutageMultiplier(profile)
		if population.isVolatile(holder) {
			cost += volatilePrice
		}
		if (urgency == UrgencyLastCopy || !p.isBusyDestination(holder, urgency)) && cost < bestCost {
			best, bestCost = holder, cost
		}
	}
	return best, exists
}
