package shardleader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A batch is the unit of resumption, and the most that a cancelled transfer can overstate its bytes by.
	maxBatchFiles = 256
	maxBatchBytes = 4 << 20
	// maxVerificationFiles is higher, because an excess lasts until the last batch of its read-back.
	maxVerificationFiles = 1024
	// maxRemovalFiles keeps a request's tombstones within the reserve of a peer whose disk is full. Outdated
	// peers commit all of a request or none.
	maxRemovalFiles = 500
	unlimitedBytes  = math.MaxInt64
	// maxBatchAttempts counts consecutive attempts that copy nothing.
	maxBatchAttempts = 2
	recordTimeout    = 5 * time.Second
)

// copyJob copies files from sources to a destination through a gateway, or without a destination verifies them.
type copyJob struct {
	volumeID      uint64
	files         seqset.Set
	sourcePeerIDs []uint64
	destination   catalog.Holder
	// predecessors are those of the one source of a verification.
	predecessors predecessors
	// samplesChunk verifies one random chunk of each file.
	samplesChunk bool
	// maxFiles, unless it is 0, replaces maxBatchFiles.
	maxFiles int
	// maxBytesPerSecond limits the rate of each batch, unless it is 0.
	maxBytesPerSecond int64
	urgency           jobUrgency
	// isPlannedRepair lets the job succeed without some of files, which a further job then copies. It also keeps the
	// destination's reserve for more urgent repairs.
	isPlannedRepair bool
	// isReserveExpired is as in policy.Transfer.
	isReserveExpired bool
	// abandonsSlowDestination makes a gateway report a slow destination as full.
	abandonsSlowDestination bool
	// lacking, once set, is the files of the volume that are below floor now. The job omits the others.
	lacking atomic.Pointer[seqset.Set]
	// shared is nil unless the job is one of a repair with several destinations.
	shared *sharedTransfer
	// destinationBootID is that of a planned repair's destination at its start.
	destinationBootID uint64
	// hasResumableBatch reports that the latest batch has a file whose parts outlast a cancellation.
	hasResumableBatch atomic.Bool

	// contactID is wire.CopyFilesRequest.DestinationBootId for the next batch.
	contactID uint64
	// copied and transferredBytes are the progress so far.
	copied           seqset.Set
	transferredBytes int64
	// sharedBytes is the part of transferredBytes that was read for another job.
	sharedBytes int64
	// unactivated is the files that the job has left staged.
	unactivated seqset.Set
	// lagMs and isLagging are from the last batch's wire.CopyFilesResponse. isLagging ends the job.
	lagMs     int64
	isLagging bool
	// result is the error of a planned repair's job.
	result error
	// attempted has the files of all batches so far, whatever their results.
	attempted seqset.Set
	// damaged has the files of a verification that the first source lacks or returned with wrong bytes.
	damaged seqset.Set
	// hasPeerFailed reports that a gateway answered that a source or the destination failed.
	hasPeerFailed bool
	// isSourceOverloaded and isSourceServing are from the last batch's wire.CopyFilesResponse.
	isSourceOverloaded, isSourceServing bool
	// isDestinationFull reports that the destination refused a file for lack of space, which ends the job.
	isDestinationFull bool
	// resumableBytes is the highest of the batches' wire.CopyFilesResponse since the last that copied a file.
	resumableBytes int64
	// isProgressUnknown reports that the gateway was lost during the batch of a resumable file.
	isProgressUnknown bool
}

// listNeededFiles returns the files below floor of which the job may make a copy.
func (j *copyJob) listNeededFiles() seqset.Set {
	return j.shared.selectBelowFloor(j, j.listLackingFiles())
}

func (j *copyJob) listLackingFiles() seqset.Set {
	if lacking := j.lacking.Load(); lacking != nil {
		return j.files.Intersect(*lacking)
	}
	return j.files
}

// copier copies and verifies files through gateways. It is safe for concurrent use.
type copier struct {
	*shardAccess
	peerClient *peerClient
	slots      *slotManager

	batchTimeouts batchTimeouts
}

// runCopyJob runs a job in batches, the most urgent files first. Files that are deleted meanwhile are skipped. A file that fails, or is at the copy
// limit, does not keep the others from being copied.
func (c *copier) runCopyJob(ctx context.Context, job *copyJob) (firstFailure error) {
	var skipped seqset.Set
	for attempt := 1; ; attempt++ {
		listRemainingFiles := func() seqset.Set {
			return job.listNeededFiles().Subtract(job.copied).Subtract(skipped).Intersect(c.getVolume(job.volumeID).Live)
		}
		if !listRemainingFiles().IsEmpty() {
			if err := c.updateContactID(ctx, job); err != nil {
				return cmp.Or(ctx.Err(), err)
			}
		}
		volume, remaining := c.getVolume(job.volumeID), listRemainingFiles()
		if remaining.IsEmpty() {
			return firstFailure
		}
		if job.destination.PeerID != 0 {
			if remaining = c.slots.selectWritableFiles(volume, job.destination.Placement, remaining); remaining.IsEmpty() {
				return cmp.Or(firstFailure, c.newLimitError(volume.ID))
			}
		}
		if job.isPlannedRepair && job.delaysMoreUrgentFiles(remaining) {
			return firstFailure
		}
		batchContext, remaining := job.urgency.beginBatch(ctx, remaining)
		files, batch, err := c.readManifest(job.volumeID, remaining, cmp.Or(job.maxFiles, maxBatchFiles), maxBatchBytes)
		if err != nil {
			job.urgency.endBatch()
			return err
		}
		job.attempted = job.attempted.Union(batch)
		copiedBefore, start := job.copied, time.Now()
		if err = c.copyNeededBatch(batchContext, job, files); err == nil && job.isPlannedRepair && job.urgency.batchUrgency == policy.UrgencyRoutine {
			c.leaveBusySource(job, volume, sumSealedSizes(files), time.Since(start))
		}
		if job.urgency.endBatch(); err != nil && job.destination.PeerID != 0 {
			c.slots.noteRestoredWrites(job, batch.Subtract(job.copied))
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case job.isDestinationFull || job.isLagging || errors.Is(err, errBatchNotShared):
			return err
		case errors.Is(err, errBatchDeferred):
			if job.isPlannedRepair && !job.copied.IsEmpty() {
				return firstFailure
			}
			c.rotateSources(job, volume, remaining, 0)
			attempt = 0
		case err == nil || job.copied != copiedBefore || errors.Is(err, errBatchPreempted):
			attempt = 0
		case attempt >= maxBatchAttempts:
			// One batch that fails may be damaged files. A second suggests that a peer is the cause.
			if firstFailure != nil {
				return firstFailure
			}
			firstFailure, skipped, attempt = err, batch, 0
		}
	}
}

func sumSealedSizes(files []*wire.FileEntry) (total int64) {
	for _, file := range files {
		total += file.SealedSize
	}
	return total
}

func (c *copier) copyBatch(ctx context.Context, job *copyJob, files []*wire.FileEntry) error {
	batchBytes := sumSealedSizes(files)
	var sourceID uint64
	var gateway link.Caller
	var err error
	for _, sourceID = range job.sourcePeerIDs {
		if gateway, err = c.Network.RouteToGateway(sourceID); err == nil {
			break
		}
	}
	if gateway == nil {
		return fmt.Errorf("none of the %d sources of volume %016x is online", len(job.sourcePeerIDs), job.volumeID)
	}
	start, baseTimeout, doubleCount := time.Now(), c.computeBaseTimeout(sourceID, batchBytes), 0
	if !job.samplesChunk {
		doubleCount = c.batchTimeouts.getDoubleCount(sourceID)
	}
	if job.maxBytesPerSecond > 0 {
		baseTimeout += time.Duration(min(batchBytes/job.maxBytesPerSecond, 1<<25)) * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, baseTimeout<<doubleCount)
	defer cancel()
	job.hasResumableBatch.Store(slices.ContainsFunc(files, (*wire.FileEntry).IsResumable))
	response, isReader, err := c.callCopyFiles(ctx, job, gateway, &wire.CopyFilesRequest{
		VolumeId: job.volumeID, Files: files, SourcePeerIds: job.sourcePeerIDs, DestinationPeerId: job.destination.PeerID,
		Placement: job.destination.Placement, Staged: job.destination.State == catalog.HolderStaged, SamplesChunk: job.samplesChunk,
		IsUrgent: job.urgency.batchUrgency != policy.UrgencyRoutine, IsLastCopy: job.urgency.batchUrgency == policy.UrgencyLastCopy,
		KeptFreeShare: job.getKeptFreeShare(), DestinationBootId: job.contactID,
		IsDeferrable: job.destination.PeerID != 0, MaxBytesPerSecond: job.maxBytesPerSecond, AbandonsSlowDestination: job.abandonsSlowDestination,
		DelaysActivation: job.destination.State == catalog.HolderStaged && !job.copied.IsEmpty(), LagMs: job.lagMs,
	})
	if errors.Is(err, errBatchNotShared) {
		return err
	}
	if !isReader {
		defer func(before int64) { job.sharedBytes += job.transferredBytes - before }(job.transferredBytes)
	}
	job.lagMs, job.isLagging = response.GetLagMs(), response.GetIsLagging()
	job.isSourceOverloaded, job.isSourceServing = response.GetIsSourceOverloaded(), response.GetIsSourceServing()
	if isReader && !job.samplesChunk && (err == nil || time.Since(start) >= baseTimeout) {
		c.batchTimeouts.noteResult(sourceID, doubleCount, time.Since(start), baseTimeout)
	}
	if errors.Is(err, errBatchPreempted) || err != nil && errors.Is(context.Cause(ctx), errBatchPreempted) {
		// The destination keeps the parts of a larger file, so at most this much is sent again.
		job.transferredBytes += min(batchBytes, maxBatchBytes)
		return errBatchPreempted
	}
	if err != nil {
		job.transferredBytes += batchBytes
		job.isProgressUnknown = ctx.Err() == nil && job.hasResumableBatch.Load()
		return fmt.Errorf("copy files of volume %016x: %w", job.volumeID, err)
	}
	job.transferredBytes += response.TransferredBytes
	copied, copiedErr := seqset.Parse(response.Generations)
	damaged, damagedErr := seqset.Parse(response.DamagedGenerations)
	if err := errors.Join(copiedErr, damagedErr); err != nil {
		return err
	}
	job.copied, job.damaged = job.copied.Union(copied), job.damaged.Union(damaged).Subtract(copied)
	if job.resumableBytes = max(job.resumableBytes, response.ResumableBytes); !copied.IsEmpty() {
		job.resumableBytes = response.ResumableBytes
	}
	if response.IsDeferred {
		return errBatchDeferred
	}
	if copied.Count() < int64(len(files)) {
		// Like a timeout, an overload shows nothing about a peer or its copies, until audits have found that it lasts.
		isBusy := job.isSourceOverloaded && (job.isSourceServing || !c.PeerTable.GetPeer(job.sourcePeerIDs[0]).Distrusted)
		job.hasPeerFailed, job.isDestinationFull = job.hasPeerFailed || !isBusy, response.IsDestinationFull
		return fmt.Errorf("copy files of volume %016x: %s", job.volumeID, response.Failure)
	}
	return nil
}

// updateContactID precedes the choice of a batch for an active holder. A write that a pause or a network holds back can outlast
// the peer's absence, and its replacement by another copy. A staged file is checked at its activation instead.
func (c *copier) updateContactID(ctx context.Context, job *copyJob) error {
	peerID := job.destination.PeerID
	if peerID == 0 || job.destination.State == catalog.HolderStaged {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	response, err := wire.ListDamagedCopies.Call(ctx, c.Network.Route(peerID), &wire.DamagedCopiesRequest{VolumeId: job.volumeID})
	if err != nil {
		return fmt.Errorf("get the contact ID of peer %016x: %w", peerID, err)
	}
	// A peer of the fifth release only refuses writes from before its restart.
	job.contactID = cmp.Or(response.ContactId, c.PeerTable.GetPeer(peerID).BootID)
	return nil
}

// callCopyFiles sends request to gateway, and records which of the destination's slots it may have filled. isReader is false
// if the request used the reads of another job.
func (c *copier) callCopyFiles(ctx context.Context, job *copyJob, gateway link.Caller, request *wire.CopyFilesRequest,
) (response *wire.CopyFilesResponse, isReader bool, err error) {
	if request.DestinationPeerId == 0 {
		response, err = wire.CopyFiles.Call(ctx, gateway, request)
		return response, true, err
	}
	key, batch := holderKey{request.VolumeId, request.DestinationPeerId}, wire.ListGenerations(request.Files)
	c.slots.unwrittenSlots.beginBatch(key, batch)
	if isReader = job.shared == nil; isReader {
		response, err = wire.CopyFiles.Call(ctx, gateway, request)
	} else {
		response, isReader, err = job.shared.callGateway(ctx, job, gateway, request)
	}
	var unsent seqset.Set
	if err == nil {
		unsent, err = seqset.Parse(response.UnsentGenerations)
	} else if errors.Is(err, errBatchNotShared) {
		unsent = batch
	}
	c.slots.unwrittenSlots.finishBatch(key, batch, unsent)
	return response, isReader, err
}

// describeProgress returns the update that records the files that a job has copied.
func (j *copyJob) describeProgress() *catalogpb.CopyUpdate {
	return &catalogpb.CopyUpdate{
		VolumeId: j.volumeID, PeerId: j.destination.PeerID, Placement: j.destination.Placement, Stored: []byte(j.copied),
	}
}

// readBackCopies verifies a peer's copies.
func (c *copier) readBackCopies(ctx context.Context, volumeID, peerID uint64, copies seqset.Set) (intact, damaged seqset.Set) {
	job := &copyJob{volumeID: volumeID, files: copies, sourcePeerIDs: []uint64{peerID}}
	if err := c.verifyAllBatches(ctx, job); err != nil {
		c.Logger.Info("a copy failed verification", "error", err)
	}
	return job.copied, job.damaged
}

// verifyAllBatches runs a job without a destination. Each batch is its own job, because a job ends after two failed batches.
func (c *copier) verifyAllBatches(ctx context.Context, job *copyJob) (firstFailure error) {
	for remaining := job.files; ; {
		if remaining = remaining.Intersect(c.getVolume(job.volumeID).Live); remaining.IsEmpty() {
			return firstFailure
		}
		batch := &copyJob{volumeID: job.volumeID, sourcePeerIDs: job.sourcePeerIDs}
		var err error
		if _, batch.files, err = c.readManifest(job.volumeID, remaining, maxBatchFiles, maxBatchBytes); err == nil {
			err = c.runCopyJob(ctx, batch)
		}
		job.copied, job.damaged = job.copied.Union(batch.copied), job.damaged.Union(batch.damaged)
		job.transferredBytes += batch.transferredBytes
		remaining, firstFailure = remaining.Subtract(batch.files), cmp.Or(firstFailure, err)
		if ctx.Err() != nil || err != nil && !batch.hasPeerFailed && !batch.isSourceOverloaded {
			return firstFailure
		}
	}
}
