package shardleader

import (
	"cmp"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

const (
	// A cancelled batch is read again. So once holders have ended a volume's repair twice within flappingPeriod, its batch may
	// finish. That of a large file gets only the time for lingerBytes, which exceeds the parts that a cancellation loses.
	flappingPeriod               = 24 * time.Hour
	lingerBytes                  = 2 * maxBatchBytes
	minLingerTime, maxLingerTime = 2 * time.Second, 5 * time.Minute
)

// countExpectedCopies counts the copies that postpone a repair, apart from those at the destinations of excluded. An initial copy
// that is on its way to an online holder is one, unless it is slow or waits for a slow one.
func (x *stateIndex) countExpectedCopies(state *volumeState, excluded ...*copyJob) coverage {
	volume := state.volume
	return computeComputerCoverage(volume, x.getAssessedPeer, classExpected, func(holder *catalog.Holder) seqset.Set {
		switch {
		case slices.ContainsFunc(excluded, func(job *copyJob) bool { return job.destination.PeerID == holder.PeerID }):
			return ""
		case state.areUndeliveredCopiesOverdue():
			return volume.ListCopies(holder)
		}
		return volume.ListCopies(holder).Union(x.listArrivingFiles(state, holder))
	})
}

// setLackingFiles tells the jobs of a repair which files are below floor.
func (x *stateIndex) setLackingFiles(state *volumeState, repair *copyJob, lacking seqset.Set) {
	if repair.shared != nil {
		repair.shared.setOtherCopies(x.countExpectedCopies(state, repair.shared.jobs...))
	}
	for _, job := range repair.listJobs() {
		job.lacking.Store(&lacking)
	}
}

// updateRepairNeed follows each assessment of a volume that has work, and ends a repair whose files are at floor. One whose
// sources left is not cancelled: it fails, and keeps what it has copied. Without hasVolumeChanged, the cause is a holder's return.
func (t *transferScheduler) updateRepairNeed(population *policy.Population, state *volumeState, lacking seqset.Set, hasVolumeChanged bool) {
	work, repair := state.work, state.work.repair
	if repair == nil {
		return
	}
	wasNeeded := !repair.listLackingFiles().IsEmpty()
	if t.index.setLackingFiles(state, repair, lacking); !repair.listLackingFiles().IsEmpty() {
		work.stopLingering()
		return
	}
	if wasNeeded && !hasVolumeChanged {
		isFlapping := state.repairBackoff != nil && t.index.policyTime < state.repairBackoff.Until+flappingPeriod
		if isFlapping && repair.destination.State == catalog.HolderStaged {
			work.lingerTimer = time.AfterFunc(t.computeLingerTime(work), work.transfer.cancel)
		}
		state.repairBackoff = cmp.Or(state.repairBackoff, &policy.RepairBackoff{})
		population.ExtendBackoff(state.repairBackoff)
	}
	if work.lingerTimer == nil {
		work.transfer.cancel()
	}
}

// computeLingerTime returns how long the running batch of an unneeded repair may continue.
func (t *transferScheduler) computeLingerTime(work *volumeWork) time.Duration {
	if !slices.ContainsFunc(work.repair.listJobs(), func(job *copyJob) bool { return job.hasResumableBatch.Load() }) {
		return maxLingerTime
	}
	if rate := getUplinkRate(t.index.peers[work.repairSourceID].Spec); rate > 0 {
		return min(max(lingerBytes*time.Second/time.Duration(rate), minLingerTime), maxLingerTime)
	}
	return minLingerTime
}

func (w *volumeWork) stopLingering() {
	if w.lingerTimer != nil {
		w.lingerTimer.Stop()
		w.lingerTimer = nil
	}
}
