package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// statusIntervalPerShard bounds the calls for other gateways' status requests to 250 a second.
	statusIntervalPerShard = 4 * time.Millisecond
	// Once gateways times shards exceeds maxScrapeCalls, scrapes share the statuses of one round for scrapeStatusLifetime.
	maxScrapeCalls       = 128
	scrapeStatusLifetime = 15 * time.Second
)

// statusRounds lets the status requests of other gateways share their calls to the shards.
type statusRounds struct {
	once sync.Once
	batch.Batcher[struct{}, statusResult]
	// latest is the result of the last round.
	latest atomic.Pointer[statusResult]
}

type statusResult struct {
	statuses  []*wire.ShardStatus
	err       error
	startTime time.Time
}

// GetShardStatuses returns the status of every shard, by index, as of some time during the call. If some shards do not
// answer, it returns an error together with the statuses, of which theirs are nil.
func (g *Gateway) GetShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	return g.fetchShardStatuses(ctx, &wire.ShardStatusesRequest{})
}

// ScrapeShardStatuses is GetShardStatuses, but in a large cluster its result can be scrapeStatusLifetime old.
func (g *Gateway) ScrapeShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	return g.fetchShardStatuses(ctx, &wire.ShardStatusesRequest{IsScrape: true})
}

func (g *Gateway) fetchShardStatuses(ctx context.Context, request *wire.ShardStatusesRequest) ([]*wire.ShardStatus, error) {
	var response *wire.ShardStatuses
	if g.DelegateTask(ctx, monitoringTask, monitoringDelegationTimeout, func(ctx context.Context, owner link.Caller) (err error) {
		response, err = wire.GetShardStatuses.Call(ctx, owner, request)
		return err
	}) {
		return response.Shards, nil
	}
	if g.mayReuseStatuses(request) {
		response, err := g.serveShardStatuses(ctx, request)
		return response.GetShards(), err
	}
	return g.readShardStatuses(ctx)
}

// mayReuseStatuses is false while a shard is unreachable, which a scrape must show.
func (g *Gateway) mayReuseStatuses(request *wire.ShardStatusesRequest) bool {
	directory := g.cluster.GetDirectory()
	shardCount := int64(directory.GetSettings().GetShardCount())
	return request.IsScrape && shardCount*int64(len(directory.GetGatewayAddresses())) > maxScrapeCalls && g.CountReachableShards() == shardCount
}

func (g *Gateway) serveShardStatuses(ctx context.Context, request *wire.ShardStatusesRequest) (*wire.ShardStatuses, error) {
	shards, err := g.shards.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	rounds := &g.statusRounds
	if latest := rounds.latest.Load(); latest != nil && latest.err == nil && time.Since(latest.startTime) < scrapeStatusLifetime && g.mayReuseStatuses(request) {
		return &wire.ShardStatuses{Shards: latest.statuses}, nil
	}
	rounds.once.Do(func() {
		rounds.Go, rounds.Call = g.startGoroutine, func([]struct{}) []statusResult {
			result := statusResult{startTime: time.Now()}
			result.statuses, result.err = g.readShardStatuses(g.ctx)
			rounds.latest.Store(&result)
			return []statusResult{result}
		}
		rounds.LimitRate(time.Duration(len(shards))*statusIntervalPerShard, monitoringDelegationTimeout)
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
	var group errgroup.Group
	for index, shard := range shards {
		group.Go(func() (err error) {
			statuses[index], err = shardclient.Call(ctx, shard, wire.GetShardStatus, &wire.ShardRequest{Shard: shard.Index})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return statuses, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return statuses, nil
}
