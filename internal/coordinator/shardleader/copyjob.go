package shardleader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A batch is the unit of resumption, and the most that a cancelled transfer can overstate its bytes by.
	maxBatchFiles = 256
	maxBatchBytes = 4 << 20
	// maxRemovalFiles keeps an order's tombstones within the reserve of a peer whose disk is full. Peers of
	// earlier releases commit all of an order or none.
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
	// samplesChunk verifies one random chunk of each file.
	samplesChunk bool
	// isUrgent is set if some of files were at risk at the start.
	isUrgent bool
	// abandonsSlowDestination makes a gateway report a slow destination as full.
	abandonsSlowDestination bool
	// lacking, once set, is the files of the volume that are below floor now. The job omits the others.
	lacking atomic.Pointer[seqset.Set]

	// copied and transferredBytes are the progress so far.
	copied           seqset.Set
	transferredBytes int64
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
}

func (j *copyJob) listNeededFiles() seqset.Set {
	if lacking := j.lacking.Load(); lacking != nil {
		return j.files.Intersect(*lacking)
	}
	return j.files
}

// readManifest returns the entries of the lowest generations of a set, at least one and within the limits.
// It omits generations that were deleted and purged since the caller read the volume.
func (l *Leader) readManifest(volumeID uint64, generations seqset.Set, maxFiles int, maxBytes int64) ([]*wire.FileEntry, seqset.Set, error) {
	var files []*wire.FileEntry
	var included []uint64
	err := l.Group.View(func(reader pebble.Reader) error {
		for generation := range generations.All() {
			file, err := catalog.ReadManifestEntry(reader, volumeID, generation)
			if errors.Is(err, pebble.ErrNotFound) && !l.getVolume(volumeID).ListFiles().Contains(generation) {
				continue
			}
			if err != nil {
				return err
			}
			if maxBytes -= file.SealedSize; len(files) > 0 && (len(files) == maxFiles || maxBytes < 0) {
				break
			}
			files, included = append(files, file), append(included, generation)
		}
		return nil
	})
	return files, seqset.Of(included...), err
}

// runCopyJob runs a job in batches. Files that are deleted meanwhile are skipped. A file that fails, or is at the copy
// limit, does not keep the others from being copied.
func (l *Leader) runCopyJob(ctx context.Context, job *copyJob) (firstFailure error) {
	var skipped seqset.Set
	for attempt := 1; ; attempt++ {
		volume := l.getVolume(job.volumeID)
		remaining := job.listNeededFiles().Subtract(job.copied).Subtract(skipped).Intersect(volume.Live)
		if remaining.IsEmpty() {
			return firstFailure
		}
		if job.destination.PeerID != 0 {
			if remaining = l.selectWritableFiles(volume, job.destination.Placement, remaining); remaining.IsEmpty() {
				return cmp.Or(firstFailure, l.newLimitError(volume.ID))
			}
		}
		files, batch, err := l.readManifest(job.volumeID, remaining, maxBatchFiles, maxBatchBytes)
		if err != nil {
			return err
		}
		job.attempted = job.attempted.Union(batch)
		copiedBefore := job.copied
		if err = l.copyBatch(ctx, job, files); err != nil && job.destination.PeerID != 0 {
			l.noteRestoredWrites(job, batch.Subtract(job.copied))
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case job.isDestinationFull:
			return err
		case err == nil || job.copied != copiedBefore:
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

func (l *Leader) copyBatch(ctx context.Context, job *copyJob, files []*wire.FileEntry) error {
	batchBytes := sumSealedSizes(files)
	var sourceID uint64
	var gateway link.Caller
	var err error
	for _, sourceID = range job.sourcePeerIDs {
		if gateway, err = l.Network.RouteToGateway(sourceID); err == nil {
			break
		}
	}
	if gateway == nil {
		return fmt.Errorf("none of the %d sources of volume %016x is online", len(job.sourcePeerIDs), job.volumeID)
	}
	start, baseTimeout, doubleCount := time.Now(), l.computeBaseTimeout(sourceID, batchBytes), 0
	if !job.samplesChunk {
		doubleCount = l.maintenance.batchTimeouts.getDoubleCount(sourceID)
	}
	ctx, cancel := context.WithTimeout(ctx, baseTimeout<<doubleCount)
	defer cancel()
	response, err := l.callCopyFiles(ctx, gateway, &wire.CopyFilesRequest{
		VolumeId: job.volumeID, Files: files, SourcePeerIds: job.sourcePeerIDs, DestinationPeerId: job.destination.PeerID,
		Placement: job.destination.Placement, Staged: job.destination.State == catalog.HolderStaged, SamplesChunk: job.samplesChunk,
		IsUrgent: job.isUrgent, AbandonsSlowDestination: job.abandonsSlowDestination,
		DelaysActivation: job.destination.State == catalog.HolderStaged && !job.copied.IsEmpty(),
	})
	job.isSourceOverloaded, job.isSourceServing = response.GetIsSourceOverloaded(), response.GetIsSourceServing()
	if !job.samplesChunk && (err == nil || time.Since(start) >= baseTimeout) {
		l.maintenance.batchTimeouts.noteResult(sourceID, doubleCount, time.Since(start), baseTimeout)
	}
	if err != nil {
		job.transferredBytes += batchBytes
		return fmt.Errorf("copy files of volume %016x: %w", job.volumeID, err)
	}
	job.transferredBytes += response.TransferredBytes
	copied, copiedErr := seqset.Parse(response.Generations)
	damaged, damagedErr := seqset.Parse(response.DamagedGenerations)
	if err := errors.Join(copiedErr, damagedErr); err != nil {
		return err
	}
	job.copied, job.damaged = job.copied.Union(copied), job.damaged.Union(damaged).Subtract(copied)
	if copied.Count() < int64(len(files)) {
		// Like a timeout, an overload shows nothing about a peer or its copies, until audits have found that it lasts.
		isBusy := job.isSourceOverloaded && (job.isSourceServing || !l.Roster.GetPeer(job.sourcePeerIDs[0]).Distrusted)
		job.hasPeerFailed, job.isDestinationFull = job.hasPeerFailed || !isBusy, response.IsDestinationFull
		return fmt.Errorf("copy files of volume %016x: %s", job.volumeID, response.Failure)
	}
	return nil
}

// callCopyFiles sends request to gateway, and records which of the destination's slots it may have filled.
func (l *Leader) callCopyFiles(ctx context.Context, gateway link.Caller, request *wire.CopyFilesRequest) (*wire.CopyFilesResponse, error) {
	if request.DestinationPeerId == 0 {
		return wire.CopyFiles.Call(ctx, gateway, request)
	}
	key, batch := holderKey{request.VolumeId, request.DestinationPeerId}, wire.ListGenerations(request.Files)
	l.unwrittenSlots.beginBatch(key, batch)
	response, err := wire.CopyFiles.Call(ctx, gateway, request)
	var unsent seqset.Set
	if err == nil {
		unsent, err = seqset.Parse(response.UnsentGenerations)
	}
	l.unwrittenSlots.finishBatch(key, batch, unsent)
	return response, err
}

// recordTransfer commits what a transfer did, even if the transfer was cancelled. If the command is lost, the peer's
// next inventory restores the copies; the byte counts are statistics.
func (l *Leader) recordTransfer(ctx context.Context, command *catalogpb.UpdateCopies) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	if err := l.updateCopies(ctx, command); err != nil {
		l.Logger.Debug("transfer was not recorded", "error", err)
	}
}

// describeProgress returns the update that records the files that a job has copied.
func (j *copyJob) describeProgress() *catalogpb.CopyUpdate {
	return &catalogpb.CopyUpdate{
		VolumeId: j.volumeID, PeerId: j.destination.PeerID, Placement: j.destination.Placement, Stored: []byte(j.copied),
	}
}
