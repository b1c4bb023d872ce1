package shardleader

// Holders that return end a repair, and may depart again. So its destination stays a staged holder for a while, and the
// volume's next repair continues there. Staged files are no copies, and that repair checks floor and the limit as any other.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// stageRetention is policy time. It is below the hour after which a peer discards a staged pack.
const stageRetention = 50 * time.Minute

// retainedStage describes the staged files of a repair that was no longer needed.
type retainedStage struct {
	peerID, bootID uint64
	placement      uint32
	// files is those of the repair, and staged the part that the peer has.
	files, staged seqset.Set
	endTime       time.Duration
}

// retainStage follows a repair. If that has made no copy, it keeps the destination that has the most staged files.
func (t *transferScheduler) retainStage(state *volumeState, jobs []*copyJob) {
	if slices.ContainsFunc(jobs, func(job *copyJob) bool { return !job.copied.IsEmpty() }) {
		return
	}
	for _, job := range jobs {
		if job.unactivated.IsEmpty() || job.result != nil && !errors.Is(job.result, context.Canceled) || job.isDestinationFull || job.isLagging ||
			state.retainedStage != nil && state.retainedStage.staged.Count() >= job.unactivated.Count() {
			continue
		}
		state.retainedStage = &retainedStage{
			peerID: job.destination.PeerID, bootID: job.destinationBootID, placement: job.destination.Placement,
			files: job.files, staged: job.unactivated, endTime: t.index.policyTime + stageRetention,
		}
	}
}

// findRetainedHolder returns the holder of the volume's retainedStage, or nil. It forgets a stage that is of no more use, that has
// bytes of a deleted file, or whose slots other work may need.
func (x *stateIndex) findRetainedHolder(state *volumeState) *catalog.Holder {
	stage, volume := state.retainedStage, state.volume
	if stage == nil {
		return nil
	}
	holder, peer := volume.FindPlacement(stage.placement), x.peers[stage.peerID]
	if holder == nil || holder.State != catalog.HolderStaged || !holder.Unremoved.IsEmpty() || !stage.staged.Subtract(volume.Live).IsEmpty() ||
		x.policyTime >= stage.endTime || !peer.IsOnline() || !peer.Accepting || peer.Distrusted || peer.BootID != stage.bootID ||
		slices.ContainsFunc(volume.Holders, func(other catalog.Holder) bool { return x.isReleasing(x.peers[other.PeerID], volume.ID) }) ||
		state.work != nil && !state.work.reconstruction.files.IsEmpty() || !x.listUndelivered(volume).IsEmpty() && x.isShortOfSlots(volume) {
		state.retainedStage = nil
		return nil
	}
	return holder
}

// isShortOfSlots reports whether a file has no free slot but the last, which most repairs may not take.
func (x *stateIndex) isShortOfSlots(volume *catalog.Volume) bool {
	return !x.listUnexpirableExcess(volume, x.Settings.GetCopyLimit()-2).IsEmpty()
}

// listResumableFiles returns the files for which a repair can continue at the retained holder.
func (x *stateIndex) listResumableFiles(state *volumeState) seqset.Set {
	if holder := x.findRetainedHolder(state); holder != nil {
		return holder.SelectReserved(state.retainedStage.files)
	}
	return ""
}

// resumeStage makes job continue the retained repair. It has all files of that one, because its activation must exclude each
// staged file that is not needed.
func (j *copyJob) resumeStage(stage *retainedStage, holder *catalog.Holder) {
	j.files, j.copied, j.destination = stage.files, stage.staged, *holder
}
