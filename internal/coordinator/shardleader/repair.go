package shardleader

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// maxRepairClasses bounds the sets of files with equal holders that one volume presents to the policy at a time.
const maxRepairClasses = 8

// repairScheduler starts repairs, reconstructions and the delivery of undelivered copies. Only the maintenance goroutine may use it.
type repairScheduler struct {
	*shardAccess
	placer    *placer
	copier    *copier
	writer    *copyWriter
	runner    *taskRunner
	index     *stateIndex
	transfers *transferScheduler

	// candidates has the volumes that were below floor, and not waiting, at their last visit.
	candidates map[*volumeState]struct{}
	// nextPlanTimes has, by urgency, the time before which no volume is planned.
	nextPlanTimes [policy.UrgencyLastCopy + 1]time.Time
}

// listRepairableFiles returns the files below floor that a new holder or an existing one could take.
func (r *repairScheduler) listRepairableFiles(state *volumeState) seqset.Set {
	files := r.index.listFilesWithFreeSlot(state.volume).Union(r.index.listResumableFiles(state))
	for index := 0; index < len(state.volume.Holders) && files != state.volume.Live; index++ {
		holder := &state.volume.Holders[index]
		if r.index.getAssessedClass(holder).includes(classReachable) && r.index.peers[holder.PeerID].Accepting && !state.isFailedDestination(holder.PeerID) {
			files = files.Union(r.index.listReceivableFiles(state.volume, holder))
		}
	}
	return files.Intersect(state.work.belowFloor)
}

// listRepairedFiles returns the files that a repair of some generations copies: those at risk, and those below floor that
// have no holder beyond one generation's. Other files are below floor only because their holders are absent.
func (s *volumeState) listRepairedFiles(generations ...uint64) seqset.Set {
	files := s.work.atRisk
	for _, generation := range generations {
		dominated := s.work.belowFloor
		for index := range s.volume.Holders {
			if holder := &s.volume.Holders[index]; !holder.HasFile(generation) {
				dominated = dominated.Subtract(s.volume.ListCopies(holder))
			}
		}
		files = files.Union(dominated)
	}
	return files
}

// listRepresentativeFiles returns one generation for each set of files that have the same holders, so that one which has
// to wait does not keep the others from being repaired. Of the files that have a destination, the first has the fewest
// reachable copies. The others are random files at risk, and then those with the fewest counted copies.
func (r *repairScheduler) listRepresentativeFiles(state *volumeState) (generations []uint64) {
	volume, files := state.volume, cmp.Or(r.listRepairableFiles(state), state.work.belowFloor)
	for generation := state.reachable.selectFewest(files).GetMinimum(); ; {
		generations = append(generations, generation)
		equal := files
		for index := range volume.Holders {
			holder := &volume.Holders[index]
			for _, set := range [...]seqset.Set{holder.Missing, holder.Unreserved, holder.Unremoved} {
				equal, _ = selectEqualMembership(equal, set, generation)
			}
		}
		if files = files.Subtract(equal); files.IsEmpty() || len(generations) == maxRepairClasses {
			return generations
		}
		generation = r.sampleFiles(cmp.Or(files.Intersect(state.work.atRisk), state.counted.selectFewest(files)), 1).GetMinimum()
	}
}

// selectEqualMembership returns those of files that are members of set if generation is one, and otherwise the others.
func selectEqualMembership(files, set seqset.Set, generation uint64) (equal seqset.Set, isMember bool) {
	if set.Contains(generation) {
		return files.Intersect(set), true
	}
	return files.Subtract(set), false
}

// describeFile presents a volume to the policy as one of its files.
func (r *repairScheduler) describeFile(state *volumeState, generation uint64) policy.Volume {
	volume := state.volume
	result := policy.Volume{ID: volume.ID, Target: r.getMaintainedCopyCount(volume.ID), Bytes: estimateBytes(volume, state.listRepairedFiles(generation))}
	retained := r.index.findRetainedHolder(state)
	// A further destination would lack what an earlier repair has left at the first.
	if retained == nil && state.getResumingPeer() == 0 {
		result.MaxExtraDestinations = policy.MaxExtraDestinations
	}
	// The policy counts every holder that it is given. Without a copy that counts toward floor, it gets one that does not, as the source.
	var sourceID uint64
	if !state.reachable.listAtLeast(1).Contains(generation) {
		sourceID = r.index.listSources(volume, seqset.Of(generation), 0)[0]
	}
	for _, holder := range volume.Holders {
		peer, class := r.index.peers[holder.PeerID], r.index.getAssessedClass(&holder)
		// After an accepted loss, a holder can expire while its peer is only departed.
		isExpiredEarly := holder.State == catalog.HolderExpired && peer.State == policy.StateDeparted
		if holder.HasFile(generation) && (class.includes(classTrusted|classTimely) && !isExpiredEarly || holder.PeerID == sourceID) {
			result.Holders = append(result.Holders, peer.Index)
			continue
		}
		if volume.ListSlots(&holder).Contains(generation) {
			result.PartialHolders = append(result.PartialHolders, peer.Index)
		} else {
			result.OtherHolders = append(result.OtherHolders, peer.Index)
		}
		// A file is at risk only if the online holders' undelivered copies do not suffice.
		if holder.Undelivered.Contains(generation) && (!class.includes(classPresumed) || !state.work.atRisk.Contains(generation) && state.canDeliver(&holder, generation)) {
			result.UndeliveredHolders = append(result.UndeliveredHolders, peer.Index)
		}
		// The holders of overdue undelivered copies may all be on slow links, so they are the last choice.
		isOverdue := state.getOverdueDestination() == holder.PeerID ||
			state.areUndeliveredCopiesOverdue() && holder.Undelivered.Contains(generation) && r.transfers.hasOutsideDestination(state, generation, 0)
		receivable := r.index.listReceivableFiles(volume, &holder)
		if retained != nil && retained.PeerID == holder.PeerID {
			receivable = r.index.listResumableFiles(state)
		}
		if isOverdue || state.isFailedDestination(holder.PeerID) || !receivable.Contains(generation) {
			result.UnwritableHolders = append(result.UnwritableHolders, peer.Index)
		}
	}
	for peerID := range state.failedDestinations {
		if peer := r.index.peers[peerID]; peer != nil && volume.FindPeer(peerID) == nil && state.isFailedDestination(peerID) {
			result.OtherHolders, result.UnwritableHolders = append(result.OtherHolders, peer.Index), append(result.UnwritableHolders, peer.Index)
		}
	}
	// The policy prefers OtherHolders to new ones.
	if peer := r.index.peers[state.getResumingPeer()]; peer != nil && volume.FindPeer(peer.ID) == nil && !state.isFailedDestination(peer.ID) {
		result.OtherHolders = append(result.OtherHolders, peer.Index)
	}
	return result
}

// startRepair copies files, which are below floor, to the destinations of transfer. The planner must be locked.
func (r *repairScheduler) startRepair(ctx context.Context, transfer policy.Transfer, files seqset.Set, table *peertable.Table) bool {
	state, sourceID, destinationID := r.index.volumes[transfer.VolumeID], table.Peers[transfer.Source].ID, table.Peers[transfer.Destination].ID
	volume, work := state.volume, state.work
	job := &copyJob{volumeID: volume.ID, files: files, destination: catalog.Holder{PeerID: destinationID, State: catalog.HolderStaged}}
	if holder := volume.FindPeer(destinationID); holder != nil && holder == r.index.findRetainedHolder(state) {
		job.resumeStage(state.retainedStage, holder)
	} else if holder != nil {
		job.files, job.destination = job.files.Intersect(r.index.listReceivableFiles(volume, holder)), *holder
	}
	if job.files.IsEmpty() {
		return false
	}
	others := slices.DeleteFunc(r.index.listSources(volume, job.files, destinationID), func(peerID uint64) bool { return peerID == sourceID })
	job.sourcePeerIDs = append([]uint64{sourceID}, others...)
	job.abandonsSlowDestination, job.isPlannedRepair = r.transfers.canAbandonDestination(state, job), true
	job.isReserveExpired, job.destinationBootID = transfer.IsReserveExpired, table.Peers[transfer.Destination].BootID
	expected := r.index.countExpectedCopies(state)
	r.addExtraJobs(job, volume, expected, transfer.ExtraDestinations, table)
	r.index.setLackingFiles(state, job, expected.listBelow(int(r.Settings.Floor)))
	task := func(ctx context.Context) error { return r.writer.repairAll(ctx, job.listJobs()) }
	isStarted := r.transfers.startTransfer(ctx, taskRepair, state, &work.transfer, job, task, func(error) {
		work.repair = nil
		work.stopLingering()
		r.transfers.retainStage(state, job.listJobs())
		r.placer.plan(func(*peertable.Table) { r.placer.planner.FinishTransfer(work.repairPlan) })
	})
	if isStarted {
		work.repair, work.repairPlan, work.repairSourceID, state.retainedStage = job, transfer, sourceID, nil
	}
	return isStarted
}

// addExtraJobs makes first share its reads with as many of destinations as each of its files has room for, below floor and
// before its last slot. The policy has seen only one of those files.
func (r *repairScheduler) addExtraJobs(first *copyJob, volume *catalog.Volume, expected coverage, destinations []policy.PeerIndex, table *peertable.Table) {
	jobs, floor := []*copyJob{first}, int(r.Settings.Floor)
	for _, index := range destinations {
		if !first.files.Intersect(expected.listAtLeast(floor-len(jobs))).IsEmpty() ||
			!first.files.Intersect(r.index.listUnexpirableExcess(volume, r.Settings.GetCopyLimit()-2-len(jobs))).IsEmpty() {
			break
		}
		peer := table.Peers[index]
		jobs = append(jobs, &copyJob{
			volumeID: first.volumeID, files: first.files, sourcePeerIDs: first.sourcePeerIDs, isPlannedRepair: true,
			destination: catalog.Holder{PeerID: peer.ID, State: catalog.HolderStaged}, destinationBootID: peer.BootID,
			abandonsSlowDestination: first.abandonsSlowDestination,
		})
	}
	if len(jobs) == 1 {
		return
	}
	shared := &sharedTransfer{jobs: jobs, floor: floor, copyingCount: len(jobs)}
	for _, job := range jobs {
		job.shared = shared
	}
	// An active holder's files are copies as soon as they arrive.
	if first.destination.State != catalog.HolderStaged {
		shared.claimCopies(first, first.files)
	}
}
