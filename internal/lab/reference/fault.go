package reference

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

const (
	faultKill, faultPause, faultCut, faultSlow, faultThrottle = "kill", "pause", "cut", "slow", "throttle"

	// A slowed gateway runs for a tenth of each slowPeriod.
	slowPeriod              = 100 * time.Millisecond
	throttledBytesPerSecond = 100e6 / 8

	minFailoverCoordinatorCount = 3
)

var faultNames = []string{faultKill, faultPause, faultCut, faultSlow, faultThrottle}

// injectOutages applies the plan's outages to this host's servers, and sets m.KilledShardCount.
func (h *host) injectOutages(ctx context.Context, phase *Phase, plan *workload.Plan, origin time.Time, m *measurement) error {
	for _, outage := range plan.Outages {
		var group errgroup.Group
		start, end := origin.Add(outage.Start), origin.Add(outage.End)
		for _, n := range h.gateways {
			if plan.FaultyGateways[n.index] {
				group.Go(func() error { return h.injectFault(ctx, n, cmp.Or(phase.Fault, faultKill), start, end) })
			}
		}
		// With one replica of each shard, the kill would be an outage of the catalog.
		if phase.killsServers() && h.options.CoordinatorCount >= minFailoverCoordinatorCount && len(h.coordinators) > 0 {
			group.Go(func() error {
				shardCount, err := h.killLeader(ctx, start, end)
				m.KilledShardCount += shardCount
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// injectFault applies fault to a gateway, or faultKill to any server, from start to end.
func (h *host) injectFault(ctx context.Context, server *node, fault string, start, end time.Time) (err error) {
	if !syncutil.Sleep(ctx, time.Until(start)) {
		return nil
	}
	applyFor := func(duration time.Duration, apply, undo func() error) error {
		if err := apply(); err != nil {
			return fmt.Errorf("inject fault %s: %w", fault, err)
		}
		syncutil.Sleep(ctx, duration)
		return undo()
	}
	var bytesPerSecond uint64
	switch fault {
	case faultKill:
		return applyFor(time.Until(end), server.killProcess, server.startProcess)
	case faultPause:
		return applyFor(time.Until(end), server.pauseProcess, server.resumeProcess)
	case faultSlow:
		for err == nil && time.Now().Before(end) && syncutil.Sleep(ctx, slowPeriod/10) {
			err = applyFor(slowPeriod*9/10, server.pauseProcess, server.resumeProcess)
		}
		return err
	case faultThrottle:
		bytesPerSecond = throttledBytesPerSecond
	}
	limitOutput := func() error { return h.firewall.limitOutput(server.index, !h.options.IsSingleHost(), bytesPerSecond) }
	return applyFor(time.Until(end), limitOutput, h.firewall.removeLimits)
}

// killLeader kills the coordinator that leads the most shards from start to end, if that is on this host. It returns
// the number of those shards.
func (h *host) killLeader(ctx context.Context, start, end time.Time) (shardCount int, err error) {
	// All hosts ask before any of them kills.
	const queryLeadTime = 500 * time.Millisecond
	if !syncutil.Sleep(ctx, time.Until(start)-queryLeadTime) {
		return 0, nil
	}
	counts := make([]int, h.options.CoordinatorCount)
	err = waitUntil(ctx, "a coordinator leads a shard", func(ctx context.Context) (err error) {
		for index := range counts {
			if counts[index], err = h.system.countLedShards(ctx, index); err != nil {
				return fmt.Errorf("ask coordinator %d: %w", index, err)
			}
		}
		if shardCount = slices.Max(counts); shardCount == 0 {
			return errors.New("no shard has a leader")
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	for _, n := range h.coordinators {
		if n.index == slices.Index(counts, shardCount) {
			return shardCount, h.injectFault(ctx, n, faultKill, start, end)
		}
	}
	return 0, nil
}
