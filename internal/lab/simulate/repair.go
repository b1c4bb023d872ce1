package simulate

import (
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/policy"
)

type transfer struct {
	plan policy.Transfer
	// source starts as plan.Source, and is replaced if that departs.
	source policy.PeerIndex
	// extras are those of plan.ExtraDestinations that have accepted the transfer, and have been online since.
	extras         []policy.PeerIndex
	remainingBytes float64
	startTime      time.Duration
	// cause is the total that receives the bytes if the transfer completes.
	cause *float64
}

// planRepairs presents the queued volumes to the policy, and sets plans.
func (h *shard) planRepairs() {
	s := h.simulation
	step := int32(s.now / s.options.Step)
	for _, id := range h.waitingByStep[step] {
		if h.counters[id].dueStep == step {
			h.queueVolume(id)
		}
	}
	delete(h.waitingByStep, step)
	h.updateUrgencies()
	h.candidates = h.candidates[:0]
	for _, id := range h.repairQueue {
		counters := &h.counters[id]
		if counters.reachableCount >= h.stopAt {
			counters.needsRepair, counters.isQueued = false, false
			continue
		}
		if v := &h.volumes[id]; !v.isTransferring && counters.reachableCount > 0 && s.now-v.belowFloorSince >= s.options.RepairDelay && !h.isInBackoff(id) {
			h.candidates = append(h.candidates, policy.Volume{
				ID: uint64(id), Bytes: s.options.VolumeBytes, Holders: v.holders,
				MaxExtraDestinations: s.options.MaxExtraDestinations,
			})
		}
	}
	planRepairs := h.planner.PlanRepairs
	if h.settings.Name == NameOracle {
		planRepairs = h.planOracleRepairs
	}
	h.plans = planRepairs(h.candidates)
	for _, candidate := range h.candidates {
		if counters := &h.counters[candidate.ID]; candidate.WaitUntil > s.now {
			counters.isQueued, counters.dueStep = false, int32((candidate.WaitUntil-1)/s.options.Step)+1
			h.waitingByStep[counters.dueStep] = append(h.waitingByStep[counters.dueStep], int32(candidate.ID))
		}
	}
	h.repairQueue = slices.DeleteFunc(h.repairQueue, func(id int32) bool { return !h.counters[id].isQueued })
}

// startRepairs starts the planned transfers that their destinations accept.
func (h *shard) startRepairs() {
	s := h.simulation
	for _, plan := range h.plans {
		id := int32(plan.VolumeID)
		if !h.stageCopy(plan.Destination, plan.Urgency.GetKeptFreeShare(plan.IsReserveExpired)) {
			h.finishTransfer(transfer{plan: plan})
			continue
		}
		extras := slices.DeleteFunc(slices.Clone(plan.ExtraDestinations), func(index policy.PeerIndex) bool {
			return !h.stageCopy(index, policy.UrgencyRoutine.GetKeptFreeShare(false))
		})
		h.volumes[id].isTransferring = true
		h.transfers = append(h.transfers, transfer{
			plan: plan, source: plan.Source, extras: extras, remainingBytes: float64(plan.Bytes), startTime: s.now, cause: h.findCause(id),
		})
		h.dropExtras(&h.transfers[len(h.transfers)-1], false)
		h.totals.startedRepairs++
		if h.settings.Name == policy.NameTotalRecall {
			h.forgetOfflineHolders(id)
		}
	}
	h.mergeLoads()
}

// updateUrgencies moves each running transfer to the budgets of its volume's present urgency.
func (h *shard) updateUrgencies() {
	if h.settings.Name != policy.NameHoldfast {
		return
	}
	for index := range h.transfers {
		plan := &h.transfers[index].plan
		if urgency := h.planner.GetUrgency(&policy.Volume{Holders: h.volumes[plan.VolumeID].holders}); urgency != plan.Urgency {
			h.planner.SetUrgency(plan, urgency)
		}
	}
}

// isInBackoff reports whether a cancelled repair delays the volume's next one.
func (h *shard) isInBackoff(id int32) bool {
	return h.simulation.now < h.volumes[id].backoff.Until && int(h.counters[id].reachableCount) >= h.settings.GetUrgentFloor() &&
		h.simulation.countComputers(h.volumes[id].holders, h.simulation.isCounted) >= h.settings.Floor
}

func (h *shard) forgetOfflineHolders(id int32) {
	for _, index := range slices.Clone(h.volumes[id].holders) {
		if !h.simulation.peers[index].isSeenOnline {
			h.removeHolder(id, index)
		}
	}
}

// completeTransfers adds the copies that the last step finished. It runs before that step's changes are applied,
// when each of their destinations was online.
func (h *shard) completeTransfers() {
	h.transfers = slices.DeleteFunc(h.transfers, func(t transfer) bool {
		if t.remainingBytes > 0 {
			return false
		}
		h.activateCopy(t)
		return true
	})
}

// activateCopy ends a transfer, and makes its online destination a holder. Its extra destinations follow while the volume is below floor.
func (h *shard) activateCopy(t transfer) {
	id := int32(t.plan.VolumeID)
	h.finishTransfer(t)
	h.addCopy(id, t.plan.Destination)
	for _, index := range t.extras {
		if int(h.counters[id].reachableCount) < h.getExtraLimit() {
			h.addCopy(id, index)
		} else {
			h.addLoad(index, -1)
		}
	}
	*t.cause += float64(t.plan.Bytes) - t.remainingBytes
	h.totals.completedRepairs++
}

// getExtraLimit returns the number of reachable copies up to which extra destinations are activated. A baseline has no limit.
func (h *shard) getExtraLimit() int {
	if h.settings.Name == policy.NameHoldfast {
		return h.settings.Floor
	}
	return math.MaxInt
}

func (h *shard) addCopy(id int32, index policy.PeerIndex) {
	h.linkHolder(id, index)
	h.recordCopyCount(id)
	h.adjustOnlineCounts(index, 1, id)
	h.adjustReachableCount(id, 1)
}

// dropExtras removes the extra destinations that do not stay online through the next step, or all of them.
func (h *shard) dropExtras(t *transfer, dropsAll bool) {
	s := h.simulation
	t.extras = slices.DeleteFunc(t.extras, func(index policy.PeerIndex) bool {
		if p := &s.peers[index]; !dropsAll && p.isOnline && p.isSeenOnline && p.onlineUntil > s.now+s.options.Step {
			return false
		}
		h.addLoad(index, -1)
		return true
	})
}

func (h *shard) finishTransfer(t transfer) {
	h.volumes[t.plan.VolumeID].isTransferring = false
	if h.settings.Name != NameOracle {
		h.planner.FinishTransfer(t.plan)
	}
}

// cancelTransfers ends the transfers whose volume needs no repair any more, whose destination has departed, or for
// which no source is left. Their bytes remain counted.
func (h *shard) cancelTransfers() {
	peers := h.simulation.peers
	for index := range h.transfers {
		h.dropExtras(&h.transfers[index], false)
		if t := &h.transfers[index]; !peers[t.source].isSeenOnline {
			for _, holder := range h.volumes[t.plan.VolumeID].holders {
				if peers[holder].isSeenOnline {
					t.source = holder
				}
			}
			if h.settings.Name != NameOracle {
				h.planner.SetSource(&t.plan, t.source)
			}
		}
	}
	h.transfers = slices.DeleteFunc(h.transfers, func(t transfer) bool {
		destination := &peers[t.plan.Destination]
		isUseful := h.counters[t.plan.VolumeID].reachableCount < h.stopAt && destination.isSeenOnline
		if isUseful && peers[t.source].isSeenOnline {
			return false
		}
		// A shard leader activates the files that were copied before the last source left. A simulated volume stands
		// for a random one of its files.
		if isUseful && destination.isOnline && h.random.Float64()*float64(t.plan.Bytes) > t.remainingBytes {
			h.activateCopy(t)
			return true
		}
		if h.counters[t.plan.VolumeID].reachableCount >= h.stopAt && h.settings.Name == policy.NameHoldfast {
			h.simulation.population.ExtendBackoff(&h.volumes[t.plan.VolumeID].backoff)
		}
		h.finishTransfer(t)
		h.dropExtras(&t, true)
		h.addLoad(t.plan.Destination, -1)
		h.totals.breakdown.Incomplete += float64(t.plan.Bytes) - t.remainingBytes
		return true
	})
}

type rejoiningHolder struct {
	volumeID int32
	peer     policy.PeerIndex
}

// reconcileHolder handles the copies of a peer that has returned. The eager baseline discards those that it has replaced.
func (h *shard) reconcileHolder(index policy.PeerIndex) {
	for _, id := range slices.Clone(h.volumesByPeer[index]) {
		if h.settings.Name == policy.NameEager && int(h.counters[id].reachableCount) > h.settings.Target {
			h.removeHolder(id, index)
		} else if h.settings.Spare != UnlimitedSpare {
			h.rejoining = append(h.rejoining, rejoiningHolder{id, index})
		}
	}
}

// rejoinHolders drops reachable copies while a returning holder keeps its volume over the limit. The volume is first read
// back from a remaining holder, which counts as repair. The only reachable copy stays.
func (h *shard) rejoinHolders() {
	s := h.simulation
	h.rejoining = slices.DeleteFunc(h.rejoining, func(holder rejoiningHolder) bool {
		id := holder.volumeID
		if h.volumes[id].isTransferring {
			return false
		}
		for isVerified := false; h.countCopies(id)-h.settings.Target > h.settings.Spare; isVerified = true {
			counted := slices.DeleteFunc(slices.Clone(h.volumes[id].holders), func(index policy.PeerIndex) bool {
				return s.population.Classify(index) == policy.StateExpired
			})
			reachable := slices.DeleteFunc(slices.Clone(counted), func(index policy.PeerIndex) bool { return !s.peers[index].isSeenOnline })
			if len(reachable) < 2 {
				h.overLimitVolumes[id], h.maxCountedCopies = true, max(h.maxCountedCopies, len(counted))
				return false
			}
			if !isVerified {
				h.totals.repairBytes += float64(s.options.VolumeBytes)
				h.totals.breakdown.Verification += float64(s.options.VolumeBytes)
			}
			h.removeHolder(id, s.population.SelectSurplusHolder(counted, reachable, holder.peer))
		}
		return true
	})
}
