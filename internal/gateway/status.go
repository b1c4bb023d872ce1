package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// statusIntervalPerShard bounds the calls for other gateways' status requests to 250 a second.
const statusIntervalPerShard = 4 * time.Millisecond

// statusRounds lets the status requests of other gateways share their calls to the shards.
type statusRounds struct {
	once sync.Once
	batch.Batcher[struct{}, statusResult]
}

type statusResult struct {
	statuses []*wire.ShardStatus
	err      error
}

// GetShardStatuses returns the status of every shard, by index, as of some time during the call.
func (g *Gateway) GetShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	var response *wire.ShardStatuses
	if g.DelegateTask(ctx, MonitoringTask, MonitoringDelegationTimeout, func(ctx context.Context, owner link.Caller) (err error) {
		response, err = wire.GetShardStatuses.Call(ctx, owner, &wire.Empty{})
		return err
	}) {
		return response.Shards, nil
	}
	return g.readShardStatuses(ctx)
}

func (g *Gateway) serveShardStatuses(ctx context.Context, _ *wire.Empty) (*wire.ShardStatuses, error) {
	shards, err := g.shards.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	rounds := &g.statusRounds
	rounds.once.Do(func() {
		rounds.Go, rounds.Call = g.startGoroutine, func([]struct{}) []statusResult {
			statuses, err := g.readShardStatuses(g.ctx)
			return []statusResult{{statuses, err}}
		}
		rounds.LimitRate(time.Duration(len(shards))*statusIntervalPerShard, MonitoringDelegationTimeout)
	})
	result, ok := rounds.Load(ctx, struct{}{})
	if !ok {
		return nil, ctx.Err()
	}
	return &wire.ShardStatuses{Shards: result.statuses}, result.err
}

func (g *Gateway) readShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	shards, err := g.shards.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	statuses := make([]*wire.ShardStatus, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range shards {
		group.Go(func() (err error) {
			statuses[index], err = shardclient.Call(ctx, shard, wire.GetShardStatus, &wire.ShardRequest{Shard: shard.Index})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return statuses, nil
}
