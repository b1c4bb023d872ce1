package shardleader

// Disks from before an upgrade also take the catalog version back, until every coordinator has answered the root group.

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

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
