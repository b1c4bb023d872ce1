package shardleader

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

const (
	// An attempt to reconstruct files waits minReconstructionDelay, which leaves a request the time to end. Each failure to
	// read the same files from the same sources doubles the delay.
	minReconstructionDelay   = 2 * time.Second
	maxReconstructionDoubles = 11
)

// reconstruction is the repair of files that have no reachable copy on record, from bytes that do not count as copies.
type reconstruction struct {
	task          taskSlot
	files         seqset.Set
	sourcePeerIDs []uint64
	failureCount  int
	retryTime     time.Time
	// remaining has the files with which the next attempt continues. It is empty once all files were attempted.
	remaining seqset.Set
}

// listUncountedBytes returns the live files of which a holder may have bytes that are no copy on record: damaged
// ones, those that the guard of removals has kept, and those of an earlier generation.
func listUncountedBytes(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	files := holder.Corrupt.Union(holder.Unremoved.Union(listPossibleSuccessors(volume, holder)).Intersect(volume.Live))
	if holder.Dropping {
		files = files.Union(listDroppedFiles(volume, holder))
	}
	return files
}

// planReconstruction returns those of the unreadable files of which online holders have bytes, and those holders.
func (r *repairScheduler) planReconstruction(volume *catalog.Volume, unreadable seqset.Set) (files seqset.Set, sourcePeerIDs []uint64) {
	for index := 0; index < len(volume.Holders) && !unreadable.IsEmpty(); index++ {
		holder := &volume.Holders[index]
		if stored := listUncountedBytes(volume, holder).Intersect(unreadable); !stored.IsEmpty() && r.index.peers[holder.PeerID].IsOnline() {
			files, sourcePeerIDs = files.Union(stored), append(sourcePeerIDs, holder.PeerID)
		}
	}
	return files, sourcePeerIDs
}

func (r *reconstruction) update(files seqset.Set, sourcePeerIDs []uint64) {
	if !files.Subtract(r.files).IsEmpty() || slices.ContainsFunc(sourcePeerIDs, func(peerID uint64) bool { return !slices.Contains(r.sourcePeerIDs, peerID) }) {
		r.failureCount, r.retryTime = 0, time.Now().Add(minReconstructionDelay)
	}
	r.files, r.sourcePeerIDs = files, sourcePeerIDs
}

// startReconstruction gives the files one intact copy, from which an ordinary repair continues. The gateway combines the
// sources' intact chunks. The files are read once beforehand, so that those that are lost take no slot. That read
// ends at its second failed batch, so that lost files do not delay the write or the volume's repairs for long.
func (r *repairScheduler) startReconstruction(ctx context.Context, state *volumeState) {
	progress := &state.work.reconstruction
	if !progress.task.isReady() || state.work.transfer.isRunning() || state.work.delivery != nil || time.Now().Before(progress.retryTime) {
		return
	}
	progress.retryTime = time.Now().Add(minReconstructionDelay)
	job := r.transfers.planAdditionalCopies(state, progress.files)
	if job == nil {
		return
	}
	job.files, job.sourcePeerIDs = cmp.Or(job.files.Intersect(progress.remaining), job.files), progress.sourcePeerIDs
	read := &copyJob{volumeID: job.volumeID, files: job.files, sourcePeerIDs: job.sourcePeerIDs}
	r.transfers.startTransfer(ctx, taskReconstruction, state, &progress.task, job, func(ctx context.Context) error {
		if err := r.copier.runCopyJob(ctx, read); err != nil {
			r.Logger.Debug("files cannot be reconstructed", "error", err)
		}
		r.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: read.transferredBytes})
		if job.files = read.copied; job.files.IsEmpty() {
			return nil
		}
		return r.writer.repair(ctx, job)
	}, func(error) {
		progress.remaining = ""
		if unread := read.files.Subtract(read.attempted); !unread.IsEmpty() && !read.attempted.IsEmpty() {
			// The readable files are included because their write may have failed.
			progress.remaining = unread.Union(read.copied)
		} else if read.copied.IsEmpty() {
			progress.failureCount++
		}
		progress.retryTime = time.Now().Add(minReconstructionDelay << min(progress.failureCount, maxReconstructionDoubles))
	})
}
