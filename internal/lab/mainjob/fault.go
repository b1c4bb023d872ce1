package mainjob

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The faults that a benchmark can inject. FaultNone measures a period in the same way, for comparison.
const (
	FaultNone        = "none"
	FaultPausePeers  = "pause-peers"
	FaultKillLeader  = "kill-leader"
	FaultKillGateway = "kill-gateway"
	// FaultKillServers is FaultKillLeader and FaultKillGateway at once.
	FaultKillServers = "kill-servers"
	// FaultRestartGateways kills every gateway, and is undone at once.
	FaultRestartGateways = "restart-gateways"
)

const (
	// slowReadLatency is the latency from which the lab asks whether a read's file had a reachable holder.
	slowReadLatency = 500 * time.Millisecond
	// Each fault has an equal part of the window. It begins and is undone at these shares of that part.
	faultStartShare, faultEndShare = 0.1, 0.6
	maxConcurrentCalls             = 256
	leaderQueryTimeout             = 20 * time.Second
)

var faultNames = []string{FaultNone, FaultPausePeers, FaultKillLeader, FaultKillGateway, FaultKillServers, FaultRestartGateways}

// FaultReport covers the reads that were scheduled during one fault, or during the recovery from it.
type FaultReport struct {
	Fault      string `json:"fault"`
	IsRecovery bool   `json:"recovery"`
	NodeCount  int    `json:"nodes"`
	// UnreachableCount counts the failed or slow reads of files whose holders were all offline or paused. The other
	// fields omit them.
	UnreachableCount int     `json:"reads_without_holder"`
	ReadCount        int     `json:"reads"`
	FailureCount     int     `json:"failures"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
	// MissCount counts the failed and the late reads, with or without a reachable holder.
	MissCount int `json:"misses"`
	// ReconnectSeconds is the time from a recovery's start until the cluster had as many peers online as were running.
	// It is nil if that did not happen within the window.
	ReconnectSeconds *float64 `json:"reconnect_s,omitempty"`
}

func (r *FaultReport) addRow(table *summary.Table) {
	label, subject := "Fault "+r.Fault, fmt.Sprintf("%d nodes", r.NodeCount)
	if r.IsRecovery {
		label, subject = "", "recovery, with peers missing at the end"
		if r.ReconnectSeconds != nil {
			subject = fmt.Sprintf("recovery, with all peers online after %.1f s", *r.ReconnectSeconds)
		}
	}
	table.AddRow(label, "%s; %d of %d reads failed; p99 %.0f ms, p99.9 %.0f ms, max %.0f ms; %d more had no reachable holder; %d misses",
		subject, r.FailureCount, r.ReadCount, r.P99Milliseconds, r.P999Milliseconds, r.MaxMilliseconds, r.UnreachableCount, r.MissCount)
}

// faultPeriod records the reads during one fault, or during the recovery from it.
type faultPeriod struct {
	fault      string
	isRecovery bool
	// nodeNames has the nodes that are paused or killed.
	nodeNames []string
	// runningPeers has the peers that ran at the fault's start or end.
	runningPeers     map[string]bool
	startTime        time.Time
	reconnectSeconds *float64

	mutex     sync.Mutex
	latencies []time.Duration
	slowReads []load.ReadResult
	missCount int
}

// faultInjector injects faults in turn. Its periods alternate between faults and recoveries.
type faultInjector struct {
	running *replay.Replay
	random  *rand.Rand
	periods []*faultPeriod
	// startedCount is the number of periods whose startTime is set.
	startedCount atomic.Int64
}

func newFaultInjector(running *replay.Replay, faults []string, seed uint64) *faultInjector {
	injector := &faultInjector{running: running, random: rand.New(rand.NewPCG(seed, 0))}
	for _, fault := range faults {
		runningPeers := map[string]bool{}
		injector.periods = append(injector.periods,
			&faultPeriod{fault: fault, runningPeers: runningPeers}, &faultPeriod{fault: fault, isRecovery: true, runningPeers: runningPeers})
	}
	return injector
}

func (f *faultInjector) recordRead(read load.ReadResult) {
	for _, period := range slices.Backward(f.periods[:f.startedCount.Load()]) {
		if !read.ScheduledTime.Before(period.startTime) {
			period.recordRead(read)
			return
		}
	}
}

func (p *faultPeriod) recordRead(read load.ReadResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if read.IsMiss {
		p.missCount++
	}
	if read.HasFailed || read.Latency >= slowReadLatency {
		p.slowReads = append(p.slowReads, read)
	} else {
		p.latencies = append(p.latencies, read.Latency)
	}
}

func (f *faultInjector) injectFaults(ctx context.Context, generator *load.Generator, duration time.Duration) error {
	start, faultCount := time.Now(), len(f.periods)/2
	var reconnections sync.WaitGroup
	defer reconnections.Wait()
	waitUntil := func(partCount float64) error {
		syncutil.Sleep(ctx, time.Until(start.Add(time.Duration(partCount*float64(duration)/float64(faultCount)))))
		return ctx.Err()
	}
	for index := range faultCount {
		if err := waitUntil(float64(index)); err != nil {
			return err
		}
		period := f.startNextPeriod()
		if err := waitUntil(float64(index) + faultStartShare); err != nil {
			return err
		}
		undo, err := f.startFault(ctx, period)
		if err == nil && period.fault != FaultRestartGateways {
			err = waitUntil(float64(index) + faultEndShare)
		}
		if err == nil {
			f.addRunningPeers(period)
			err = applyToNodes(period.nodeNames, undo)
			recovery := f.startNextPeriod()
			reconnections.Go(func() {
				if waitForPeers(ctx, f.running, generator, start.Add(duration)) == nil {
					recovery.reconnectSeconds = new(time.Since(recovery.startTime).Seconds())
				}
			})
		}
		if err != nil {
			return fmt.Errorf("fault %s: %w", period.fault, err)
		}
	}
	return nil
}

func (f *faultInjector) startNextPeriod() *faultPeriod {
	period := f.periods[f.startedCount.Load()]
	period.startTime = time.Now()
	f.startedCount.Add(1)
	return period
}

func (f *faultInjector) addRunningPeers(period *faultPeriod) {
	for _, peer := range f.running.ListPeers() {
		if peer.IsRunning {
			period.runningPeers[peer.Name] = true
		}
	}
}

// startFault returns the function that undoes the fault on one node.
func (f *faultInjector) startFault(ctx context.Context, period *faultPeriod) (undo func(string) error, err error) {
	cluster := f.running.GetCluster()
	f.addRunningPeers(period)
	switch period.fault {
	case FaultPausePeers:
		names := slices.Sorted(maps.Keys(period.runningPeers))
		for _, index := range f.random.Perm(len(names))[:len(names)/3] {
			period.nodeNames = append(period.nodeNames, names[index])
		}
		return cluster.ResumeNode, applyToNodes(period.nodeNames, cluster.PauseNode)
	case FaultKillLeader, FaultKillServers:
		ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
		defer cancel()
		name, err := cluster.FindLeader(ctx, wire.GetShardGroup(0))
		if err != nil {
			return nil, err
		}
		period.nodeNames = []string{name}
	case FaultRestartGateways:
		period.nodeNames = listGatewayNames(cluster)
	}
	if period.fault == FaultKillGateway || period.fault == FaultKillServers {
		period.nodeNames = append(period.nodeNames, localcluster.RoleGateway+"-0")
	}
	return cluster.StartNode, applyToNodes(period.nodeNames, cluster.KillNode)
}

// applyToNodes skips the peers that churn has ended meanwhile.
func applyToNodes(names []string, apply func(name string) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for _, name := range names {
		group.Go(func() error {
			if err := apply(name); err != nil && !errors.Is(err, os.ErrProcessDone) {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func listGatewayNames(cluster *localcluster.Cluster) (names []string) {
	for _, node := range cluster.Manifest().Nodes {
		if node.Role == localcluster.RoleGateway {
			names = append(names, node.Name)
		}
	}
	return names
}

// buildReport decides reachability from the replay's own record of running peers. A file whose holders cannot be
// listed counts as reachable.
func (p *faultPeriod) buildReport(listCopies func(hash [32]byte) ([]client.Copy, error)) FaultReport {
	report, copiesByHash := FaultReport{Fault: p.fault, IsRecovery: p.isRecovery, NodeCount: len(p.nodeNames)}, map[[32]byte]*[]client.Copy{}
	report.MissCount, report.ReconnectSeconds = p.missCount, p.reconnectSeconds
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentCalls)
	for _, read := range p.slowReads {
		if copiesByHash[read.Hash] == nil {
			copies := new([]client.Copy)
			copiesByHash[read.Hash] = copies
			queries.Go(func() error {
				*copies, _ = listCopies(read.Hash)
				return nil
			})
		}
	}
	_ = queries.Wait() // No function returns an error.
	for _, read := range p.slowReads {
		copies := *copiesByHash[read.Hash]
		isReachable := len(copies) == 0 || slices.ContainsFunc(copies, func(stored client.Copy) bool {
			return p.runningPeers[stored.Peer] && !slices.Contains(p.nodeNames, stored.Peer)
		})
		if !isReachable {
			report.UnreachableCount++
			continue
		}
		if read.HasFailed {
			report.FailureCount++
		}
		p.latencies = append(p.latencies, max(read.Latency, slowReadLatency))
	}
	percentiles := stats.ComputePercentiles(p.latencies)
	report.ReadCount = len(p.latencies)
	report.P99Milliseconds, report.P999Milliseconds, report.MaxMilliseconds = percentiles.P99, percentiles.P999, percentiles.Max
	return report
}
