package policy

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A volume is repaired when the probability that no copy is reachable within riskHorizon reaches riskThreshold.
	riskHorizon   = time.Hour
	riskThreshold = 0.003
	// sharedDepartureRisk is added for a reachable holder in the same churn group as another.
	sharedDepartureRisk = 0.03
	// minSurvivingCopies is the expected number of existing copies below which a volume is repaired at once.
	minSurvivingCopies = 3
	// A volume waits below floor for at most maxRepairDelay, and at most DepartureTimeout/repairDelayDivisor.
	maxRepairDelay     = 12 * time.Hour
	repairDelayDivisor = 4
	// estimateLifetime is the time for which a holderEstimate is reused while the peer's presence is unchanged.
	estimateLifetime = 5 * time.Minute

	// maxPeerTransfers limits one shard's transfers from a peer, and separately those to a peer.
	maxPeerTransfers = 4
	// A source takes a further transfer only if repairUplinkShare of its uplink sends all within maxSourceBacklog.
	repairUplinkShare = 0.5
	maxSourceBacklog  = time.Minute
	// The cluster runs one transfer per onlinePeersPerTransfer online peers, and each shard at least minShardTransfers.
	onlinePeersPerTransfer = 4
	minShardTransfers      = 16
)

// Volume describes a volume that is below floor.
type Volume struct {
	ID    uint64
	Bytes int64
	// Holders have the volume's least-replicated files. Expired holders are included.
	Holders []PeerIndex
	// PartialHolders occupy a slot but lack those files. A transfer to one needs no new slot.
	PartialHolders []PeerIndex
	// UnwritableHolders are the PartialHolders that cannot be a destination now.
	UnwritableHolders []PeerIndex
	// BelowFloorSince is the time, on the clock of Observe, at which the reachable count fell below Floor.
	BelowFloorSince time.Duration
}

// Transfer is a decision to copy a volume from one peer to another.
type Transfer struct {
	VolumeID            uint64
	Source, Destination PeerIndex
	Bytes               int64
}

type transferBudget struct {
	outgoingBytes                int64
	outgoingCount, incomingCount int32
}

// holderEstimate caches the forecast for one holder's copies.
type holderEstimate struct {
	validUntil time.Duration
	// survival is the probability that the copies still exist.
	survival float32
	// risk is the probability that the copies do not keep a volume reachable through riskHorizon.
	risk       float32
	revision   uint32
	isNewcomer bool
}

type pendingRepair struct {
	volumeIndex int
	risk        float32
	// hasFreeSlot is set when the volume may gain a holder.
	hasFreeSlot bool
}

// PlanRepairs returns the transfers to start now, riskiest volume first and at most one per volume. The volumes must
// have no running transfer. Each transfer holds part of the budgets until it is passed to FinishTransfer.
//
// A volume is repaired only while it has at least one and fewer than Floor reachable copies, and only if waiting for
// a holder's return is unsafe or has lasted GetMaxRepairDelay. A new holder never raises the number of holders that
// have not expired above Target+Spare, and takes the last spare slot only if one copy is reachable.
func (p *Planner) PlanRepairs(volumes []Volume) []Transfer {
	transferLimit := max(minShardTransfers, p.population.onlineCount/onlinePeersPerTransfer/p.shardCount)
	assessVolume := p.assessVolume
	if p.isBaseline {
		transferLimit, assessVolume = math.MaxInt, p.assessBaselineVolume
	}
	if len(volumes) == 0 || p.transferCount >= transferLimit {
		return nil
	}
	p.syncPopulation()
	p.repairs = p.repairs[:0]
	for index := range volumes {
		if repair, isDue := assessVolume(&volumes[index]); isDue {
			repair.volumeIndex = index
			p.repairs = append(p.repairs, repair)
		}
	}
	slices.SortFunc(p.repairs, func(a, b pendingRepair) int {
		if a.risk != b.risk {
			return cmp.Compare(b.risk, a.risk)
		}
		return cmp.Compare(volumes[a.volumeIndex].ID, volumes[b.volumeIndex].ID)
	})
	var transfers []Transfer
	for _, repair := range p.repairs {
		volume := &volumes[repair.volumeIndex]
		source := p.selectSource(volume)
		if source == noPeer {
			continue
		}
		destination := p.selectDestination(volume, repair.hasFreeSlot)
		if destination == noPeer {
			continue
		}
		transfer := Transfer{VolumeID: volume.ID, Source: source, Destination: destination, Bytes: volume.Bytes}
		transfers = append(transfers, transfer)
		if p.adjustBudgets(transfer, 1); p.transferCount >= transferLimit {
			break
		}
	}
	return transfers
}

// FinishTransfer releases the budgets of a transfer that this Planner's PlanRepairs returned, whether it completed,
// failed or never started. Call it once per transfer.
func (p *Planner) FinishTransfer(transfer Transfer) { p.adjustBudgets(transfer, -1) }

// GetMaxRepairDelay returns the longest time for which a volume below floor waits for a holder's return.
func (s Settings) GetMaxRepairDelay() time.Duration {
	return min(maxRepairDelay, s.DepartureTimeout/repairDelayDivisor)
}

func (p *Planner) adjustBudgets(transfer Transfer, delta int32) {
	p.budgets = extendSlice(p.budgets, p.population.CountPeers())
	source, destination := &p.budgets[transfer.Source], &p.budgets[transfer.Destination]
	source.outgoingBytes = max(source.outgoingBytes+int64(delta)*transfer.Bytes, 0)
	source.outgoingCount = max(source.outgoingCount+delta, 0)
	destination.incomingCount = max(destination.incomingCount+delta, 0)
	p.transferCount = max(p.transferCount+int(delta), 0)
}

// countStates returns the numbers of reachable peers, and of peers that have not expired.
func (p *Population) countStates(peers []PeerIndex) (reachableCount, unexpiredCount int) {
	for _, index := range peers {
		state := p.Classify(index)
		if state.IsReachable() {
			reachableCount++
		}
		if state != StateExpired {
			unexpiredCount++
		}
	}
	return reachableCount, unexpiredCount
}

// countSlots returns the number of the volume's slots that are occupied.
func (p *Population) countSlots(volume *Volume) int {
	_, holderCount := p.countStates(volume.Holders)
	_, partialCount := p.countStates(volume.PartialHolders)
	return holderCount + partialCount
}

// assessVolume returns the volume's risk, and whether it should be repaired now.
func (p *Planner) assessVolume(volume *Volume) (repair pendingRepair, isDue bool) {
	population, settings := p.population, &p.population.settings
	var groupBuffer [16]int32
	reachableGroups := groupBuffer[:0]
	occupiedSlots, hasForecast := 0, false
	var survivingCopies float32
	repair.risk = 1
	for _, holder := range volume.Holders {
		state := population.Classify(holder)
		if state == StateExpired {
			continue
		}
		occupiedSlots++
		estimate := p.estimateHolder(holder, state)
		survivingCopies += estimate.survival
		if state.IsReachable() {
			group := population.profiles[holder].factors.Group
			if slices.Contains(reachableGroups, group) {
				estimate.risk = min(estimate.risk+sharedDepartureRisk, 1)
			}
			reachableGroups = append(reachableGroups, group)
			hasForecast = hasForecast || !estimate.isNewcomer
		}
		repair.risk *= estimate.risk
	}
	reachableCount := len(reachableGroups)
	canWait := hasForecast && repair.risk < riskThreshold && survivingCopies >= minSurvivingCopies &&
		population.now-volume.BelowFloorSince < settings.GetMaxRepairDelay()
	if reachableCount == 0 || reachableCount >= settings.Floor || canWait {
		return repair, false
	}
	for _, holder := range volume.PartialHolders {
		if population.Classify(holder) != StateExpired {
			occupiedSlots++
		}
	}
	// The last spare slot is reserved for the last reachable copy and for an expired holder that returns.
	spareSlots := settings.Spare
	if reachableCount > 1 {
		spareSlots = max(spareSlots-1, 0)
	}
	repair.hasFreeSlot = occupiedSlots-settings.Target < spareSlots
	return repair, repair.hasFreeSlot || len(volume.PartialHolders) > 0
}

func (p *Planner) estimateHolder(index PeerIndex, state State) holderEstimate {
	if state == StateExpired {
		return holderEstimate{risk: 1}
	}
	population, estimate := p.population, &p.estimates[index]
	revision := population.statuses[index].revision
	if population.now < estimate.validUntil && estimate.revision == revision {
		return *estimate
	}
	*estimate = holderEstimate{validUntil: population.now + estimateLifetime, revision: revision, survival: 1}
	if state == StateDeparted {
		// A return helps only if it precedes the other holders' departures, on average halfway through the horizon.
		returnProbability, survival := population.estimateReturn(index, riskHorizon/2)
		estimate.risk, estimate.survival = 1-returnProbability, survival
	} else {
		estimate.risk = population.estimateDeparture(index, riskHorizon)
		estimate.isNewcomer = population.peers[index].forecast.observedHours < newcomerHours
	}
	return *estimate
}

// selectSource returns the online holder within its budget that would finish the transfer first, or noPeer.
func (p *Planner) selectSource(volume *Volume) PeerIndex {
	best, bestSeconds := noPeer, math.Inf(1)
	for _, holder := range volume.Holders {
		budget := &p.budgets[holder]
		if p.population.Classify(holder) != StateOnline || budget.outgoingCount >= maxPeerTransfers {
			continue
		}
		seconds := float64(budget.outgoingBytes+volume.Bytes+1) / (repairUplinkShare * p.population.peers[holder].uplink)
		isWithinBudget := budget.outgoingCount == 0 || seconds*float64(p.shardCount) <= maxSourceBacklog.Seconds()
		if isWithinBudget && seconds < bestSeconds {
			best, bestSeconds = holder, seconds
		}
	}
	return best
}

// selectDestination returns, in order of preference, a partial holder that adds a missing group, a new holder that
// adds one, any partial holder, any new holder, or noPeer. It returns noPeer rather than spend a slot on a new
// holder while a preferred partial holder is only busy.
func (p *Planner) selectDestination(volume *Volume, hasFreeSlot bool) PeerIndex {
	population := p.population
	s := p.prepareAddition(volume.Holders, volume.Bytes)
	required := diversity{group: p.set.findMissingDiversity(population).group}
	for {
		if partialHolder, exists := p.selectPartialHolder(volume, required); exists {
			return partialHolder
		}
		if hasFreeSlot {
			s.required = required
			s.isEligible = func(index PeerIndex) bool {
				return p.budgets[index].incomingCount < maxPeerTransfers && !slices.Contains(volume.PartialHolders, index)
			}
			if p.findCandidate(&s, sampleCount) {
				return s.best
			}
		}
		if !required.group {
			return noPeer
		}
		required.group = false
	}
}

// selectPartialHolder returns whether an accepting online partial holder adds the required diversity, and the best
// such holder that is within its budget, or noPeer.
func (p *Planner) selectPartialHolder(volume *Volume, required diversity) (best PeerIndex, exists bool) {
	population := p.population
	best, bestCost := noPeer, float32(math.Inf(1))
	for _, holder := range volume.PartialHolders {
		profile := &population.profiles[holder]
		if population.Classify(holder) != StateOnline || !population.peers[holder].isAccepting ||
			!p.set.addsDiversity(profile.factors, required) || slices.Contains(volume.UnwritableHolders, holder) {
			continue
		}
		exists = true
		cost := p.set.computeIndependentCost(profile) * p.set.computeOutageMultiplier(profile)
		if p.budgets[holder].incomingCount < maxPeerTransfers && cost < bestCost {
			best, bestCost = holder, cost
		}
	}
	return best, exists
}
