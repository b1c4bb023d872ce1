package coordinator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	releaseTimeout = 3 * time.Second
	// takedownStepTimeout outlasts the lease of an unreachable gateway, and then the wait for its confirmation.
	takedownStepTimeout = 10 * time.Second
	maxGatewayAttempts  = 3
	// sweepInterval is the mean time between a shard's sweeps. One that times out has kept its progress.
	sweepInterval = 5 * time.Minute
	// pendingMoveInterval is the time between two checks for pending moves, which read only memory.
	pendingMoveInterval = time.Second
)

// requestRelease has one gateway remove a shard's released references from their files, which are in other shards. A
// gateway continues after the timeout. If none is reached, the next sweep removes them.
func (c *coordinator) requestRelease(ctx context.Context, shard uint32) {
	callAnyGateway(ctx, c, wire.ReleaseReferences, &wire.ShardRequest{Shard: shard}, releaseTimeout)
}

// requestSweeps has one gateway at a time sweep a shard, until ctx ends. A term of any length may have a sweep.
func (c *coordinator) requestSweeps(ctx context.Context, shard uint32) {
	for delay := rand.N(sweepInterval); syncutil.Sleep(ctx, delay); delay = sweepInterval/2 + rand.N(sweepInterval) {
		callAnyGateway(ctx, c, wire.SweepShard, &wire.ShardRequest{Shard: shard}, sweepInterval)
	}
}

// requestMoveCompletions has one gateway at a time finish a shard's pending moves, whose destinations are in other shards, until ctx ends.
func (c *coordinator) requestMoveCompletions(ctx context.Context, index uint32, shard *catalog.Shard) {
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(pendingMoveInterval)) {
		if shard.GetMeta().GetVersions().GetPendingMoveCount() > 0 {
			callAnyGateway(ctx, c, wire.FinishMoves, &wire.ShardRequest{Shard: index}, releaseTimeout)
		}
	}
}

// requestTakedownStep has one gateway pass a file's takedown to the other shards, and collect the gateways' confirmations.
func (c *coordinator) requestTakedownStep(ctx context.Context, fileID []byte) {
	callAnyGateway(ctx, c, wire.AdvanceTakedown, &wire.AdvanceTakedownRequest{FileId: fileID}, takedownStepTimeout)
}

// callAnyGateway tries random gateways until one succeeds. timeout bounds each call.
func callAnyGateway[Request any](ctx context.Context, c *coordinator, method link.Method[Request, wire.Empty], request *Request, timeout time.Duration) {
	_, root := c.getRoot()
	addresses := root.Directory.ListAwaitedGateways()
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxGatewayAttempts)] {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		_, err := method.Call(callContext, c.pool.Get(addresses[index]), request)
		if cancel(); err == nil {
			return
		}
	}
}
