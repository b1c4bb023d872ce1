package shardleader

import (
	"cmp"
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// copyWriter makes new copies: it reserves their slots, and stages and activates them.
type copyWriter struct {
	*shardAccess
	peerClient *peerClient
	slots      *slotManager
	placer     *placer
	copier     *copier
	remover    *remover
}

// repair runs a job, and records its copies as a repair.
func (w *copyWriter) repair(ctx context.Context, job *copyJob) error {
	err := w.writeCopies(ctx, job)
	err = cmp.Or(err, w.auditNewCopies(ctx, job))
	if readBytes := job.transferredBytes - job.sharedBytes; readBytes > 0 || !job.copied.IsEmpty() {
		w.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{job.describeProgress()}, RepairBytes: readBytes})
	}
	return err
}

// auditNewCopies reads one chunk back from a job's destination, whose word alone is no copy. After a failure the job
// has no copies, and those that the peer lists count only once they were read back.
func (w *copyWriter) auditNewCopies(ctx context.Context, job *copyJob) error {
	files := w.sampleFiles(job.copied.Intersect(w.getVolume(job.volumeID).Live), 1)
	if files.IsEmpty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readProbeTimeout)
	defer cancel()
	audit := &copyJob{volumeID: job.volumeID, files: files, sourcePeerIDs: []uint64{job.destination.PeerID}, samplesChunk: true}
	// A timeout or a departure says nothing about the copy.
	if err := w.copier.runCopyJob(ctx, audit); err != nil && !audit.damaged.IsEmpty() {
		job.copied, job.hasPeerFailed = "", true
		return fmt.Errorf("peer %016x did not return a copy that it confirmed: %w", job.destination.PeerID, err)
	}
	return nil
}

// writeCopies runs a job, whose copies the caller records. For a new holder the order is: reserve the slot, stage the files,
// commit the activation, activate them on the peer. A crash before the activation is committed leaves a staged holder, which is
// fenced. A crash after it leaves an active holder without files on record, which its inventory completes or which is dropped.
func (w *copyWriter) writeCopies(ctx context.Context, job *copyJob) (err error) {
	isStaged := job.destination.State == catalog.HolderStaged
	// A staged destination with a placement is a retained one, which has its slots.
	if isStaged && job.destination.Placement == 0 || !isStaged && !job.destination.Unreserved.Intersect(job.files).IsEmpty() {
		w.slots.trackNewSlots(job)
		defer w.freeUnwrittenSlots(ctx, job)
		job.destination.Placement, err = w.slots.reserveSlots(ctx, job.volumeID, job.destination.PeerID, job.files, isStaged)
	}
	if err == nil {
		err = w.copier.runCopyJob(ctx, job)
	}
	if job.shared.finishCopying(job); isStaged && !job.copied.IsEmpty() {
		job.unactivated = job.copied
		if activationErr := w.activate(ctx, job); activationErr != nil {
			job.copied, err = "", activationErr
		}
	}
	return err
}

// activate turns the staged files that are still needed into copies.
func (w *copyWriter) activate(ctx context.Context, job *copyJob) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// A destination that left would keep its slot for the whole departure timeout without having a copy.
	if peer := w.PeerTable.GetPeer(job.destination.PeerID); !peer.IsOnline() {
		return fmt.Errorf("destination %016x of volume %016x went offline", peer.ID, job.volumeID)
	}
	job.shared.claimCopies(job, job.copied)
	volume, needed := w.getVolume(job.volumeID), job.listNeededFiles()
	live := job.copied.Intersect(volume.Live)
	if live.Intersect(needed).IsEmpty() {
		job.copied = ""
		return nil
	}
	// A holder may have rejoined during the transfer.
	if w.slots.selectWritableFiles(volume, job.destination.Placement, live) != live {
		return w.newLimitError(volume.ID)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), peerCallTimeout)
	defer cancel()
	job.unactivated = ""
	if err := w.changeHolder(ctx, volume, job.destination.Placement, catalogpb.ChangeHolder_CHANGE_ACTIVATE); err != nil {
		return err
	}
	request, err := w.prepareActivation(ctx, job, volume)
	if err != nil {
		return err
	}
	inventory, err := wire.Activate.Call(ctx, w.Network.Route(job.destination.PeerID), request)
	if err != nil {
		return fmt.Errorf("activate volume %016x on peer %016x: %w", volume.ID, job.destination.PeerID, err)
	}
	// The peer may have restarted during the transfer, and lost what it had staged.
	activated, err := seqset.Parse(inventory.Generations)
	job.copied = job.copied.Intersect(activated)
	return err
}

// prepareActivation excludes the staged files that are back at floor or at the copy limit. A holder can return during any commit
// or call, so the last check follows them all, and the request's fencing token bounds the time from that check to the new copies.
func (w *copyWriter) prepareActivation(ctx context.Context, job *copyJob, volume *catalog.Volume) (request *wire.PlacementRequest, err error) {
	listUnneededFiles := func() seqset.Set {
		current := w.getVolume(job.volumeID)
		unwritable := job.copied.Subtract(w.slots.selectWritableFiles(current, job.destination.Placement, job.copied))
		return job.files.Subtract(job.listNeededFiles()).Union(unwritable).Intersect(current.Live)
	}
	request = makePlacementRequest(volume, &job.destination)
	for excluded := listUnneededFiles(); ; {
		if err := w.excludeStagedFiles(ctx, job, excluded); err != nil {
			return nil, err
		}
		if request.FencingToken, err = w.peerClient.fetchFencingToken(ctx, holderKey{job.volumeID, job.destination.PeerID}); err != nil {
			return nil, err
		}
		unneeded := listUnneededFiles().Subtract(excluded)
		if unneeded.IsEmpty() {
			return request, nil
		}
		excluded = excluded.Union(unneeded)
	}
}

// excludeStagedFiles has a job's destination remove the unneeded files and those that were deleted during the transfer,
// because a peer activates every staged file that has no tombstone.
func (w *copyWriter) excludeStagedFiles(ctx context.Context, job *copyJob, unneeded seqset.Set) error {
	if !unneeded.IsEmpty() {
		if err := w.slots.evictEmptySlots(ctx, job.volumeID, job.destination.Placement, unneeded); ignoreConflict(err) != nil {
			return err
		}
	}
	volume := w.getVolume(job.volumeID)
	holder := volume.FindPlacement(job.destination.Placement)
	if holder == nil {
		return fmt.Errorf("placement %d of volume %016x ended during its activation", job.destination.Placement, job.volumeID)
	}
	return w.remover.removeFiles(ctx, volume, holder)
}

// freeUnwrittenSlots follows a job, and frees its destination's certainly empty slots. They need no fence, so the peer may be
// offline, and the next leader need not assume a copy in them.
func (w *copyWriter) freeUnwrittenSlots(ctx context.Context, job *copyJob) {
	defer w.slots.pruneUnwrittenSlots(job)
	volume := w.getVolume(job.volumeID)
	holder := volume.FindPlacement(job.destination.Placement)
	if holder == nil || !holder.IsWritable() {
		return
	}
	files := holder.SelectReserved(w.slots.listUnwrittenSlots(volume, holder))
	if files = files.Subtract(w.placer.listWrittenFiles(volume.ID, files, uploadTimeout)); files.IsEmpty() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	if err := w.slots.evictEmptySlots(ctx, volume.ID, holder.Placement, files); err != nil {
		w.Logger.Debug("unwritten slots were not freed", "error", err)
		return
	}
	// An upload may have chosen a slot before the eviction. It has noted that once it releases the planner.
	w.placer.plan(func(*peertable.Table) {
		w.slots.unwrittenSlots.editEntry(makeHolderKey(volume, holder), func(entry *unwrittenSlots) { files = files.Intersect(entry.files).Subtract(entry.inFlight) })
	})
	w.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{
		{VolumeId: volume.ID, PeerId: holder.PeerID, Placement: holder.Placement, Removed: []byte(files)},
	}})
}
