package load

import (
	"context"
	"sync"
	"time"
)

const healthTimeout = time.Second

// startHealthChecks does what a load balancer would: it keeps requests from the gateways that failed their last check,
// unless all did. It returns a function that stops the checks.
func (g *Generator) startHealthChecks(ctx context.Context) (stop func()) {
	if g.options.HealthInterval == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var (
		group sync.WaitGroup
		mutex sync.Mutex
	)
	hasFailed := map[*gatewayPool]bool{}
	for _, pool := range g.pools {
		group.Go(func() {
			// The checks have their own connection, so that they do not change which of the load's connections stay idle.
			checkPool := &gatewayPool{address: pool.address, useTLS: pool.useTLS, headerText: pool.headerText}
			defer checkPool.closeIdleConnections()
			for sleepUntil(ctx, time.Now().Add(g.options.HealthInterval)) {
				var isOK bool
				err := checkPool.sendRequest(newHealthRequest(&isOK), time.Now().Add(healthTimeout))
				mutex.Lock()
				if isFailing := err != nil || !isOK; isFailing != hasFailed[pool] {
					g.options.Logger.Info("gateway health changed", "gateway", pool.address, "healthy", !isFailing)
					hasFailed[pool] = isFailing
					g.selectHealthyPools(hasFailed)
				}
				mutex.Unlock()
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
		g.healthyPools.Store(&g.pools)
	}
}

func (g *Generator) selectHealthyPools(hasFailed map[*gatewayPool]bool) {
	var pools []*gatewayPool
	for _, pool := range g.pools {
		if !hasFailed[pool] {
			pools = append(pools, pool)
		}
	}
	if len(pools) == 0 {
		pools = g.pools
	}
	g.healthyPools.Store(&pools)
}
