package shardleader

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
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
	// peerCallTimeout bounds one call to a peer.
	peerCallTimeout = 30 * time.Second
)

type holderKey struct{ volumeID, peerID uint64 }

// maintenance is owned by the goroutine that runs it. Tasks work on immutable volumes and report back through events.
type maintenance struct {
	*shardAccess
	placer     *placer
	reconciler *reconciler
	guard      *removalGuard
	runner     *taskRunner
	index      *stateIndex
	auditor    *auditor
	transfers  *transferScheduler
	repairs    *repairScheduler
	cleanups   *cleanupScheduler
	releaser   *releaseScheduler
	readBacks  *readBackScheduler

	status        atomic.Pointer[wire.ShardStatus]
	volumeChanges *changeset.Set[uint64, *catalog.Volume]
	peerChanges   *peertable.Changes
	// suspects holds the holders that failed a read.
	suspects     *changeset.Set[holderKey, wire.CopyReport_Kind]
	stopWatching func()
	abortSlot    taskSlot
	// plannedTime is when repairs were last planned.
	plannedTime time.Time
	totals      totals
	usage       usageTotals
}

// watchChanges loads the volumes and peers, and subscribes to their changes until run returns.
func (m *maintenance) watchChanges() {
	volumes, stopVolumes := m.Shard.WatchVolumes(m.volumeChanges.Put)
	peerChanges, stopPeers := m.PeerTable.Subscribe()
	m.peerChanges, m.stopWatching = peerChanges, func() { stopVolumes(); stopPeers() }
	for _, volume := range volumes {
		m.index.putVolume(volume)
		m.index.volumes[volume.ID].noteStagedHolders()
	}
	m.applyChanges()
}

func (m *maintenance) run(ctx context.Context) {
	defer m.stopWatching()
	defer m.auditor.forgetAllAudits()
	defer m.runner.tasks.Wait()
	defer close(m.runner.stopped)
	timer, sweepTimer := time.NewTimer(maintenanceInterval), time.NewTimer(sweepInterval)
	defer timer.Stop()
	defer sweepTimer.Stop()
	for isTicking := true; ; {
		// A leader without work has no ticks. Its next change starts them again.
		var volumeChanged, peerChanged, suspected <-chan struct{}
		if !isTicking {
			volumeChanged, peerChanged, suspected = m.volumeChanges.Ready(), m.peerChanges.Ready(), m.suspects.Ready()
		}
		hasChange := false
		select {
		case <-ctx.Done():
			return
		case <-volumeChanged:
			hasChange = true
		case <-peerChanged:
			hasChange = true
		case <-suspected:
			hasChange = true
		case event := <-m.runner.events:
			event()
			m.startInventories(ctx)
		case <-timer.C:
			isTicking = false
			m.applyChanges()
			m.startInventories(ctx)
			m.Background.Run(background.Planning, func(*background.Turn) { m.startVolumeTasks(ctx) })
		case <-sweepTimer.C:
			sweepTimer.Reset(syncutil.GetTimeToTick(sweepInterval))
			m.applyChanges()
			m.runner.startTask(ctx, taskAbort, &m.abortSlot, m.abortStaleUploads, nil)
			m.index.queuePeriodicInventories()
			m.guard.evidence.deleteUnusedEntries()
			m.auditor.startAudits(ctx)
			m.readBacks.startReadBacks(ctx)
			m.releaser.pollReleases(ctx)
		}
		if !isTicking && (hasChange || m.index.hasWork()) {
			isTicking = true
			timer.Reset(syncutil.GetTimeToTick(maintenanceInterval))
		}
	}
}

// synchronize returns once the status reflects the changes published so far.
func (m *maintenance) synchronize(ctx context.Context) error {
	return m.runner.inspectState(ctx, m.applyChanges)
}

// applyChanges takes in the changes to volumes and peers, and assesses the volumes that they affect.
func (m *maintenance) applyChanges() {
	for id, volume := range m.volumeChanges.Take() {
		m.index.putVolume(cmp.Or(volume, &catalog.Volume{ID: id}))
		m.index.volumes[id].isPurged = volume == nil
	}
	for _, peer := range m.peerChanges.Take() {
		if state := m.index.peers[peer.ID]; state != nil && state.PassedProbeCount != peer.PassedProbeCount {
			m.auditor.forgetSlowness(state)
			m.auditor.forgetAudits(state)
		}
		m.index.putPeer(peer)
	}
	for key, kind := range m.suspects.Take() {
		m.auditor.suspectHolder(key, kind)
	}
	m.PeerTable.Read(func(table *peertable.Table) {
		m.runner.onlineCount, m.index.policyTime = table.Population.CountOnline(), table.Now
	})
	m.markDueVolumes()
	if len(m.index.dirty) > 0 {
		m.Background.Run(background.Planning, func(turn *background.Turn) {
			for m.placer.plan(m.assessBatch); len(m.index.dirty) > 0; m.placer.plan(m.assessBatch) {
				turn.Yield()
			}
		})
	}
	m.placer.sealedBytes.Store(m.totals.sealedBytes)
	m.status.Store(m.totals.summarize(m.Settings.GetCopyLimit(), m.runner.taskCounts[taskRepair]+m.runner.taskCounts[taskCompletion]))
}

func (m *maintenance) assessBatch(table *peertable.Table) {
	count := 0
	for state := range m.index.dirty {
		m.assessVolume(table.Population, state)
		delete(m.index.dirty, state)
		if count++; count == assessBatchSize {
			return
		}
	}
}

// assessVolume recounts a volume's copies, and notes whether it needs work. The planner must be locked.
func (m *maintenance) assessVolume(population *policy.Population, state *volumeState) {
	volume := state.volume
	// Without a change of the catalog, only a holder's return ends the need for a repair.
	hasChanged := state.assessed != volume
	if hasChanged {
		m.addLoad(state.assessed, -1)
		if m.addLoad(volume, 1); volume.LiveBytes > 0 || volume.Pending.IsEmpty() {
			m.placer.endProvisionalLoad(volume.ID)
		}
		m.placer.trackUploads(volume.ID, volume.Pending)
	}
	m.totals.add(state, -1)
	previous := assessment{state.assessed, state.reachable}
	state.assessed = volume
	state.reachable = countComputers(volume, m.index.getAssessedPeer, classServing)
	state.counted = countCopies(volume, m.index.getAssessedClass, classCounted)
	state.excess = m.listExcess(volume)
	m.totals.add(state, 1)
	m.usage.replaceAssessment(m.index, previous, assessment{volume, state.reachable})

	expected := m.index.countExpectedCopies(state)
	lacking := expected.listBelow(int(m.Settings.Floor))
	belowFloor := lacking
	if !lacking.IsEmpty() {
		belowFloor = lacking.Intersect(m.index.listReadableFiles(volume))
	}
	reconstructible, sourcePeerIDs := m.repairs.planReconstruction(volume, lacking.Subtract(belowFloor))
	if state.work == nil && belowFloor.IsEmpty() && reconstructible.IsEmpty() && m.index.listUndelivered(volume).IsEmpty() && m.cleanups.planCleanup(state).isEmpty() && !state.isPurged {
		return
	}
	work := m.index.getWork(state)
	work.reconstruction.update(reconstructible, sourcePeerIDs)
	work.belowFloor, work.atRisk, work.waitUntil = belowFloor, belowFloor.Intersect(expected.listBelow(m.Settings.GetUrgentFloor())), 0
	work.obstructions.retainFiles(belowFloor)
	m.transfers.updateUrgency(population, state)
	m.transfers.updateRepairNeed(population, state, lacking, hasChanged)
	if backoff := state.repairBackoff; backoff != nil && backoff.Until > m.index.policyTime && work.atRisk.IsEmpty() &&
		belowFloor.Intersect(countComputers(volume, m.index.getAssessedPeer, classCounted).listBelow(int(m.Settings.Floor))).IsEmpty() {
		work.waitUntil = backoff.Until
	}
}

func (m *maintenance) addLoad(volume *catalog.Volume, sign int64) {
	if volume == nil {
		return
	}
	for _, holder := range volume.Holders {
		m.placer.planner.AddLoad(m.index.peers[holder.PeerID].Index, sign*volume.LiveBytes)
	}
}

// startVolumeTasks visits the volumes that are due, and then plans repairs. Visits beyond scanBudget continue in the next call, and
// the plan waits for them for up to maxPlanningDelay, so that it sees the most urgent candidates.
func (m *maintenance) startVolumeTasks(ctx context.Context) {
	queue, start := m.index.queue, time.Now()
	for queue.rotate(); time.Since(start) <= scanBudget; queue.visited = (queuedVolume{}) {
		if queue.visited = queue.takeNext(m.runner.isAtTaskLimit); !queue.visited.isCurrent() {
			break
		}
		m.visitVolume(ctx, queue.visited.state)
	}
	if len(queue.ready) == 0 || start.Sub(m.plannedTime) > maxPlanningDelay {
		m.plannedTime = start
		m.repairs.startRepairs(ctx)
	}
}

// visitVolume starts what a volume needs, and forgets its work if it needs nothing more.
func (m *maintenance) visitVolume(ctx context.Context, state *volumeState) {
	delete(m.repairs.candidates, state)
	m.transfers.noteOverdueDelivery(state)
	work, cleanup := state.work, m.cleanups.planCleanup(state)
	isIdle := cleanup.isEmpty()
	m.cleanups.startCleanup(ctx, state, cleanup)
	if undelivered := m.index.listUndelivered(state.volume); !undelivered.IsEmpty() {
		isIdle = false
		m.repairs.startCompletion(ctx, state, undelivered)
	}
	if !work.reconstruction.files.IsEmpty() {
		isIdle = false
		m.repairs.startReconstruction(ctx, state)
	}
	if !work.belowFloor.IsEmpty() && work.atRisk.IsEmpty() && work.waitUntil > m.index.policyTime {
		m.index.waiting.addVolume(state, work.waitUntil)
	} else if !work.belowFloor.IsEmpty() {
		isIdle = false
		m.repairs.candidates[state] = struct{}{}
		m.cleanups.startDistrustedEviction(ctx, state)
	}
	if isIdle && len(work.requests) == 0 && !work.cleanup.isRunning() && !work.trim.isRunning() && !work.purge.isRunning() &&
		!work.transfer.isRunning() && work.delivery == nil && !work.completion.isRunning() {
		maps.DeleteFunc(state.failedDestinations, func(_ uint64, failure destinationFailure) bool {
			return failure.isPersistent() && time.Since(failure.retryTime) > destinationRetryDelay<<maxDestinationRetryDoubles
		})
		state.work = nil
		if state.isPurged {
			delete(m.index.volumes, state.volume.ID)
			m.index.freeStates = append(m.index.freeStates, state)
		}
	}
}

// requestInventories may be called from any goroutine.
func (m *maintenance) requestInventories(ctx context.Context, peerIDs []uint64) error {
	return m.runner.inspectState(ctx, func() {
		for _, peerID := range peerIDs {
			m.index.queueInventory(m.index.getPeer(peerID))
		}
	})
}

func (m *maintenance) startInventories(ctx context.Context) {
	for !m.runner.isAtTaskLimit(taskInventory) {
		peer := m.index.takeInventoryPeer()
		if peer == nil {
			return
		}
		peer.inventory = cmp.Or(peer.inventory, &taskSlot{})
		peerID, volumeIDs := peer.ID, make([]uint64, len(peer.volumes))
		for index, state := range peer.volumes {
			volumeIDs[index] = state.volume.ID
		}
		var pending readBacks
		task := func(ctx context.Context) (err error) {
			pending, err = m.reconciler.recordInventory(ctx, peerID, volumeIDs)
			return err
		}
		m.runner.startTask(ctx, taskInventory, peer.inventory, task, func(err error) {
			if err == nil || errors.Is(err, errFalseInventory) {
				m.readBacks.noteInventory(ctx, peer, pending)
			}
			if err != nil || peer.needsInventory || !peer.IsOnline() {
				m.index.queueInventory(peer)
				return
			}
			peer.isInventoried, peer.inventory = true, nil
			peer.nextInventory = m.index.getUptime() + m.reconciler.chooseInventoryDelay(peerID)
			m.index.markVolumesDirty(peer)
		})
	}
}
