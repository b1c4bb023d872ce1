package shardleader

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// The gateway delivers initial copies from the upload's body. The leader leaves it completionDelay, plus the time for the
	// volume's bytes at gatewayWriteRate bytes per second, before it uses peers' uplinks for them. A gateway that takes
	// longer than wire.UploadRenewInterval renews the upload while it writes.
	completionDelay  = 2 * time.Second
	gatewayWriteRate = 2 << 20
)

// startCompletion delivers the initial copies that have been undelivered for longer than a gateway needs. A copy stays undelivered
// until it is delivered: to its holder, or to another peer if that holder cannot take it.
func (r *repairScheduler) startCompletion(ctx context.Context, state *volumeState, undelivered seqset.Set) {
	volume, work := state.volume, state.work
	undelivered = undelivered.Subtract(r.listDeferredFiles(state))
	// A file without a source must not keep later files waiting.
	if undelivered = undelivered.Intersect(r.index.listReadableFiles(volume)); work.undelivered.Intersect(undelivered).IsEmpty() {
		work.undelivered, work.undeliveredTime = undelivered, time.Now()
	}
	// Undelivered copies postpone a repair, so a file that is at risk without them does not wait for a slow gateway.
	due, age := work.undelivered.Intersect(undelivered), time.Since(work.undeliveredTime)
	urgent := due.Intersect(state.reachable.listBelow(r.Settings.GetUrgentFloor()))
	hasWaited := age >= completionDelay+min(time.Duration(volume.LiveBytes/gatewayWriteRate)*time.Second, wire.UploadRenewInterval)
	if !work.completion.isReady() || work.transfer.isRunning() || work.delivery != nil || age < completionDelay || !hasWaited && urgent.IsEmpty() || r.runner.isAtTaskLimit(taskCompletion) {
		return
	}
	candidates := []seqset.Set{urgent}
	if hasWaited {
		candidates = append(candidates, due.Subtract(r.placer.listWrittenFiles(volume.ID, due, wire.UploadRenewInterval+completionDelay)))
	}
	for _, due := range candidates {
		for _, index := range r.random.Perm(len(volume.Holders)) {
			holder := &volume.Holders[index]
			if files := holder.Undelivered.Intersect(due); !files.IsEmpty() && r.index.peers[holder.PeerID].IsOnline() && r.deliverUndelivered(ctx, state, holder, files) {
				return
			}
		}
	}
	// No peer can take these files now, so later undelivered files are tried next.
	if work.completion.retryTime = time.Now().Add(minRetryDelay); hasWaited {
		work.undelivered, work.undeliveredTime = undelivered, time.Now()
	}
}

// deliverUndelivered reports whether it started a task for some of the files that are undelivered to a holder.
func (r *repairScheduler) deliverUndelivered(ctx context.Context, state *volumeState, holder *catalog.Holder, files seqset.Set) bool {
	volume, slot := state.volume, &state.work.completion
	cancellation := &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: holder.PeerID}
	redirectable := files.Intersect(holder.Unreserved)
	// A late write to a replacement holder, or a repair, may have completed the file.
	if complete := files.Intersect(state.counted.listAtLeast(int(r.Settings.Target))); !complete.IsEmpty() {
		cancellation.Cancelled = []byte(complete)
		return r.runner.startTask(ctx, taskCompletion, slot, func(ctx context.Context) error { return r.updateHolder(ctx, cancellation) }, nil)
	}
	job := &copyJob{volumeID: volume.ID, files: files.Intersect(r.index.listReceivableFiles(volume, holder)), destination: *holder}
	if !r.index.peers[holder.PeerID].Accepting {
		job.files = job.files.Subtract(redirectable)
	}
	// A read-only disk cannot fence its slots, so those copies go to spare ones.
	if state.isFailedDestination(holder.PeerID) {
		if redirectable = redirectable.Union(files.Intersect(state.failedDestinations[holder.PeerID].refusedFiles)); !r.index.peers[holder.PeerID].Accepting {
			redirectable = files
		}
	}
	if job.files.IsEmpty() || state.isFailedDestination(holder.PeerID) {
		if job = r.transfers.planAdditionalCopies(state, redirectable); job == nil {
			return false
		}
	}
	if job.destination.PeerID != holder.PeerID {
		// A copy that was also undelivered to its destination counts only for that holder.
		redirectable = redirectable.Subtract(job.destination.Undelivered)
	}
	job.sourcePeerIDs = r.index.listSources(volume, job.files, job.destination.PeerID)
	return r.transfers.startTransfer(ctx, taskCompletion, state, slot, job, func(ctx context.Context) error {
		err := r.writer.writeCopies(ctx, job)
		cancellation.Cancelled = []byte(job.copied.Intersect(redirectable))
		r.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{job.describeProgress(), cancellation}, CompletionBytes: job.transferredBytes})
		return err
	}, nil)
}

// listDeferredFiles returns the parts whose remaining copies can wait: they are not at risk, and delay no holder's release.
func (r *repairScheduler) listDeferredFiles(state *volumeState) seqset.Set {
	deferred := r.deferredParts.listFiles(state.volume.ID)
	if deferred.IsEmpty() || slices.ContainsFunc(state.volume.Holders, func(holder catalog.Holder) bool { return r.index.peers[holder.PeerID].Releasing }) {
		return ""
	}
	return deferred.Subtract(state.reachable.listBelow(r.Settings.GetUrgentFloor()))
}

// canDeliver reports whether an online holder's undelivered copy is on its way, to it or to another peer. It is not while the holder
// keeps refusing writes, or has yet to remove an earlier generation.
func (s *volumeState) canDeliver(holder *catalog.Holder, generation uint64) bool {
	failure := s.failedDestinations[holder.PeerID]
	// The slot of a refused file is evicted so that the copy can go to another peer.
	isBlocked := holder.Unremoved.Contains(generation) && !failure.refusedFiles.Contains(generation)
	return holder.IsWritable() && !isBlocked && failure.failureCount <= maxDestinationFailures
}
