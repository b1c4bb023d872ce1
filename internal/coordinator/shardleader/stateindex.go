package shardleader

import (
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// volumeState is what maintenance knows about a volume.
type volumeState struct {
	volume *catalog.Volume
	// assessed is the version that reachable, counted and excess describe. reachable counts computers, and counted peers.
	assessed           *catalog.Volume
	reachable, counted coverage
	excess             seqset.Set
	// work is nil while the volume needs nothing, as nearly all volumes do.
	work *volumeWork
	// dueTime is that of the volume's entry in stateIndex.waiting, or 0.
	dueTime time.Duration
	// failedDestinations is keyed by peer ID, and nil for nearly all volumes.
	failedDestinations map[uint64]destinationFailure
	// interruption is nil for nearly all volumes.
	interruption *interruption
	// repairBackoff and retainedStage are nil for nearly all volumes.
	repairBackoff *policy.RepairBackoff
	retainedStage *retainedStage
	// isPurged reports that the catalog has no record of the volume. The state stays until its tasks have ended.
	isPurged bool
}

// volumeWork is the state of a volume that has, or may need, a task.
type volumeWork struct {
	cleanup, trim, purge, transfer, completion taskSlot
	reconstruction                             reconstruction
	position                                   queuePosition
	// blockedVersion is the version of the volume for which the last trim returned errNoSurplusCopy, or 0.
	blockedVersion uint64
	// excessTime is when the volume's excess was noticed, or zero without one.
	excessTime time.Time
	requests   map[requestKey]*holderRequest
	// belowFloor is the files that have fewer reachable copies than floor, and at least one.
	belowFloor seqset.Set
	// atRisk is those of them that are below the urgent floor.
	atRisk seqset.Set
	// obstructions has those of them whose repair needs a failing peer's slot.
	obstructions obstructionTable
	// waitUntil is the policy time before which the policy need not see the volume again, unless it changes.
	waitUntil time.Duration
	// urgency is the highest among belowFloor.
	urgency policy.Urgency
	// repair is the first job of the running repair, or nil. repairPlan is what it holds of the planner's budgets.
	repair         *copyJob
	repairPlan     policy.Transfer
	repairSourceID uint64
	// lingerTimer is nil unless the repair is no longer needed, and finishes its batch. It then cancels the repair.
	lingerTimer *time.Timer
	delivery    *delivery
	// undelivered is the generations that were undelivered to some holder at undeliveredTime.
	undelivered     seqset.Set
	undeliveredTime time.Time
	// urgentTime is since when files at risk have been undelivered, or zero. isUrgentOverdue is set maxDeliveryTime later.
	urgentTime      time.Time
	isUrgentOverdue bool
}

// stateIndex has maintenance's view of the volumes and peers. Only the maintenance goroutine may use it.
type stateIndex struct {
	*shardAccess
	peerIndex

	policyTime time.Duration
	volumes    map[uint64]*volumeState
	// volumeList holds the same volumes in a stable order.
	volumeList []*volumeState
	// freeStates are the elements of volumeList whose volumes were purged.
	freeStates []*volumeState
	// dirty holds the volumes to assess, and queue those whose work is not nil.
	dirty      map[*volumeState]struct{}
	queue      *workQueue
	waiting    waitingVolumes
	releases   releaseTable
	departures departureMeter
}

// isReleasing reports whether a peer asks, or may be about to ask, for the release of a volume.
func (x *stateIndex) isReleasing(peer *peerState, volumeID uint64) bool {
	release := x.releases[peer.ID]
	return peer.Releasing && (release == nil || release.volumeIDs == nil || release.allVolumes || release.volumeIDs[volumeID])
}

// listUndelivered returns the initial copies that online holders still wait for.
func (x *stateIndex) listUndelivered(volume *catalog.Volume) (undelivered seqset.Set) {
	for index := range volume.Holders {
		if holder := &volume.Holders[index]; !holder.Undelivered.IsEmpty() && x.peers[holder.PeerID].IsOnline() {
			undelivered = undelivered.Union(holder.Undelivered)
		}
	}
	return undelivered
}

// listArrivingFiles returns the undelivered copies on which repair and releases may count.
func (x *stateIndex) listArrivingFiles(state *volumeState, holder *catalog.Holder) seqset.Set {
	if holder.Undelivered.IsEmpty() || x.peers[holder.PeerID].IsOutdated() || state.failedDestinations[holder.PeerID].isPersistent() {
		return ""
	}
	return holder.SelectReserved(holder.Undelivered)
}

// getPeer returns a peer's state, and adds the peer to the peer table if necessary.
func (x *stateIndex) getPeer(peerID uint64) *peerState {
	if x.peers[peerID] == nil {
		x.putPeer(x.PeerTable.AddPeer(peerID))
	}
	return x.peers[peerID]
}

func (x *stateIndex) putPeer(peer *peertable.Peer) {
	state, previous := x.setRow(peer)
	if peer.Accepting && (!previous.Accepting || previous.BootID != peer.BootID || previous.Spec.GetQuotaBytes() != peer.Spec.GetQuotaBytes()) {
		for _, volume := range state.volumes {
			delete(volume.failedDestinations, peer.ID)
		}
	}
	// The first row of a term, and a change of gateways, are no sign that the peer's disk has changed.
	isRoutine := previous.ID == 0 || state.wasOnline && previous.BootID == peer.BootID && previous.InventoryVersion == peer.InventoryVersion
	x.recordDeparture(state)
	if previous.ID == 0 || previous.State != peer.State || previous.BootID != peer.BootID ||
		previous.ConnectionID != peer.ConnectionID || previous.InventoryVersion != peer.InventoryVersion {
		if slot := state.inventory; slot != nil {
			slot.retryTime, slot.failureCount = time.Time{}, 0
		}
		if state.readBack != nil {
			state.readBack.task.resetBackoff()
		}
		if isRoutine {
			x.deferInventory(state)
		} else {
			x.queueInventory(state)
		}
		x.markVolumesDirty(state)
	} else if previous.Distrusted != peer.Distrusted || previous.Accepting != peer.Accepting || isTooSlow(previous) != isTooSlow(peer) ||
		previous.ComputerID != peer.ComputerID || !peer.IsOnline() {
		x.markVolumesDirty(state)
	}
}

func (x *stateIndex) markVolumesDirty(peer *peerState) {
	for _, volume := range peer.volumes {
		x.dirty[volume] = struct{}{}
		if volume.work != nil {
			// The change may be what a failed cleanup was waiting for.
			volume.work.cleanup.retryTime = time.Time{}
			volume.work.trim.resetBackoff()
			for _, slot := range volume.work.requests {
				slot.resetBackoff()
			}
		}
	}
}

// listSources returns the online holders that have some of the files.
func (x *stateIndex) listSources(volume *catalog.Volume, files seqset.Set, destinationID uint64) []uint64 {
	return x.orderSources(volume, x.getAssessedClass, files, destinationID)
}

// listFilesWithFreeSlot returns the live files that have a free slot, or one that expireHolders would free.
func (x *stateIndex) listFilesWithFreeSlot(volume *catalog.Volume) seqset.Set {
	return volume.Live.Subtract(x.listUnexpirableExcess(volume, x.Settings.GetCopyLimit()-1))
}

// listUnexpirableExcess returns the files that have more than slotCount slots, without those that expireHolders would free.
func (x *stateIndex) listUnexpirableExcess(volume *catalog.Volume, slotCount int) seqset.Set {
	return volume.ListExcess(slotCount, func(holder *catalog.Holder) seqset.Set {
		if x.getAssessedClass(holder).includes(classExpirable) {
			return ""
		}
		return volume.ListSlots(holder)
	})
}

// listReceivableFiles returns the files that a holder lacks, and of which it has or can get a slot for a write.
func (x *stateIndex) listReceivableFiles(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	if !x.getAssessedClass(holder).includes(classWritable) {
		return ""
	}
	files := holder.SelectReserved(holder.Missing).Subtract(x.listExcess(volume))
	if !holder.Unreserved.IsEmpty() {
		files = files.Union(holder.Unreserved.Subtract(holder.Refused).Intersect(x.listFilesWithFreeSlot(volume)))
	}
	return files
}

// getAssessedClass classifies a holder by the last row that maintenance has taken in.
func (x *stateIndex) getAssessedClass(holder *catalog.Holder) holderClass {
	return classifyHolder(holder, x.peers[holder.PeerID].Peer)
}

// recordDeparture counts the copies of a peer that has just left, except those of files that keep target reachable copies.
func (x *stateIndex) recordDeparture(peer *peerState) {
	if peer.State == policy.StateUnknown {
		return
	}
	wasOnline := peer.wasOnline
	if peer.wasOnline = peer.IsOnline(); !wasOnline || peer.IsOnline() {
		return
	}
	for _, state := range peer.volumes {
		if holder := state.volume.FindPeer(peer.ID); holder != nil {
			files := state.volume.ListCopies(holder).Subtract(state.reachable.listAtLeast(int(x.Settings.Target) + 1))
			x.departures.bytes += estimateBytes(state.volume, files)
		}
	}
}

// putVolume records a new version of a volume, and updates the index of volumes by peer.
func (x *stateIndex) putVolume(volume *catalog.Volume) {
	state := x.volumes[volume.ID]
	if state == nil {
		if last := len(x.freeStates) - 1; last >= 0 {
			state, x.freeStates = x.freeStates[last], x.freeStates[:last]
		} else {
			state = &volumeState{}
			x.volumeList = append(x.volumeList, state)
		}
		*state, x.volumes[volume.ID] = volumeState{volume: &catalog.Volume{}}, state
	}
	for _, holder := range state.volume.Holders {
		if volume.FindPeer(holder.PeerID) == nil {
			peer := x.getPeer(holder.PeerID)
			peer.volumes = slices.DeleteFunc(peer.volumes, func(other *volumeState) bool { return other == state })
		}
	}
	for _, holder := range volume.Holders {
		if previous := state.volume.FindPeer(holder.PeerID); previous == nil {
			peer := x.getPeer(holder.PeerID)
			peer.volumes = append(peer.volumes, state)
		} else if previous.Placement != holder.Placement {
			// Updates that name the previous placement are ignored.
			x.queueInventory(x.getPeer(holder.PeerID))
		}
	}
	state.volume = volume
	x.dirty[state] = struct{}{}
}

// getWork returns a volume's work, which it creates if necessary, and has the volume visited.
func (x *stateIndex) getWork(state *volumeState) *volumeWork {
	if state.work == nil {
		state.work = &volumeWork{}
		x.queue.rotation = append(x.queue.rotation, queuedVolume{state, state.work})
	}
	x.queue.noteEvent(queuedVolume{state, state.work})
	return state.work
}

// listReadableFiles returns the files that have a copy on record on an online holder.
func (x *stateIndex) listReadableFiles(volume *catalog.Volume) seqset.Set {
	return countCopies(volume, x.getAssessedClass, classOnline).listAtLeast(1)
}

// listRemainingHolders returns the holders that are presumed reachable and not behind a partition, in random order.
// Those that release the volume are omitted unless includesLeaving is set.
func (x *stateIndex) listRemainingHolders(volume *catalog.Volume, includesLeaving bool) (holders []remainingHolder) {
	x.PeerTable.Read(func(table *peertable.Table) {
		for _, index := range x.random.Perm(len(volume.Holders)) {
			holder := &volume.Holders[index]
			peer := x.peers[holder.PeerID]
			if x.getAssessedClass(holder).includes(classWritable|classPresumed) && !peer.IsPartitioned && (includesLeaving || !x.isReleasing(peer, volume.ID)) {
				holders = append(holders, remainingHolder{holder, peer, table.Population.GetFactors(peer.Index)})
			}
		}
	})
	return holders
}

// hasWork reports whether anything needs the next tick.
func (x *stateIndex) hasWork() bool {
	return len(x.dirty)+len(x.queue.rotation)+len(x.waiting)+len(x.inventoryQueue) > 0
}
