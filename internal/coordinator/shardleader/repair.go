package shardleader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// repairPlanningShare bounds the planner's share of real time to one in this many parts.
	repairPlanningShare = 10
	// maxRepairClasses bounds the sets of files with equal holders that one volume presents to the policy at a time.
	maxRepairClasses = 8
)

// listSources returns the online holders that have some of the files.
func (m *maintenance) listSources(volume *catalog.Volume, files seqset.Set, destinationID uint64) []uint64 {
	return m.orderSources(volume, m.getAssessedClass, files, destinationID)
}

// orderSources returns the online holders other than excludedID that have some of the files, in random order. Distrusted
// and slow ones come last, because a source that never answers blocks the sources after it.
func (l *Leader) orderSources(volume *catalog.Volume, getClass classifier, files seqset.Set, excludedID uint64) (peerIDs []uint64) {
	var lastIDs []uint64
	for _, index := range l.random.Perm(len(volume.Holders)) {
		holder := &volume.Holders[index]
		switch class := getClass(holder); {
		case holder.PeerID == excludedID || !class.includes(classOnline) || volume.ListCopies(holder).Intersect(files).IsEmpty():
		case !class.includes(classServing):
			lastIDs = append(lastIDs, holder.PeerID)
		default:
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	return append(peerIDs, lastIDs...)
}

// startRepairs asks the policy which of the volumes below floor to copy now.
func (m *maintenance) startRepairs(ctx context.Context, candidates []*volumeState) {
	start := time.Now()
	if len(candidates) == 0 || start.Before(m.nextRepairRun) {
		return
	}
	volumes := make([]policy.Volume, 0, len(candidates))
	// generations holds the file that each of volumes describes.
	var generations []uint64
	m.plan(func(table *roster.Table) {
		for _, state := range candidates {
			if table.Now >= state.work.waitUntil && m.growingVolumes[state.volume.ID] == 0 {
				for _, generation := range m.listRepresentativeFiles(state) {
					volumes, generations = append(volumes, m.describeFile(state, generation)), append(generations, generation)
				}
			}
		}
		transfers, dueGenerations := m.planner.PlanRepairs(volumes), map[uint64][]uint64{}
		for index, volume := range volumes {
			if volume.IsDue {
				dueGenerations[volume.ID] = append(dueGenerations[volume.ID], generations[index])
			}
		}
		for _, transfer := range transfers {
			files := m.volumes[transfer.VolumeID].listRepairedFiles(dueGenerations[transfer.VolumeID]...)
			if !m.startRepair(ctx, transfer, files, table.Peers[transfer.Source].ID, table.Peers[transfer.Destination].ID) {
				m.planner.FinishTransfer(transfer)
			}
		}
		for index, volume := range volumes {
			if state := m.volumes[volume.ID]; volume.IsDue && state.work.transfer.isReady() {
				m.startTrustProbe(ctx, state)
			}
			if work := m.volumes[volume.ID].work; index == 0 || volumes[index-1].ID != volume.ID || volume.WaitUntil < work.waitUntil {
				work.waitUntil = volume.WaitUntil
			}
		}
	})
	m.nextRepairRun = start.Add(repairPlanningShare * time.Since(start))
}

// listFilesWithFreeSlot returns the live files that have a free slot, or one that expireHolders would free.
func (m *maintenance) listFilesWithFreeSlot(volume *catalog.Volume) seqset.Set {
	return volume.Live.Subtract(m.listUnexpirableExcess(volume, m.Settings.GetCopyLimit()-1))
}

// listUnexpirableExcess returns the files that have more than slotCount slots, without those that expireHolders would free.
func (m *maintenance) listUnexpirableExcess(volume *catalog.Volume, slotCount int) seqset.Set {
	return volume.ListExcess(slotCount, func(holder *catalog.Holder) seqset.Set {
		if m.getAssessedClass(holder).includes(classExpirable) {
			return ""
		}
		return volume.ListSlots(holder)
	})
}

// listReceivableFiles returns the files that a holder lacks, and of which it has or can get a slot for a write.
func (m *maintenance) listReceivableFiles(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	if !m.getAssessedClass(holder).includes(classWritable) {
		return ""
	}
	files := holder.SelectReserved(holder.Missing).Subtract(m.listExcess(volume))
	if !holder.Unreserved.IsEmpty() {
		files = files.Union(holder.Unreserved.Subtract(holder.Refused).Intersect(m.listFilesWithFreeSlot(volume)))
	}
	return files
}

// listRepairableFiles returns the files below floor that a new holder or an existing one could take.
func (m *maintenance) listRepairableFiles(state *volumeState) seqset.Set {
	files := m.listFilesWithFreeSlot(state.volume)
	for index := 0; index < len(state.volume.Holders) && files != state.volume.Live; index++ {
		holder := &state.volume.Holders[index]
		if m.getAssessedClass(holder).includes(classReachable) && m.peers[holder.PeerID].Accepting && !state.isFailedDestination(holder.PeerID) {
			files = files.Union(m.listReceivableFiles(state.volume, holder))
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
func (m *maintenance) listRepresentativeFiles(state *volumeState) (generations []uint64) {
	volume, files := state.volume, cmp.Or(m.listRepairableFiles(state), state.work.belowFloor)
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
		generation = m.sampleFiles(cmp.Or(files.Intersect(state.work.atRisk), state.counted.selectFewest(files)), 1).GetMinimum()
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
func (m *maintenance) describeFile(state *volumeState, generation uint64) policy.Volume {
	volume := state.volume
	result := policy.Volume{ID: volume.ID, Bytes: estimateBytes(volume, state.listRepairedFiles(generation))}
	// The policy counts every holder that it is given. Without a copy that counts toward floor, it gets one that does not, as the source.
	var sourceID uint64
	if !state.reachable.listAtLeast(1).Contains(generation) {
		sourceID = m.listSources(volume, seqset.Of(generation), 0)[0]
	}
	for _, holder := range volume.Holders {
		peer, class := m.peers[holder.PeerID], m.getAssessedClass(&holder)
		if holder.HasFile(generation) && (class.includes(classTrusted|classTimely) || holder.PeerID == sourceID) {
			result.Holders = append(result.Holders, peer.Index)
			continue
		}
		if volume.ListSlots(&holder).Contains(generation) {
			result.PartialHolders = append(result.PartialHolders, peer.Index)
		} else {
			result.OtherHolders = append(result.OtherHolders, peer.Index)
		}
		// A file is at risk only if the copies that online holders are owed do not suffice.
		if holder.Owed.Contains(generation) && !(class.includes(classPresumed) && state.work.atRisk.Contains(generation)) {
			result.OwedHolders = append(result.OwedHolders, peer.Index)
		}
		// The holders of overdue owed copies may all be on slow links, so they are the last choice.
		isOverdue := state.getOverdueDestination() == holder.PeerID ||
			state.areOwedCopiesOverdue() && holder.Owed.Contains(generation) && m.hasOutsideDestination(state, generation, 0)
		if isOverdue || state.isFailedDestination(holder.PeerID) || !m.listReceivableFiles(volume, &holder).Contains(generation) {
			result.UnwritableHolders = append(result.UnwritableHolders, peer.Index)
		}
	}
	for peerID := range state.failedDestinations {
		if peer := m.peers[peerID]; peer != nil && volume.FindPeer(peerID) == nil && state.isFailedDestination(peerID) {
			result.OtherHolders, result.UnwritableHolders = append(result.OtherHolders, peer.Index), append(result.UnwritableHolders, peer.Index)
		}
	}
	return result
}

// startRepair copies files, which are below floor, to a destination.
func (m *maintenance) startRepair(ctx context.Context, transfer policy.Transfer, files seqset.Set, sourceID, destinationID uint64) bool {
	state := m.volumes[transfer.VolumeID]
	volume, work := state.volume, state.work
	job := &copyJob{volumeID: volume.ID, files: files, destination: catalog.Holder{PeerID: destinationID, State: catalog.HolderStaged}}
	if holder := volume.FindPeer(destinationID); holder != nil {
		job.files, job.destination = job.files.Intersect(m.listReceivableFiles(volume, holder)), *holder
	}
	if job.files.IsEmpty() {
		return false
	}
	others := slices.DeleteFunc(m.listSources(volume, job.files, destinationID), func(peerID uint64) bool { return peerID == sourceID })
	job.sourcePeerIDs = append([]uint64{sourceID}, others...)
	job.abandonsSlowDestination = m.canAbandonDestination(state, job)
	isStarted := m.startTransfer(ctx, taskRepair, state, &work.transfer, job, func(ctx context.Context) error { return m.repair(ctx, job) }, func(error) {
		work.repair = nil
		m.plan(func(*roster.Table) { m.planner.FinishTransfer(transfer) })
	})
	if isStarted {
		work.repair = job
	}
	return isStarted
}

// repair runs a job, and records its copies as a repair.
func (l *Leader) repair(ctx context.Context, job *copyJob) error {
	err := l.writeCopies(ctx, job)
	err = cmp.Or(err, l.auditNewCopies(ctx, job))
	if job.transferredBytes > 0 || !job.copied.IsEmpty() {
		l.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{job.describeProgress()}, RepairBytes: job.transferredBytes})
	}
	return err
}

// auditNewCopies reads one chunk back from a job's destination, whose word alone is no copy. After a failure the job
// has no copies, and those that the peer lists count only once they were read back.
func (l *Leader) auditNewCopies(ctx context.Context, job *copyJob) error {
	files := l.sampleFiles(job.copied.Intersect(l.getVolume(job.volumeID).Live), 1)
	if files.IsEmpty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readProbeTimeout)
	defer cancel()
	audit := &copyJob{volumeID: job.volumeID, files: files, sourcePeerIDs: []uint64{job.destination.PeerID}, samplesChunk: true}
	// A timeout or a departure says nothing about the copy.
	if err := l.runCopyJob(ctx, audit); err != nil && !audit.damaged.IsEmpty() {
		job.copied, job.hasPeerFailed = "", true
		return fmt.Errorf("peer %016x did not return a copy that it confirmed: %w", job.destination.PeerID, err)
	}
	return nil
}

// writeCopies runs a job, whose copies the caller records. For a new holder the order is: reserve the slot, stage the files,
// commit the activation, activate them on the peer. A crash before the activation is committed leaves a staged holder, which is
// fenced. A crash after it leaves an active holder without files on record, which its inventory completes or which is dropped.
func (l *Leader) writeCopies(ctx context.Context, job *copyJob) (err error) {
	isStaged := job.destination.State == catalog.HolderStaged
	if isStaged || !job.destination.Unreserved.Intersect(job.files).IsEmpty() {
		l.trackNewSlots(job)
		defer l.freeUnwrittenSlots(ctx, job)
		if job.destination.Placement, err = l.reserveSlots(ctx, job.volumeID, job.destination.PeerID, job.files, isStaged); err != nil {
			return err
		}
	}
	err = l.runCopyJob(ctx, job)
	if isStaged && !job.copied.IsEmpty() {
		if activationErr := l.activate(ctx, job); activationErr != nil {
			job.copied, err = "", activationErr
		}
	}
	return err
}

// activate turns the staged files that are still needed into copies.
func (l *Leader) activate(ctx context.Context, job *copyJob) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// A destination that left would keep its slot for the whole departure timeout without having a copy.
	if peer := l.Roster.GetPeer(job.destination.PeerID); !peer.IsOnline() {
		return fmt.Errorf("destination %016x of volume %016x went offline", peer.ID, job.volumeID)
	}
	volume, needed := l.getVolume(job.volumeID), job.listNeededFiles()
	live := job.copied.Intersect(volume.Live)
	if live.Intersect(needed).IsEmpty() {
		job.copied = ""
		return nil
	}
	// A holder may have rejoined during the transfer.
	if l.selectWritableFiles(volume, job.destination.Placement, live) != live {
		return l.newLimitError(volume.ID)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), orderTimeout)
	defer cancel()
	if err := l.changeHolder(ctx, volume, job.destination.Placement, catalogpb.ChangeHolder_CHANGE_ACTIVATE); err != nil {
		return err
	}
	if err := l.excludeStagedFiles(ctx, job, job.files.Subtract(needed)); err != nil {
		return err
	}
	inventory, err := wire.Activate.Call(ctx, l.Network.Route(job.destination.PeerID), makePlacementRequest(volume, &job.destination))
	if err != nil {
		return fmt.Errorf("activate volume %016x on peer %016x: %w", volume.ID, job.destination.PeerID, err)
	}
	// The peer may have restarted during the transfer, and lost what it had staged.
	activated, err := seqset.Parse(inventory.Generations)
	job.copied = job.copied.Intersect(activated)
	return err
}

// excludeStagedFiles has a job's destination remove the unneeded files and those that were deleted during the transfer,
// because a peer activates every staged file that has no tombstone.
func (l *Leader) excludeStagedFiles(ctx context.Context, job *copyJob, unneeded seqset.Set) error {
	if !unneeded.IsEmpty() {
		if err := l.evictEmptySlots(ctx, job.volumeID, job.destination.Placement, unneeded); ignoreConflict(err) != nil {
			return err
		}
	}
	volume := l.getVolume(job.volumeID)
	holder := volume.FindPlacement(job.destination.Placement)
	if holder == nil {
		return fmt.Errorf("placement %d of volume %016x ended during its activation", job.destination.Placement, job.volumeID)
	}
	return l.removeFiles(ctx, volume, holder)
}
