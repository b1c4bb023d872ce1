package policy

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// repairPrice is the number of unreachable hours that one repair is worth. It grows by a factor of slotPriceGrowth
	// with each occupied slot, because a volume at the copy limit cannot be repaired at all.
	repairPrice     = 0.0004
	slotPriceGrowth = 2
	maxPricedSpares = 3
	// The weight of the set's cost in a destination's score grows by a factor of slotCostGrowth with each spare slot, so
	// that the last slots go to the most available peers, whatever their prices.
	slotCostGrowth = 3
	// A repair scores repairSampleCount peers, because it has no later pass in which to improve its choice.
	repairSampleCount = 4 * sampleCount
	// A volume waits below the urgent floor for at most maxRepairDelay, and at most DepartureTimeout/repairDelayDivisor.
	maxRepairDelay     = 12 * time.Hour
	repairDelayDivisor = 4
	// A waiting volume is assessed again after waitPerMargin for each multiple by which a repair costs more than waiting,
	// from minWait to maxWait. One that cannot be repaired is assessed again after blockedWait.
	waitPerMargin    = 3 * time.Minute
	minWait, maxWait = time.Minute, 30 * time.Minute
	blockedWait      = 10 * time.Minute
	// A volume that is not at risk is assessed again after durabilityWait, because survival changes only over days.
	durabilityWait = 3 * time.Hour
	// A plan ends once it has scored maxPlanScores candidates, which takes about 0.1 s. The volumes for which it found no
	// destination then wait for truncatedPlanWait, so that the next plans reach the others.
	maxPlanScores     = 250_000
	truncatedPlanWait = 10 * time.Second
)

// Volume describes a volume that is below floor.
type Volume struct {
	ID    uint64
	Bytes int64
	// Target is the number of copies that replacing lost ones maintains. 0 means Settings.Target.
	Target int
	// Holders have the volume's least-replicated files. Expired holders are included.
	Holders []PeerIndex
	// PartialHolders occupy a slot but lack those files. A transfer to one needs no new slot.
	PartialHolders []PeerIndex
	// OtherHolders have only other files. A transfer to one needs a slot, but adds no holder to the volume.
	OtherHolders []PeerIndex
	// UnwritableHolders are the PartialHolders and OtherHolders that cannot be a destination now.
	UnwritableHolders []PeerIndex
	// UndeliveredHolders are the PartialHolders and OtherHolders that are undelivered initial copies of those files, which need no repair.
	UndeliveredHolders []PeerIndex
	// MaxExtraDestinations bounds Transfer.ExtraDestinations.
	MaxExtraDestinations int
	// WaitUntil is set by PlanRepairs. Until then, the caller may omit the volume unless it or a holder changes.
	WaitUntil time.Duration
	// IsDue is set by PlanRepairs if the volume needs a copy now, whether or not a transfer can start.
	IsDue bool
}

type pendingRepair struct {
	volumeIndex int
	urgency     Urgency
	// risk orders the repairs of one urgency. It is negative for a volume that has the urgent floor of reachable copies.
	risk float32
	// hasFreeSlot is set when the volume may gain a holder.
	hasFreeSlot bool
	// isReserveExpired is as in Transfer.
	isReserveExpired bool
}

// PlanRepairs returns the transfers to start now, most urgent volume first and at most one per volume. The volumes must
// have no running transfer. Each transfer holds part of the budgets until it is passed to FinishTransfer.
//
// A volume is repaired only while it has at least one and fewer than Floor reachable copies, where siblings count as one. It is then repaired if too
// few of its copies probably still exist. Below the urgent floor it is also repaired if waiting for a holder's return
// costs more than a repair, has no forecast to justify it or has reached computeWaitLimit. A new holder never raises the
// number of holders that have not expired above Target+Spare.
func (p *Planner) PlanRepairs(volumes []Volume) []Transfer {
	assessVolume := p.assessVolume
	if p.isBaseline {
		assessVolume = p.assessBaselineVolume
	}
	if len(volumes) == 0 {
		return nil
	}
	p.syncPopulation()
	p.repairs = p.repairs[:0]
	for index := range volumes {
		urgency := p.GetUrgency(&volumes[index])
		if p.IsAtTransferLimit(urgency) {
			continue
		}
		if repair, isDue := assessVolume(&volumes[index]); isDue {
			repair.volumeIndex, repair.urgency, volumes[index].IsDue = index, urgency, true
			p.repairs = append(p.repairs, repair)
		}
	}
	slices.SortFunc(p.repairs, func(a, b pendingRepair) int {
		return cmp.Or(cmp.Compare(b.urgency, a.urgency), cmp.Compare(b.risk, a.risk), cmp.Compare(volumes[a.volumeIndex].ID, volumes[b.volumeIndex].ID))
	})
	var transfers []Transfer
	var blocked []*Volume
	p.planCount, p.blockedNeeds, p.scoreCount = p.planCount+1, p.blockedNeeds[:0], 0
	p.ForgetRoom()
	for _, repair := range p.repairs {
		if p.IsAtTransferLimit(repair.urgency) {
			break
		}
		if p.scoreCount >= p.maxScoreCount {
			for _, volume := range blocked {
				p.postponeVolume(volume, truncatedPlanWait)
			}
			break
		}
		volume := &volumes[repair.volumeIndex]
		source := p.selectSource(volume, repair.urgency)
		if source == noPeer {
			continue
		}
		repair.isReserveExpired = repair.urgency == UrgencyAtRisk && p.isReserveExpired(volume)
		destination := p.selectRepairDestination(volume, repair)
		if destination == noPeer {
			// No peer is busy, so none is suitable. That lasts in a cluster with fewer than Floor peers.
			if p.transferCounts[UrgencyRoutine] == 0 && repair.risk < 0 {
				p.postponeVolume(volume, minWait)
			} else {
				blocked = append(blocked, volume)
			}
			continue
		}
		transfer := Transfer{
			VolumeID: volume.ID, Source: source, Destination: destination, Bytes: volume.Bytes, Urgency: repair.urgency,
			IsReserveExpired: repair.isReserveExpired, ExtraDestinations: p.selectExtraDestinations(volume, destination),
		}
		transfers = append(transfers, transfer)
		p.adjustBudgets(transfer, 1)
	}
	return transfers
}

// DisablePlanLimit makes each plan complete, however long it takes. It is for a simulator, whose one plan stands for many.
func (p *Planner) DisablePlanLimit() { p.maxScoreCount = math.MaxInt }

// getMaxRepairDelay returns the longest time for which a volume below the urgent floor waits for a holder's return.
func (s Settings) getMaxRepairDelay() time.Duration {
	return min(maxRepairDelay, s.DepartureTimeout/repairDelayDivisor)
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

// assessVolume returns the volume's risk, and whether it should be repaired now. If not, it sets WaitUntil.
func (p *Planner) assessVolume(volume *Volume) (repair pendingRepair, isDue bool) {
	merged := p.population.mergeVolumeSiblings(volume)
	repair, isDue = p.assessHolders(&merged, p.population.countSlots(volume))
	volume.WaitUntil = merged.WaitUntil
	return repair, isDue
}

// assessHolders is assessVolume for a volume with slotCount occupied slots, and counts each of its holders.
func (p *Planner) assessHolders(volume *Volume, slotCount int) (repair pendingRepair, isDue bool) {
	population, settings := p.population, &p.population.settings
	reachableCount, unexpiredCount := population.countStates(volume.Holders)
	if reachableCount == 0 || reachableCount >= settings.Floor {
		return repair, false
	}
	// The last spare slot is spent only when one copy is reachable, or no departed holder can return.
	usedSpares, usableSpares := slotCount-settings.Target, settings.Spare
	if reachableCount > 1 && unexpiredCount > reachableCount {
		usableSpares = max(usableSpares-1, 0)
	}
	if repair.hasFreeSlot = usedSpares < usableSpares; !repair.hasFreeSlot && len(volume.PartialHolders) == 0 {
		p.postponeVolume(volume, blockedWait)
		return repair, false
	}
	if arrivingCount, _ := population.countStates(volume.UndeliveredHolders); reachableCount+arrivingCount >= settings.GetUrgentFloor() {
		relativeLoss := population.estimateRelativeLoss(volume)
		if repair.risk = float32(-1 / relativeLoss); relativeLoss >= maxRelativeLoss &&
			!population.shouldWaitForExtra(volume, reachableCount+arrivingCount, slotCount, relativeLoss) {
			return repair, true
		}
		p.postponeVolume(volume, durabilityWait)
		return repair, false
	}
	repair.risk = p.estimateRisk(volume, usedSpares)
	if repair.risk >= 1 || !population.mayWait(volume) {
		return repair, true
	}
	remainingDelay := population.computeWaitLimit(volume.Holders)
	wait := time.Duration(min(max(float64(waitPerMargin)*float64(1/repair.risk-1), float64(minWait)), float64(maxWait)))
	volume.WaitUntil = min(population.now+min(wait, remainingDelay), population.now.Truncate(slotDuration)+slotDuration)
	return repair, false
}

func (p *Planner) postponeVolume(volume *Volume, wait time.Duration) {
	volume.WaitUntil = p.population.now + min(wait, p.population.settings.getMaxRepairDelay())
}

// estimateRisk returns the cost of waiting divided by the price of a repair.
func (p *Planner) estimateRisk(volume *Volume, usedSpares int) float32 {
	price := repairPrice * math.Pow(slotPriceGrowth, float64(min(usedSpares, maxPricedSpares)))
	return float32(float64(p.estimateWaitingCost(volume)) / price)
}
