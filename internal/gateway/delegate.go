package gateway

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// monitoringTask is the key of the tasks that read the cluster's state. The key of a shard's tasks is its index.
	monitoringTask = 1 << 32
	// monitoringDelegationTimeout leaves a scrape the time to ask the shards itself.
	monitoringDelegationTimeout = time.Second
	// failedOwnerTimeout is how long a gateway gets no tasks after it has failed one.
	failedOwnerTimeout = 10 * time.Second
)

// DelegateTask passes the gateway that owns key to call, so that a task which all gateways need runs at one. It returns false if the
// caller must run the task itself: this gateway is the owner, call has failed, or a shard is unreachable, which the task should show.
func (g *Gateway) DelegateTask(ctx context.Context, key uint64, timeout time.Duration, call func(context.Context, link.Caller) error) bool {
	directory := g.cluster.GetDirectory()
	if g.CountReachableShards() < int64(directory.GetSettings().GetShardCount()) {
		return false
	}
	for _, address := range wire.RankGateways(key, directory.ListAwaitedGateways()) {
		if address == g.address {
			break
		}
		if failedAt, hasFailed := g.failedOwners.Load(address); hasFailed && time.Since(failedAt.(time.Time)) < failedOwnerTimeout {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		err := call(callContext, g.getGateway(address))
		if cancel(); err != nil && ctx.Err() == nil {
			g.failedOwners.Store(address, time.Now())
		}
		return err == nil
	}
	return false
}

// ListMonitoringOwners returns the gateways that precede this one as owners of the tasks that read the cluster's state.
func (g *Gateway) ListMonitoringOwners() (owners []link.Caller) {
	for _, address := range wire.RankGateways(monitoringTask, g.cluster.GetDirectory().ListAwaitedGateways()) {
		if address == g.address {
			break
		}
		owners = append(owners, g.getGateway(address))
	}
	return owners
}
