package shardleader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// The gateway delivers initial copies from the upload's body. The leader leaves it completionDelay, plus the time
	// for the volume's bytes at gatewayWriteRate bytes per second, before it uses peers' uplinks for them.
	completionDelay  = 2 * time.Second
	gatewayWriteRate = 2 << 20
	// maxCompletionFailures is the number of failed attempts after which initial copies are given up, so that
	// repair stops counting on them.
	maxCompletionFailures = 3
	// A holder to which a repair failed twice in a row is not a destination for destinationRetryDelay.
	destinationRetryDelay = 30 * time.Second
	// repairPlanningShare bounds the planner's share of real time to one in this many parts.
	repairPlanningShare = 10
)

// listOwed returns the initial copies that online holders still wait for.
func (m *maintenance) listOwed(volume *catalog.Volume) (owed seqset.Set) {
	for index := range volume.Holders {
		if holder := &volume.Holders[index]; !holder.Owed.IsEmpty() && m.peers[holder.PeerID].IsOnline() {
			owed = owed.Union(holder.Owed)
		}
	}
	return owed
}

// listSources returns the online holders that have some of the files, in random order. Distrusted ones come last,
// because a source that never answers blocks the sources after it.
func (m *maintenance) listSources(volume *catalog.Volume, files seqset.Set, destinationID uint64) (peerIDs []uint64) {
	var distrustedIDs []uint64
	for _, index := range m.random.Perm(len(volume.Holders)) {
		holder := &volume.Holders[index]
		switch class := m.getAssessedClass(holder); {
		case holder.PeerID == destinationID || !class.includes(classOnline) || volume.ListCopies(holder).Intersect(files).IsEmpty():
		case !class.includes(classTrusted):
			distrustedIDs = append(distrustedIDs, holder.PeerID)
		default:
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	return append(peerIDs, distrustedIDs...)
}

// startCompletion delivers the initial copies that have been owed for longer than a gateway needs.
func (m *maintenance) startCompletion(ctx context.Context, state *volumeState, owed seqset.Set) {
	volume, work := state.volume, state.work
	// A file without a source must not keep later files waiting.
	if owed = owed.Intersect(state.reachable.listAtLeast(1)); work.owed.Intersect(owed).IsEmpty() {
		work.owed, work.owedTime = owed, time.Now()
	}
	delay := completionDelay + time.Duration(volume.LiveBytes/gatewayWriteRate)*time.Second
	if !work.transfer.isReady() || time.Since(work.owedTime) < delay || m.isAtTaskLimit(taskCompletion) {
		return
	}
	for _, index := range m.random.Perm(len(volume.Holders)) {
		holder := volume.Holders[index]
		files := holder.Owed.Intersect(work.owed).Intersect(owed)
		if files.IsEmpty() || !m.peers[holder.PeerID].IsOnline() {
			continue
		}
		job := &copyJob{volumeID: volume.ID, files: files, sourcePeerIDs: m.listSources(volume, files, holder.PeerID), destination: holder}
		isLastAttempt := work.transfer.failureCount+1 >= maxCompletionFailures
		m.startTask(ctx, taskCompletion, &work.transfer, func(ctx context.Context) error {
			err := m.runCopyJob(ctx, job)
			update := job.describeProgress()
			if err != nil && isLastAttempt {
				update.Cancelled = []byte(files)
			}
			m.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}, CompletionBytes: job.transferredBytes})
			return err
		}, func(err error) { m.inventoryAfterFailure(job, err) })
		return
	}
}

// inventoryAfterFailure finds the copies that a job wrote although their confirmation was lost.
func (m *maintenance) inventoryAfterFailure(job *copyJob, err error) {
	if err != nil && job.transferredBytes > 0 {
		m.queueInventory(m.getPeer(job.destination.PeerID))
	}
}

// startRepairs asks the policy which of the volumes below floor to copy now.
func (m *maintenance) startRepairs(ctx context.Context, candidates []*volumeState) {
	start := time.Now()
	if len(candidates) == 0 || start.Before(m.nextRepairRun) {
		return
	}
	volumes := make([]policy.Volume, 0, len(candidates))
	m.plan(func(table *roster.Table) {
		for _, state := range candidates {
			if state.work.belowFloorSince < 0 {
				state.work.belowFloorSince = table.Now
			}
			if table.Now >= state.work.waitUntil && m.growingVolumes[state.volume.ID] == 0 {
				volumes = append(volumes, m.describeVolume(state))
			}
		}
		for _, transfer := range m.planner.PlanRepairs(volumes) {
			if !m.startRepair(ctx, transfer, table.Peers[transfer.Source].ID, table.Peers[transfer.Destination].ID) {
				m.planner.FinishTransfer(transfer)
			}
		}
		for _, volume := range volumes {
			m.volumes[volume.ID].work.waitUntil = volume.WaitUntil
		}
	})
	m.nextRepairRun = start.Add(repairPlanningShare * time.Since(start))
}

// listFilesWithFreeSlot returns the live files that have a free slot, or one that expireHolders would free.
func (m *maintenance) listFilesWithFreeSlot(volume *catalog.Volume) seqset.Set {
	return volume.Live.Subtract(volume.ListExcess(m.Settings.GetCopyLimit()-1, func(holder *catalog.Holder) seqset.Set {
		if m.getAssessedClass(holder).includes(classExpirable) {
			return ""
		}
		return volume.ListSlots(holder)
	}))
}

// listReceivableFiles returns the files that a holder lacks, and of which it has or can get a slot for a write.
func (m *maintenance) listReceivableFiles(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	if !holder.IsWritable() {
		return ""
	}
	files := holder.SelectReserved(holder.Missing).Subtract(m.listExcess(volume))
	if !holder.Unreserved.IsEmpty() {
		files = files.Union(holder.Unreserved.Intersect(m.listFilesWithFreeSlot(volume)))
	}
	return files
}

func (w *volumeWork) isFailedDestination(peerID uint64) bool {
	return time.Now().Before(w.failedDestinations[peerID])
}

// listRepairableFiles returns the files below floor that a new holder or an existing one could take.
func (m *maintenance) listRepairableFiles(state *volumeState) seqset.Set {
	files := m.listFilesWithFreeSlot(state.volume)
	for index := 0; index < len(state.volume.Holders) && files != state.volume.Live; index++ {
		holder := &state.volume.Holders[index]
		if m.getAssessedClass(holder).includes(classReachable) && m.peers[holder.PeerID].Accepting && !state.work.isFailedDestination(holder.PeerID) {
			files = files.Union(m.listReceivableFiles(state.volume, holder))
		}
	}
	return files.Intersect(state.work.belowFloor)
}

// describeVolume presents a volume to the policy as its least-replicated file. Files without a destination come last,
// so that they do not keep the others from being repaired.
func (m *maintenance) describeVolume(state *volumeState) policy.Volume {
	volume, files := state.volume, cmp.Or(m.listRepairableFiles(state), state.work.belowFloor)
	result := policy.Volume{
		ID: volume.ID, BelowFloorSince: state.work.belowFloorSince,
		Bytes: estimateBytes(volume, state.work.belowFloor),
	}
	var weakest uint64
	for count := 1; weakest == 0; count++ {
		weakest = state.reachable.listBelow(count).Intersect(files).GetMinimum()
	}
	hasDependableCopy := state.reachable.listAtLeast(1).Contains(weakest)
	for _, holder := range volume.Holders {
		peer := m.peers[holder.PeerID]
		if holder.HasFile(weakest) && (m.getAssessedClass(&holder).includes(classTrusted) || !hasDependableCopy) {
			result.Holders = append(result.Holders, peer.Index)
			continue
		}
		if volume.ListSlots(&holder).Contains(weakest) {
			result.PartialHolders = append(result.PartialHolders, peer.Index)
		} else {
			result.OtherHolders = append(result.OtherHolders, peer.Index)
		}
		if state.work.isFailedDestination(holder.PeerID) || !m.listReceivableFiles(volume, &holder).Contains(weakest) {
			result.UnwritableHolders = append(result.UnwritableHolders, peer.Index)
		}
	}
	return result
}

// startRepair copies the files that are below floor, and no others, to a destination.
func (m *maintenance) startRepair(ctx context.Context, transfer policy.Transfer, sourceID, destinationID uint64) bool {
	state := m.volumes[transfer.VolumeID]
	volume, work := state.volume, state.work
	job := &copyJob{volumeID: volume.ID, files: work.belowFloor, destination: catalog.Holder{PeerID: destinationID, State: catalog.HolderStaged}}
	if holder := volume.FindPeer(destinationID); holder != nil {
		// The running cleanup may be dropping a holder that has no copies on record.
		if !holder.IsWritable() || work.cleanup.isRunning() && holder.Missing == volume.Live {
			return false
		}
		job.files, job.destination = job.files.Intersect(m.listReceivableFiles(volume, holder)), *holder
	}
	others := slices.DeleteFunc(m.listSources(volume, job.files, destinationID), func(peerID uint64) bool { return peerID == sourceID })
	job.sourcePeerIDs = append([]uint64{sourceID}, others...)
	isStarted := m.startTask(ctx, taskRepair, &work.transfer, func(ctx context.Context) error { return m.repair(ctx, job) }, func(err error) {
		m.inventoryAfterFailure(job, err)
		work.repair = nil
		if work.transfer.failureCount >= 2 && job.destination.State != catalog.HolderStaged {
			if work.failedDestinations == nil {
				work.failedDestinations = map[uint64]time.Time{}
			}
			work.failedDestinations[destinationID] = work.transfer.retryTime.Add(destinationRetryDelay)
		}
		m.plan(func(*roster.Table) { m.planner.FinishTransfer(transfer) })
	})
	if isStarted {
		work.repair = job
	}
	return isStarted
}

// repair runs a job. For a new holder the order is: reserve the slot, stage the files, commit the activation, activate
// them on the peer, record them. A crash before the activation is committed leaves a staged holder, which is fenced.
// A crash after it leaves an active holder without files on record, which its inventory completes or which is dropped.
func (l *Leader) repair(ctx context.Context, job *copyJob) (err error) {
	isStaged := job.destination.State == catalog.HolderStaged
	if isStaged || !job.destination.Unreserved.Intersect(job.files).IsEmpty() {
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
	l.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{job.describeProgress()}, RepairBytes: job.transferredBytes})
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
	if !unneeded.IsEmpty() && l.HasCatalogVersion(wire.CatalogVersion2) {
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
