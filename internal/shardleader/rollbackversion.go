package shardleader

// Disks from before an upgrade also take the catalog version back, until every coordinator has answered the root group.

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const versionPollInterval = 20 * time.Millisecond

// waitForCatalogVersion3 lets a rollback be recorded under the rules of that version. It waits only while requests wait
// for the history's confirmation, so at most witnessReportTimeout.
func (h *historyMonitor) waitForCatalogVersion3(ctx context.Context) {
	// The margin is for the commands that must commit before those requests continue.
	deadline := h.witnesses.reportDeadline.Add(-witnessReportTimeout / 4)
	for !h.canProposeBases() && !h.witnesses.isConfirmed() && time.Now().Before(deadline) {
		if !syncutil.Sleep(ctx, versionPollInterval) {
			return
		}
	}
}

// closePublicBuckets has the effect of BeginRollback.ClosesPublicBuckets, with commands of catalog version 2. Each is a
// compare-and-swap, so it repeats until no bucket is public.
func (h *historyMonitor) closePublicBuckets(ctx context.Context) error {
	if h.Shard.GetMeta().Shard != 0 {
		return nil
	}
	for {
		var commands []*wire.SetBucket
		err := h.Group.View(func(reader pebble.Reader) (err error) {
			commands, err = catalog.PlanBucketClosures(reader, h.termID)
			return err
		})
		if err != nil || len(commands) == 0 {
			return err
		}
		for _, command := range commands {
			if _, err := h.proposeName(ctx, &wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: command}}); err != nil {
				return err
			}
			h.logClosedBuckets(command.Bucket)
		}
	}
}

func (h *historyMonitor) logClosedBuckets(buckets ...string) {
	h.Logger.Error("public buckets were closed; open those that should be public with holdfast bucket set", "buckets", buckets)
}
