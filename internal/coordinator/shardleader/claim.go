package shardleader

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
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
	if err := r.copier.runCopyJob(ctx, job); !errors.Is(context.Cause(ctx), errClaimRecorded) {
		return err
	}
	return nil
}
