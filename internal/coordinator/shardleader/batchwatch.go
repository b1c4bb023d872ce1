package shardleader

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// batchCheckInterval is the time between the checks of a running batch that is not staged.
const batchCheckInterval = time.Second

// copyNeededBatch is copyBatch. An active holder's files are copies as soon as they arrive, so a repair's batch for one is
// preempted once a returning holder has brought one of its files back to floor.
func (c *copier) copyNeededBatch(ctx context.Context, job *copyJob, files []*wire.FileEntry) error {
	if !job.isPlannedRepair || job.destination.State == catalog.HolderStaged {
		return c.copyBatch(ctx, job, files)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	batch := wire.ListGenerations(files)
	watcher.Go(func() {
		for syncutil.Sleep(ctx, batchCheckInterval) {
			if !batch.Intersect(c.getVolume(job.volumeID).Live).Subtract(job.listNeededFiles()).IsEmpty() {
				cancel(errBatchPreempted)
			}
		}
	})
	return c.copyBatch(ctx, job, files)
}
