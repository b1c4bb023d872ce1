package shardleader

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

var (
	// errBatchPreempted ends a batch when holders have departed or returned, so that the next one has the files that are most urgent now.
	errBatchPreempted = errors.New("the urgency of the volume's files changed during the batch")
	// errBatchDeferred is the result of a batch that the gateway returned with is_deferred.
	errBatchDeferred = errors.New("the source is sending more urgent files")
)

// urgentFiles has a volume's files that are at risk. lastCopies is a subset of atRisk.
type urgentFiles struct{ atRisk, lastCopies seqset.Set }

// listUrgentFiles omits the files without an online copy.
func (x *stateIndex) listUrgentFiles(state *volumeState) urgentFiles {
	atRisk := state.reachable.listBelow(x.Settings.GetUrgentFloor())
	if atRisk.IsEmpty() {
		return urgentFiles{}
	}
	atRisk = atRisk.Intersect(x.listReadableFiles(state.volume).Union(state.work.reconstruction.files))
	return urgentFiles{atRisk: atRisk, lastCopies: atRisk.Intersect(state.reachable.listBelow(2))}
}

// selectMostUrgent returns the highest urgency among files, and those that have it.
func (u urgentFiles) selectMostUrgent(files seqset.Set) (seqset.Set, policy.Urgency) {
	if selected := files.Intersect(u.lastCopies); !selected.IsEmpty() {
		return selected, policy.UrgencyLastCopy
	}
	if selected := files.Intersect(u.atRisk); !selected.IsEmpty() {
		return selected, policy.UrgencyAtRisk
	}
	return files, policy.UrgencyRoutine
}

// listMoreUrgent returns the files whose urgency exceeds urgency.
func (u urgentFiles) listMoreUrgent(urgency policy.Urgency) seqset.Set {
	switch urgency {
	case policy.UrgencyRoutine:
		return u.atRisk
	case policy.UrgencyAtRisk:
		return u.lastCopies
	default:
		return ""
	}
}

// jobUrgency passes a volume's urgent files from maintenance to a running copyJob. It is safe for concurrent use.
type jobUrgency struct {
	mutex sync.Mutex
	// initial is current at the job's start.
	initial, current urgentFiles
	// batchUrgency and cancelBatch describe the running batch. cancelBatch is nil without one. Only the job's goroutine writes them.
	batchUrgency policy.Urgency
	cancelBatch  context.CancelCauseFunc
}

// update preempts the running batch if files have become more urgent than it.
func (u *jobUrgency) update(files urgentFiles) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.cancelBatch != nil && !files.listMoreUrgent(u.batchUrgency).Subtract(u.current.listMoreUrgent(u.batchUrgency)).IsEmpty() {
		u.cancelBatch(errBatchPreempted)
	}
	u.current = files
}

// beginBatch returns the most urgent of remaining, and the context for their batch. The caller must call endBatch.
func (u *jobUrgency) beginBatch(ctx context.Context, remaining seqset.Set) (context.Context, seqset.Set) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	remaining, u.batchUrgency = u.current.selectMostUrgent(remaining)
	ctx, u.cancelBatch = context.WithCancelCause(ctx)
	return ctx, remaining
}

func (u *jobUrgency) endBatch() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.cancelBatch(nil)
	u.cancelBatch = nil
}

// delaysMoreUrgentFiles reports whether files that are more urgent than all of remaining wait for the job's end: to be
// activated, or for a transfer of their own. Those that were left out of the job at its start do not count.
func (j *copyJob) delaysMoreUrgentFiles(remaining seqset.Set) bool {
	u := &j.urgency
	u.mutex.Lock()
	defer u.mutex.Unlock()
	_, urgency := u.current.selectMostUrgent(remaining)
	moreUrgent := u.current.listMoreUrgent(urgency)
	return !moreUrgent.Intersect(j.copied).IsEmpty() || !moreUrgent.Subtract(j.files).Subtract(u.initial.listMoreUrgent(urgency)).IsEmpty()
}

// getKeptFreeShare returns the kept_free_share of the running batch.
func (j *copyJob) getKeptFreeShare() float64 {
	if !j.isPlannedRepair {
		return 0
	}
	// The space that a peer keeps for files at risk is for their first new copy.
	if j.shared != nil && j != j.shared.jobs[0] {
		return policy.UrgencyRoutine.GetKeptFreeShare(false)
	}
	return j.urgency.batchUrgency.GetKeptFreeShare(j.isReserveExpired)
}

// updateUrgency follows each assessment of a volume that has work. The planner must be locked.
func (t *transferScheduler) updateUrgency(population *policy.Population, state *volumeState) {
	work, files := state.work, t.index.listUrgentFiles(state)
	_, urgency := files.selectMostUrgent(work.belowFloor)
	if urgency == policy.UrgencyLastCopy && work.urgency != urgency {
		// The backoff may stem from timeouts behind other transfers, and a refusal from the reserve that a last copy may use.
		work.transfer.resetBackoff()
		maps.DeleteFunc(state.failedDestinations, func(peerID uint64, _ destinationFailure) bool {
			return !population.HasUploadRoom(t.index.peers[peerID].Index, 1)
		})
	}
	work.urgency = urgency
	if work.repair != nil {
		for _, job := range work.repair.listJobs() {
			job.urgency.update(files)
		}
		mostUrgent, jobUrgency := files.selectMostUrgent(work.repair.files)
		t.placer.planner.SetUrgency(&work.repairPlan, jobUrgency)
		// The job continues from another holder if its planned source has departed, or has lost the files.
		sourceIDs := t.index.listSources(state.volume, mostUrgent, 0)
		if len(sourceIDs) > 0 && !slices.ContainsFunc(sourceIDs, func(peerID uint64) bool { return t.index.peers[peerID].Index == work.repairPlan.Source }) {
			t.placer.planner.SetSource(&work.repairPlan, t.index.peers[sourceIDs[0]].Index)
			work.repairSourceID = sourceIDs[0]
		}
	}
	if running := work.delivery; running != nil {
		running.job.urgency.update(files)
		running.omitsLastCopies = !files.lastCopies.Intersect(work.belowFloor).Subtract(running.files).IsEmpty()
	}
}
