package shardleader

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// claimCheckInterval is the time between checks that a running read-back is still needed.
const claimCheckInterval = time.Second

var errClaimRecorded = errors.New("the claimed copies are on record")

// readClaim runs the job that reads a claim back, and ends it without an error once all of its files are on record. An
// inventory can list an upload's copies before their gateway has reported them.
func (r *reconciler) readClaim(ctx context.Context, claim *catalogpb.CopyUpdate, job *copyJob) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	files := job.files
	monitor.Go(func() {
		for syncutil.Sleep(ctx, claimCheckInterval) {
			volume := r.getVolume(claim.VolumeId)
			if holder := volume.FindPlacement(claim.Placement); holder != nil && files.Subtract(volume.ListCopies(holder)).IsEmpty() {
				cancel(errClaimRecorded)
			}
		}
	})
	if err := r.readLiveGenerations(ctx, job); !errors.Is(context.Cause(ctx), errClaimRecorded) {
		return err
	}
	return nil
}

// readLiveGenerations runs a job without a destination. A read names no generation, so a file of which the source may have a
// dead one also needs a proof.
func (r *reconciler) readLiveGenerations(ctx context.Context, job *copyJob) (err error) {
	var superseded seqset.Set
	volume := r.getVolume(job.volumeID)
	if holder := volume.FindPeer(job.sourcePeerIDs[0]); holder != nil && !r.isOutdated(holder.PeerID) {
		if superseded, err = r.listRecordedSuccessors(volume, holder); err != nil {
			return err
		}
	}
	readErr := r.copier.runCopyJob(ctx, job)
	unproven := job.copied.Intersect(superseded)
	job.copied = job.copied.Subtract(unproven)
	for generation := range unproven.All() {
		if err := r.peerClient.proveStorage(ctx, job, seqset.Of(generation)); err != nil {
			return err
		}
		job.copied = job.copied.Union(seqset.Of(generation))
	}
	return readErr
}
