package shardleader

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

const (
	// A peer that is full, or to which maxDestinationFailures transfers of a volume failed in a row, is not a destination of that
	// volume for at least destinationRetryDelay.
	maxDestinationFailures = 2
	destinationRetryDelay  = 30 * time.Second
	// Each refusal wastes a source's uplink, so the delay doubles with each: at once for a full peer, and otherwise after
	// transientRefusalCount.
	transientRefusalCount      = 8
	maxDestinationRetryDoubles = 7
	// maxAbandonmentCount is above 1, because the policy may choose a slow peer again while the volume waits for its turn.
	maxAbandonmentCount = 3
	// maxDeliveryTime is how long a completion, a release or a reconstruction may postpone a repair of its volume.
	maxDeliveryTime = time.Minute
)

// destinationFailure describes the transfers of one volume to one peer since the last that succeeded.
type destinationFailure struct {
	failureCount, refusalCount int
	retryTime                  time.Time
	lastErr                    error
	// refusedFiles is the files for which the peer had no space, or that it refused in transientRefusalCount transfers.
	refusedFiles seqset.Set
}

func (f destinationFailure) isPersistent() bool {
	return f.failureCount >= maxDestinationFailures || !f.refusedFiles.IsEmpty()
}

func (s *volumeState) isFailedDestination(peerID uint64) bool {
	return time.Now().Before(s.failedDestinations[peerID].retryTime)
}

// transferScheduler chooses destinations, and runs one transfer of a volume at a time. Only the maintenance goroutine may use it.
type transferScheduler struct {
	*shardAccess
	placer *placer
	runner *taskRunner
	index  *stateIndex
}

// finishTransfer notes the result of a task that wrote job. slot is the one whose backoff delays the next attempt.
func (t *transferScheduler) finishTransfer(kind taskKind, state *volumeState, slot *taskSlot, job *copyJob, duration time.Duration, err error) {
	if job.shared == nil {
		t.finishJob(state, slot, job, duration, err, kind == taskRepair)
		return
	}
	resuming := selectResumingJob(job.shared.jobs)
	for _, member := range job.shared.jobs {
		// A destination is not to blame for a gateway that writes only to the first.
		if member.hasPeerFailed || !errors.Is(member.result, errBatchNotShared) {
			t.finishJob(state, slot, member, duration, member.result, err != nil && member == resuming)
		}
	}
}

// finishJob notes the result at one destination. With mayResume, the volume's next repair can continue a large file there.
func (t *transferScheduler) finishJob(state *volumeState, slot *taskSlot, job *copyJob, duration time.Duration, err error, mayResume bool) {
	peerID := job.destination.PeerID
	if err != nil && job.transferredBytes > 0 {
		// The job may have written copies whose confirmation was lost.
		t.index.queueInventory(t.index.getPeer(peerID))
	}
	t.index.dirty[state] = struct{}{}
	if err == nil {
		delete(state.failedDestinations, peerID)
	}
	if err == nil || errors.Is(err, context.Canceled) {
		state.forgetInterruption(peerID)
		if err != nil && mayResume && state.repairBackoff != nil { // The holder that returned may depart again.
			state.interruption = &interruption{peerID: peerID, endTime: time.Now()}
		}
		return
	}
	if mayResume && state.noteInterruption(job, duration) {
		slot.failureCount = min(slot.failureCount, maxResumptionDoubles)
		return
	}
	if link.GetCode(err) == link.CodeNotLeader {
		return
	}
	if state.failedDestinations == nil {
		state.failedDestinations = map[uint64]destinationFailure{}
	}
	failure := state.failedDestinations[peerID]
	failure.failureCount, failure.lastErr = failure.failureCount+1, err
	switch {
	case job.isDestinationFull:
		failure.refusedFiles, failure.refusalCount = job.files.Subtract(job.copied), max(failure.refusalCount+1, transientRefusalCount)
		slot.retryTime, slot.failureCount = time.Time{}, 0
	case job.hasPeerFailed && job.transferredBytes > 0:
		// A job whose sources returned nothing is no evidence against its destination.
		if failure.refusalCount++; failure.refusalCount >= transientRefusalCount {
			failure.refusedFiles = job.files.Subtract(job.copied)
		}
	}
	if failure.isPersistent() {
		state.forgetInterruption(peerID)
		// The delay outlasts the attempts at the other failing peers, and at the holders that the policy prefers to a further peer.
		attemptCount := max(1, len(state.failedDestinations))
		for _, holder := range state.volume.Holders {
			if holder.PeerID != peerID && !state.failedDestinations[holder.PeerID].isPersistent() && t.index.peers[holder.PeerID].IsOnline() &&
				!holder.SelectReserved(holder.Missing).Intersect(job.files).IsEmpty() {
				attemptCount += maxDestinationFailures
			}
		}
		attemptTime := duration + max(0, time.Until(slot.retryTime))
		doubleCount := min(max(0, failure.refusalCount-transientRefusalCount), maxDestinationRetryDoubles)
		failure.retryTime = time.Now().Add(time.Duration(attemptCount)*attemptTime + destinationRetryDelay<<doubleCount)
	}
	state.failedDestinations[peerID] = failure
}

// findDestinationError returns the last error of one of the peers that are not destinations now, or nil.
func (s *volumeState) findDestinationError() error {
	for _, peerID := range slices.Sorted(maps.Keys(s.failedDestinations)) {
		if s.isFailedDestination(peerID) {
			return s.failedDestinations[peerID].lastErr
		}
	}
	return nil
}

// delivery is a running transfer other than a repair.
type delivery struct {
	job           *copyJob
	destinationID uint64
	// files is the job's at its start.
	files     seqset.Set
	startTime time.Time
	// omitsLastCopies is set while last copies of other files wait for the delivery.
	omitsLastCopies bool
	// isOverdue is set after maxDeliveryTime, or with omitsLastCopies. The delivery then no longer occupies work.transfer.
	isOverdue bool
}

// getOverdueDestination returns the destination of the volume's overdue delivery, or 0.
func (s *volumeState) getOverdueDestination() uint64 {
	if s.work == nil || s.work.delivery == nil || !s.work.delivery.isOverdue {
		return 0
	}
	return s.work.delivery.destinationID
}

// areUndeliveredCopiesOverdue reports whether the volume's undelivered copies no longer postpone a repair.
func (s *volumeState) areUndeliveredCopiesOverdue() bool {
	return s.getOverdueDestination() != 0 || s.work != nil && s.work.isUrgentOverdue
}

// hasOutsideDestination reports whether a peer that is no holder could take a copy of a generation, other than excludedID.
// It is for use during planRepairs.
func (t *transferScheduler) hasOutsideDestination(state *volumeState, generation, excludedID uint64) bool {
	var excluded []policy.PeerIndex
	exclude := func(peerID uint64) {
		if peer := t.index.peers[peerID]; peer != nil {
			excluded = append(excluded, peer.Index)
		}
	}
	exclude(excludedID)
	for _, holder := range state.volume.Holders {
		exclude(holder.PeerID)
	}
	for peerID := range state.failedDestinations {
		if state.isFailedDestination(peerID) {
			exclude(peerID)
		}
	}
	return t.index.listFilesWithFreeSlot(state.volume).Contains(generation) &&
		t.placer.planner.HasCandidateWithRoom(estimateBytes(state.volume, state.work.belowFloor), excluded)
}

// canAbandonDestination reports whether a repair may give up a slow destination for another peer. It may not after
// maxAbandonmentCount failures, so that the volume's next transfer ends even if every peer is slow.
func (t *transferScheduler) canAbandonDestination(state *volumeState, job *copyJob) bool {
	failureCount := 0
	for _, failure := range state.failedDestinations {
		if failure.isPersistent() {
			failureCount += failure.failureCount
		}
	}
	return failureCount < maxAbandonmentCount && t.hasOutsideDestination(state, job.files.GetMinimum(), job.destination.PeerID)
}

// noteOverdueDelivery lets repairs run beside a delivery that has lasted maxDeliveryTime, and in place of undelivered copies
// that files at risk have awaited for that long.
func (t *transferScheduler) noteOverdueDelivery(state *volumeState) {
	work := state.work
	if undelivered := t.index.listUndelivered(state.volume); undelivered.IsEmpty() || undelivered.Intersect(state.reachable.listBelow(t.Settings.GetUrgentFloor())).IsEmpty() {
		work.urgentTime = time.Time{}
	} else if work.urgentTime.IsZero() {
		work.urgentTime = time.Now()
	}
	if isOverdue := !work.urgentTime.IsZero() && time.Since(work.urgentTime) >= maxDeliveryTime; isOverdue != work.isUrgentOverdue {
		work.isUrgentOverdue = isOverdue
		t.index.dirty[state] = struct{}{}
	}
	if running := work.delivery; running != nil && !running.isOverdue && (running.omitsLastCopies || time.Since(running.startTime) >= maxDeliveryTime) {
		running.isOverdue, work.transfer.cancel = true, nil
		t.index.dirty[state] = struct{}{}
	}
}

// startTransfer runs a task that writes job. A volume has one transfer at a time, apart from a repair beside an overdue
// delivery. Cleanup fences a staged holder unless a transfer may be writing to it. The task's failures delay only slot,
// and not the volume's repair.
func (t *transferScheduler) startTransfer(ctx context.Context, kind taskKind, state *volumeState, slot *taskSlot, job *copyJob,
	task func(context.Context) error, finish func(error),
) bool {
	work, start := t.index.getWork(state), time.Now()
	if work.transfer.isRunning() || work.delivery != nil && (kind != taskRepair || work.delivery.destinationID == job.destination.PeerID) {
		return false
	}
	urgent := t.index.listUrgentFiles(state)
	for _, member := range job.listJobs() {
		member.urgency.initial, member.urgency.current = urgent, urgent
	}
	started := &delivery{job: job, files: job.files, destinationID: job.destination.PeerID, startTime: start}
	isStarted := !state.mayBeFenced(job) && t.runner.startTask(ctx, kind, slot, task, func(err error) {
		if !started.isOverdue {
			work.transfer.cancel = nil
		}
		if work.delivery == started {
			work.delivery = nil
		}
		if t.finishTransfer(kind, state, slot, job, time.Since(start), err); finish != nil {
			finish(err)
		}
	})
	if isStarted {
		if work.transfer.cancel = slot.cancel; kind != taskRepair {
			work.delivery = started
		}
	}
	return isStarted
}

// mayBeFenced reports whether the running cleanup may be dropping a job's destination, or fencing its empty slots.
func (s *volumeState) mayBeFenced(job *copyJob) bool {
	holder := s.volume.FindPeer(job.destination.PeerID)
	return holder != nil && s.work.cleanup.isRunning() && (holder.Missing == s.volume.Live || !holder.SelectReserved(job.files).Subtract(holder.Undelivered).IsEmpty())
}

// planTransfer returns a job without sources for the files that listUseful returns for its destination, or
// nil if no peer can take any. It prefers one of holders to a new holder.
func (t *transferScheduler) planTransfer(state *volumeState, holders []remainingHolder, listUseful func(peerID uint64, factors policy.Factors) seqset.Set) *copyJob {
	volume := state.volume
	job := &copyJob{volumeID: volume.ID}
	var indexes []policy.PeerIndex
	for _, holder := range holders {
		indexes = append(indexes, holder.peer.Index)
		files := listUseful(holder.PeerID, holder.factors).Intersect(t.index.listReceivableFiles(volume, holder.Holder)).Subtract(t.index.listArrivingFiles(state, holder.Holder))
		if holder.peer.IsOnline() && holder.peer.Accepting && !state.isFailedDestination(holder.PeerID) && files.Count() > job.files.Count() {
			job.files, job.destination = files, *holder.Holder
		}
	}
	if !job.files.IsEmpty() {
		return job
	}
	t.placer.plan(func(table *peertable.Table) {
		listFiles := func(index policy.PeerIndex) seqset.Set {
			return listUseful(table.Peers[index].ID, table.Population.GetFactors(index))
		}
		index, isFound := t.placer.planner.SelectAdditionalHolder(indexes, volume.LiveBytes, func(index policy.PeerIndex) bool {
			peerID := table.Peers[index].ID
			return volume.FindPeer(peerID) == nil && !state.isFailedDestination(peerID) && !listFiles(index).IsEmpty()
		})
		if isFound {
			job.files, job.destination = listFiles(index), catalog.Holder{PeerID: table.Peers[index].ID, State: catalog.HolderStaged}
		}
	})
	if job.files.IsEmpty() {
		return nil
	}
	return job
}

// planAdditionalCopies is planTransfer for one more copy of each of files, in any churn group.
func (t *transferScheduler) planAdditionalCopies(state *volumeState, files seqset.Set) *copyJob {
	holders := t.index.listRemainingHolders(state.volume, false)
	receivable := t.index.listFilesWithFreeSlot(state.volume)
	for _, holder := range holders {
		receivable = receivable.Union(t.index.listReceivableFiles(state.volume, holder.Holder))
	}
	if files = files.Intersect(receivable); files.IsEmpty() {
		return nil
	}
	return t.planTransfer(state, holders, func(uint64, policy.Factors) seqset.Set { return files })
}
