package shardleader

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maintenanceInterval = 50 * time.Millisecond
	// scanBudget is the part of each maintenanceInterval that may go to volumes with work. Without a bound, a backlog
	// starves the events that end tasks, and never shrinks; see journal/scale.md.
	scanBudget = 10 * time.Millisecond
	// sweepInterval is the time between sweeps for stale uploads, due inventories and audits.
	sweepInterval = time.Second
	// assessBatchSize bounds how long maintenance keeps uploads waiting for the planner.
	assessBatchSize = 256
	// orderTimeout bounds one order to a peer.
	orderTimeout = 30 * time.Second
)

// volumeState is what maintenance knows about a volume.
type volumeState struct {
	volume *catalog.Volume
	// assessed is the version that reachable, counted and excess describe.
	assessed           *catalog.Volume
	reachable, counted coverage
	excess             seqset.Set
	// work is nil while the volume needs nothing, as nearly all volumes do.
	work *volumeWork
	// dueTime is that of the volume's entry in maintenance.waiting, or 0.
	dueTime time.Duration
	// failedDestinations is keyed by peer ID, and nil for nearly all volumes.
	failedDestinations map[uint64]destinationFailure
	// isPurged reports that the catalog has no record of the volume. The state stays until its tasks have ended.
	isPurged bool
}

// volumeWork is the state of a volume that has, or may need, a task.
type volumeWork struct {
	cleanup, trim, purge, transfer, completion taskSlot
	reconstruction                             reconstruction
	// blockedVersion is the version of the volume for which the last trim returned errNoSurplusCopy, or 0.
	blockedVersion uint64
	// excessTime is when the volume's excess was noticed, or zero without one.
	excessTime time.Time
	// orders is keyed by placement number.
	orders map[uint32]*taskSlot
	// belowFloor is the files that have fewer reachable copies than floor, and at least one.
	belowFloor seqset.Set
	// atRisk is those of them that are below the urgent floor.
	atRisk seqset.Set
	// waitUntil is the policy time before which the policy need not see the volume again, unless it changes.
	waitUntil time.Duration
	// repair is the running repair, or nil.
	repair   *copyJob
	delivery *delivery
	// owed is the generations that were owed to some holder at owedTime.
	owed     seqset.Set
	owedTime time.Time
	// urgentTime is since when files at risk have been owed, or zero. isUrgentOverdue is set maxDeliveryTime later.
	urgentTime      time.Time
	isUrgentOverdue bool
}

type holderKey struct{ volumeID, peerID uint64 }

// maintenance is owned by the goroutine that runs it. Tasks work on immutable volumes and report back through events.
type maintenance struct {
	*Leader
	volumeChanges *changeset.Set[uint64, *catalog.Volume]
	peerChanges   *roster.Changes
	// suspects holds the holders that failed a read.
	suspects *changeset.Set[holderKey, wire.CopyReport_Kind]
	// evidence, batchTimeouts and failedRechecks, which maps peer IDs to a failedRecheck, are used by tasks.
	evidence       evidenceTable
	batchTimeouts  batchTimeouts
	failedRechecks sync.Map
	stopWatching   func()
	events         chan func()
	stopped        chan struct{}
	tasks          sync.WaitGroup
	taskCounts     [taskKindCount]int
	abortSlot      taskSlot
	nextRepairRun  time.Time
	// onlineCount is the number of online peers, and policyTime the roster's time, at the last call of applyChanges.
	onlineCount int
	policyTime  time.Duration

	volumes map[uint64]*volumeState
	// volumeList holds the same volumes in a stable order, and peerList the same peers.
	volumeList []*volumeState
	peers      map[uint64]*peerState
	peerList   []*peerState
	// freeStates are the elements of volumeList whose volumes were purged.
	freeStates []*volumeState
	// dirty holds the volumes to assess, and working those whose work is not nil.
	dirty, working map[*volumeState]struct{}
	waiting        waitingVolumes
	// unscanned is the rest of the current pass over working, and repairCandidates what the pass has found so far.
	unscanned, repairCandidates []*volumeState
	inventoryQueue              map[*peerState]struct{}
	auditQueue                  map[holderKey]struct{}
	auditRecords                map[*peerState]*auditRecord
	slowPeers                   map[*peerState]*slowness
	releases                    releaseTable
	totals                      totals
	departures                  departureMeter
	// restoredWrites is used by tasks.
	restoredWrites restoredWrites
}

func newMaintenance(leader *Leader) *maintenance {
	m := &maintenance{
		Leader: leader, volumeChanges: changeset.New[uint64, *catalog.Volume](),
		suspects: changeset.New[holderKey, wire.CopyReport_Kind](), events: make(chan func()), stopped: make(chan struct{}),
		volumes: map[uint64]*volumeState{}, peers: map[uint64]*peerState{},
		dirty: map[*volumeState]struct{}{}, working: map[*volumeState]struct{}{}, auditRecords: map[*peerState]*auditRecord{},
		inventoryQueue: map[*peerState]struct{}{}, auditQueue: map[holderKey]struct{}{}, releases: releaseTable{},
		slowPeers: map[*peerState]*slowness{},
	}
	volumes, stopVolumes := m.Shard.WatchVolumes(m.volumeChanges.Put)
	peerChanges, stopPeers := m.Roster.Subscribe()
	m.peerChanges, m.stopWatching = peerChanges, func() { stopVolumes(); stopPeers() }
	for _, volume := range volumes {
		m.putVolume(volume)
	}
	m.applyChanges()
	return m
}

func (m *maintenance) run(ctx context.Context) {
	defer m.stopWatching()
	defer m.forgetAllAudits()
	defer m.tasks.Wait()
	defer close(m.stopped)
	timer, sweepTicker := time.NewTimer(maintenanceInterval), time.NewTicker(sweepInterval)
	defer timer.Stop()
	defer sweepTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case event := <-m.events:
			event()
			m.startInventories(ctx)
		case <-timer.C:
			timer.Reset(syncutil.GetTimeToTick(maintenanceInterval))
			m.applyChanges()
			m.startInventories(ctx)
			m.startVolumeTasks(ctx)
		case <-sweepTicker.C:
			m.startTask(ctx, taskAbort, &m.abortSlot, m.abortStaleUploads, nil)
			m.queuePeriodicInventories()
			m.evidence.deleteUnusedEntries()
			m.startAudits(ctx)
			m.pollReleases(ctx)
		}
	}
}

// synchronize returns once the status reflects the changes published so far.
func (m *maintenance) synchronize(ctx context.Context) error {
	return m.inspectState(ctx, m.applyChanges)
}

// applyChanges takes in the changes to volumes and peers, and assesses the volumes that they affect.
func (m *maintenance) applyChanges() {
	for id, volume := range m.volumeChanges.Take() {
		m.putVolume(cmp.Or(volume, &catalog.Volume{ID: id}))
		m.volumes[id].isPurged = volume == nil
	}
	for _, peer := range m.peerChanges.Take() {
		m.putPeer(peer)
	}
	for key, kind := range m.suspects.Take() {
		m.suspectHolder(key, kind)
	}
	m.Roster.Read(func(table *roster.Table) { m.onlineCount, m.policyTime = table.Population.CountOnline(), table.Now })
	m.markDueVolumes()
	for len(m.dirty) > 0 {
		m.plan(func(*roster.Table) {
			count := 0
			for state := range m.dirty {
				m.assessVolume(state)
				delete(m.dirty, state)
				if count++; count == assessBatchSize {
					return
				}
			}
		})
	}
	m.status.Store(m.totals.summarize(m.Settings.GetCopyLimit(), m.taskCounts[taskRepair]+m.taskCounts[taskCompletion]))
}

// putVolume records a new version of a volume, and updates the index of volumes by peer.
func (m *maintenance) putVolume(volume *catalog.Volume) {
	state := m.volumes[volume.ID]
	if state == nil {
		if last := len(m.freeStates) - 1; last >= 0 {
			state, m.freeStates = m.freeStates[last], m.freeStates[:last]
		} else {
			state = &volumeState{}
			m.volumeList = append(m.volumeList, state)
		}
		*state, m.volumes[volume.ID] = volumeState{volume: &catalog.Volume{}}, state
	}
	for _, holder := range state.volume.Holders {
		if volume.FindPeer(holder.PeerID) == nil {
			peer := m.getPeer(holder.PeerID)
			peer.volumes = slices.DeleteFunc(peer.volumes, func(other *volumeState) bool { return other == state })
		}
	}
	for _, holder := range volume.Holders {
		if previous := state.volume.FindPeer(holder.PeerID); previous == nil {
			peer := m.getPeer(holder.PeerID)
			peer.volumes = append(peer.volumes, state)
		} else if previous.Placement != holder.Placement {
			// Updates that name the previous placement are ignored.
			m.queueInventory(m.getPeer(holder.PeerID))
		}
	}
	state.volume = volume
	m.dirty[state] = struct{}{}
}

// assessVolume recounts a volume's copies, and notes whether it needs work. The planner must be locked.
func (m *maintenance) assessVolume(state *volumeState) {
	volume := state.volume
	if state.assessed != volume {
		m.addLoad(state.assessed, -1)
		if m.addLoad(volume, 1); volume.LiveBytes > 0 || volume.Pending.IsEmpty() {
			m.endProvisionalLoad(volume.ID)
		}
		m.trackUploads(volume.ID, volume.Pending)
	}
	m.totals.add(state, -1)
	state.assessed = volume
	state.reachable = countCopies(volume, m.getAssessedClass, classServing)
	state.counted = countCopies(volume, m.getAssessedClass, classCounted)
	state.excess = m.listExcess(volume)
	m.totals.add(state, 1)

	// An initial copy that is on its way to an online holder makes repair unnecessary, unless it is slow or waits for a slow one.
	expected := computeCoverage(volume, func(holder *catalog.Holder) seqset.Set {
		if !m.getAssessedClass(holder).includes(classExpected) {
			return ""
		}
		if state.areOwedCopiesOverdue() {
			return volume.ListCopies(holder)
		}
		return volume.ListCopies(holder).Union(m.listArrivingFiles(state, holder))
	})
	lacking := expected.listBelow(int(m.Settings.Floor))
	belowFloor := lacking
	if !lacking.IsEmpty() {
		belowFloor = lacking.Intersect(m.listReadableFiles(volume))
	}
	reconstructible, sourcePeerIDs := m.planReconstruction(volume, lacking.Subtract(belowFloor))
	if state.work == nil && belowFloor.IsEmpty() && reconstructible.IsEmpty() && m.listOwed(volume).IsEmpty() && m.planCleanup(state).isEmpty() && !state.isPurged {
		return
	}
	work := m.getWork(state)
	work.reconstruction.update(reconstructible, sourcePeerIDs)
	work.belowFloor, work.atRisk, work.waitUntil = belowFloor, belowFloor.Intersect(expected.listBelow(m.Settings.GetUrgentFloor())), 0
	// A repair whose sources left is not cancelled. It fails, and keeps what it has copied.
	if work.repair != nil {
		if work.repair.lacking.Store(&lacking); work.repair.listNeededFiles().IsEmpty() {
			work.transfer.cancel()
		}
	}
}

// getWork returns a volume's work, which it creates if necessary.
func (m *maintenance) getWork(state *volumeState) *volumeWork {
	if state.work == nil {
		state.work = &volumeWork{}
		m.working[state] = struct{}{}
	}
	return state.work
}

func (m *maintenance) addLoad(volume *catalog.Volume, sign int64) {
	if volume == nil {
		return
	}
	for _, holder := range volume.Holders {
		m.planner.AddLoad(m.peers[holder.PeerID].Index, sign*volume.LiveBytes)
	}
}

// startVolumeTasks starts what each volume with work needs, and forgets the volumes that need nothing more.
// A pass that exceeds scanBudget continues in the next call. Repairs are planned at its end, from all candidates.
func (m *maintenance) startVolumeTasks(ctx context.Context) {
	if len(m.unscanned) == 0 {
		m.unscanned = slices.Collect(maps.Keys(m.working))
	}
	for start := time.Now(); len(m.unscanned) > 0; m.unscanned = m.unscanned[1:] {
		if time.Since(start) > scanBudget {
			return
		}
		state := m.unscanned[0]
		m.noteOverdueDelivery(state)
		work, cleanup := state.work, m.planCleanup(state)
		isIdle := cleanup.isEmpty()
		m.startCleanup(ctx, state, cleanup)
		if owed := m.listOwed(state.volume); !owed.IsEmpty() {
			isIdle = false
			m.startCompletion(ctx, state, owed)
		}
		if !work.reconstruction.files.IsEmpty() {
			isIdle = false
			m.startReconstruction(ctx, state)
		}
		if !work.belowFloor.IsEmpty() && work.atRisk.IsEmpty() && work.waitUntil > m.policyTime {
			m.waiting.addVolume(state, work.waitUntil)
		} else if !work.belowFloor.IsEmpty() {
			isIdle = false
			m.repairCandidates = append(m.repairCandidates, state)
			m.startDistrustedEviction(ctx, state)
		}
		if isIdle && len(work.orders) == 0 && !work.cleanup.isRunning() && !work.trim.isRunning() && !work.purge.isRunning() &&
			!work.transfer.isRunning() && work.delivery == nil && !work.completion.isRunning() {
			maps.DeleteFunc(state.failedDestinations, func(_ uint64, failure destinationFailure) bool {
				return failure.isPersistent() && time.Since(failure.retryTime) > destinationRetryDelay<<maxDestinationRetryDoubles
			})
			state.work = nil
			delete(m.working, state)
			if state.isPurged {
				delete(m.volumes, state.volume.ID)
				m.freeStates = append(m.freeStates, state)
			}
		}
	}
	m.startRepairs(ctx, slices.DeleteFunc(m.repairCandidates, func(state *volumeState) bool {
		return state.work.belowFloor.IsEmpty() || !state.work.transfer.isReady()
	}))
	m.repairCandidates = m.repairCandidates[:0]
}
