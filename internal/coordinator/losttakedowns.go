package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// The interval between two comparisons of takedowns grows with the number of records that the last one has read.
	minTakedownScanInterval = 2 * time.Second
	takedownScanRecordDelay = 20 * time.Millisecond
	takedownScanTimeout     = time.Minute
)

// resumeLostTakedowns has the gateways spread the finished takedowns that a shard has lost, until its recovery or ctx ends. Only a
// shard with a loss resumes its own, so this finds those of the others. It reads only the next shard, because one of the shards with a
// loss precedes one without, which has every finished takedown.
func (c *coordinator) resumeLostTakedowns(ctx context.Context, group *consensus.Group) {
	shard := group.StateMachine().(*catalog.Shard)
	mayLackFiles := func() bool { return shard.GetMeta().History.GetMayLackFiles() }
	if !mayLackFiles() {
		return
	}
	leaders, disconnect := c.connectShards()
	defer disconnect()
	for interval := minTakedownScanInterval; len(leaders) > 1 && syncutil.Sleep(ctx, interval) && mayLackFiles(); {
		nextShard := (wire.GetGroupShard(group.ID()) + 1) % uint32(len(leaders))
		fileIDs, recordCount, err := listLostTakedowns(ctx, group, leaders[nextShard], nextShard)
		if err != nil {
			c.config.Logger.Debug("the takedowns of another shard were not compared", "shard", nextShard, "error", err)
		}
		for index := 0; index < len(fileIDs) && ctx.Err() == nil; index++ {
			c.requestTakedownStep(ctx, fileIDs[index])
		}
		interval = minTakedownScanInterval + time.Duration(recordCount)*takedownScanRecordDelay
	}
}

// listLostTakedowns returns the files whose takedowns have a later state in otherShard than in local, and which otherShard does not resume.
func listLostTakedowns(ctx context.Context, local catalog.Viewer, otherLeader link.Caller, otherShard uint32) (fileIDs [][]byte, recordCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, takedownScanTimeout)
	defer cancel()
	var readErr error
	err = wire.ScanTakedowns(ctx, otherLeader, otherShard, func(other *wire.TakedownRecord) {
		if recordCount++; other.NeedsGateway || readErr != nil {
			return
		}
		readErr = local.View(func(reader pebble.Reader) error {
			record, err := catalog.ReadTakedown(reader, other.Takedown.FileId)
			if err == nil && other.Takedown.Follows(record.GetTakedown()) {
				fileIDs = append(fileIDs, other.Takedown.FileId)
			}
			return err
		})
	})
	return fileIDs, recordCount, errors.Join(err, readErr)
}
