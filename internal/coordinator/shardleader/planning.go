package shardleader

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	// repairPlanningShare bounds the share of real time for the plans of each urgency to one in this many parts.
	repairPlanningShare = 10
	// All shards' planners together take one part in totalPlanningShare of a core, as far as that delays none by over maxPlanningDelay.
	totalPlanningShare = 4
	maxPlanningDelay   = time.Second
	// maxPlanVolumes bounds the volumes of one plan, and so the time for which uploads wait for the planner.
	maxPlanVolumes = 4096
	// minTransferLimit lets a shard go on beside one slow transfer.
	minTransferLimit = 2
)

// startRepairs asks the policy which of the volumes below floor to copy now. The planner's time goes by urgency: a plan delays
// only the next one of its own most urgent volumes and of less urgent ones.
func (r *repairScheduler) startRepairs(ctx context.Context) {
	start := time.Now()
	if len(r.candidates) == 0 || start.Before(r.nextPlanTimes[policy.UrgencyLastCopy]) {
		return
	}
	var states []*volumeState
	transferLimit := r.computeTransferLimit()
	r.placer.plan(func(table *peertable.Table) {
		r.placer.planner.SetTransferLimit(transferLimit)
		states = r.selectPlannedVolumes(table, start)
		r.nextPlanTimes[policy.UrgencyLastCopy] = r.computeNextPlanTime(start)
		r.planRepairs(ctx, table, states)
	})
	if len(states) == 0 {
		return
	}
	next := r.computeNextPlanTime(start)
	for urgency := range states[0].work.urgency + 1 {
		// Volumes that this plan left out are not postponed again.
		if urgency == policy.UrgencyLastCopy || !start.Before(r.nextPlanTimes[urgency]) {
			r.nextPlanTimes[urgency] = next
		}
	}
}

// computeTransferLimit returns the shard's share of the transfers that the gateways can carry, or 0 for no limit.
func (r *repairScheduler) computeTransferLimit() int {
	if r.GetTransferCapacity == nil {
		return 0
	}
	shardCount := int(r.Settings.ShardCount)
	return max((r.GetTransferCapacity()+shardCount-1)/shardCount, minTransferLimit)
}

// computeNextPlanTime returns when planning may continue after the work since start.
func (r *repairScheduler) computeNextPlanTime(start time.Time) time.Time {
	duration := time.Since(start)
	sharedDelay := min(totalPlanningShare*time.Duration(r.Settings.ShardCount)*duration, maxPlanningDelay)
	return start.Add(max(repairPlanningShare*duration, sharedDelay))
}

// selectPlannedVolumes returns up to maxPlanVolumes candidates that a repair could start for, most urgent first. The map's order
// makes the choice among equally urgent ones random. The planner must be locked.
func (r *repairScheduler) selectPlannedVolumes(table *peertable.Table, now time.Time) (states []*volumeState) {
	var byUrgency [policy.UrgencyLastCopy + 1][]*volumeState
	var isOpen [len(byUrgency)]bool
	for urgency := range isOpen {
		isOpen[urgency] = !now.Before(r.nextPlanTimes[urgency]) && !r.placer.planner.IsAtTransferLimit(policy.Urgency(urgency))
	}
	for state := range r.candidates {
		if work := state.work; isOpen[work.urgency] && len(byUrgency[work.urgency]) < maxPlanVolumes && table.Now >= work.waitUntil &&
			!work.belowFloor.IsEmpty() && work.transfer.isReady() && !r.index.isWaitingForDestination(state) &&
			r.placer.growingVolumes[state.volume.ID] == 0 {
			byUrgency[work.urgency] = append(byUrgency[work.urgency], state)
		}
	}
	for urgency := len(byUrgency) - 1; urgency >= 0; urgency-- {
		// A less urgent volume keeps a small part of the plan, because the others may all be blocked.
		count := max(maxPlanVolumes-len(states), maxPlanVolumes/16)
		states = append(states, byUrgency[urgency][:min(count, len(byUrgency[urgency]))]...)
	}
	return states
}

// planRepairs starts the transfers of one plan. The planner must be locked.
func (r *repairScheduler) planRepairs(ctx context.Context, table *peertable.Table, states []*volumeState) {
	var volumes []policy.Volume
	// generations holds the file that each of volumes describes.
	var generations []uint64
	r.placer.planner.ForgetRoom()
	for _, state := range states {
		for _, generation := range r.listRepresentativeFiles(state) {
			volumes, generations = append(volumes, r.describeFile(state, generation)), append(generations, generation)
		}
	}
	transfers, dueGenerations := r.placer.planner.PlanRepairs(volumes), map[uint64][]uint64{}
	for index, volume := range volumes {
		if volume.IsDue {
			dueGenerations[volume.ID] = append(dueGenerations[volume.ID], generations[index])
		}
	}
	for _, transfer := range transfers {
		files := r.index.volumes[transfer.VolumeID].listRepairedFiles(dueGenerations[transfer.VolumeID]...)
		if !r.startRepair(ctx, transfer, files, table) {
			r.placer.planner.FinishTransfer(transfer)
		}
	}
	var blocked []*volumeState
	for index, volume := range volumes {
		if state := r.index.volumes[volume.ID]; volume.IsDue && state.work.transfer.isReady() {
			if blocked = append(blocked, state); state.retainedStage != nil && r.index.isShortOfSlots(state.volume) {
				state.retainedStage = nil // The repair may be waiting for its slot.
			}
		}
		if work := r.index.volumes[volume.ID].work; index == 0 || volumes[index-1].ID != volume.ID || volume.WaitUntil < work.waitUntil {
			work.waitUntil = volume.WaitUntil
		}
	}
	r.startTrustProbes(ctx, blocked)
}
