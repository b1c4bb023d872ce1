// Package controlplane measures the costs that can grow with the numbers of gateways and shards: leases, heartbeats, the spreading
// of deletes, and listings. Every node is a real process on this machine. Files are tiny, so no figure depends on their bytes.
package controlplane

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Options describes a run.
type Options struct {
	// Directory receives the cluster, and must not hold one. Executable is the holdfast program, or empty for the default.
	Directory, Executable                               string
	BasePort, GatewayCount, CoordinatorCount, PeerCount int
	ShardCount                                          uint32
	DeletesPerSecond                                    float64
	// PhaseDuration is the length of each phase. Warmup is the time between a change of the load and its measurement.
	PhaseDuration, Warmup time.Duration
	Logger                *slog.Logger
}

// Validate checks the options that the cluster does not.
func (o Options) Validate() error {
	if o.DeletesPerSecond <= 0 || o.PhaseDuration <= 0 || o.Warmup < 0 || o.PeerCount < wire.AcknowledgementGroups {
		return fmt.Errorf("deletes is %v, duration %v, warmup %v and peers %d; expected a positive rate and duration, no negative warmup, and at least %d peers",
			o.DeletesPerSecond, o.PhaseDuration, o.Warmup, o.PeerCount, wire.AcknowledgementGroups)
	}
	return nil
}

// Phase is the measurement of one load.
type Phase struct {
	Name string `json:"name"`
	// The coordinators' figures are sums. A write is a system call, and so at most one packet of small messages.
	CoordinatorCores           float64 `json:"coordinator_cores"`
	CoordinatorWritesPerSecond float64 `json:"coordinator_writes_per_second"`
	CoordinatorResidentBytes   int64   `json:"coordinator_resident_bytes"`
	MeanGatewayCores           float64 `json:"mean_gateway_cores"`
	// LeaseLapseCount counts the renewals, of one shard at one gateway, that came after the lease had ended.
	LeaseLapseCount int64 `json:"lease_lapses"`
	// BusiestPeerBitsPerSecond is the highest traffic of any peer in either direction, with packet headers.
	BusiestPeerBitsPerSecond float64 `json:"busiest_peer_bits_per_second"`
	// Operations has the clients' requests by kind.
	Operations map[string]Operation `json:"operations,omitempty"`
}

// Operation describes the requests of one kind.
type Operation struct {
	PerSecond    float64           `json:"per_second"`
	FailureCount int               `json:"failures"`
	LatencyMs    stats.Percentiles `json:"latency_ms"`
}

// Report is the result of Run.
type Report struct {
	StartSeconds float64 `json:"start_seconds"`
	Phases       []Phase `json:"phases"`
}

// Run starts a cluster, measures each phase and stops the cluster. A wrong answer is an error.
func Run(ctx context.Context, options Options) (report Report, err error) {
	settings := localcluster.NewDefaultSettings(options.CoordinatorCount)
	settings.ShardCount, settings.HeartbeatIntervalMs = options.ShardCount, wire.NewDefaultSettings().HeartbeatIntervalMs
	startTime := time.Now()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: options.Directory, Executable: options.Executable, BasePort: options.BasePort, GatewayCount: options.GatewayCount,
		CoordinatorCount: options.CoordinatorCount, Peers: localcluster.GeneratePeers(options.PeerCount), Settings: settings,
		GatewayDiskCacheBytes: localcluster.NoGatewayCache, IgnoresDiskSize: true, Logger: options.Logger,
	})
	if err != nil {
		return report, err
	}
	defer cluster.Stop()
	report.StartSeconds = time.Since(startTime).Seconds()
	load, err := newWorkload(cluster.Manifest(), options)
	if err != nil {
		return report, err
	}
	defer load.close()
	options.Logger.Info("uploading files")
	if err := load.uploadFiles(ctx); err != nil {
		return report, fmt.Errorf("upload the files: %w", err)
	}
	measure := func(name string, run func(ctx context.Context, recorder *recorder)) error {
		options.Logger.Info("measuring", "phase", name)
		phase, err := measurePhase(ctx, cluster.Manifest(), options, run)
		phase.Name = name
		report.Phases = append(report.Phases, phase)
		return err
	}
	if err := measure("idle", waitForDuration(options.PhaseDuration)); err != nil {
		return report, err
	}
	stopReads := load.startCachedReads(ctx)
	defer stopReads()
	if err := measure("cached names", waitForDuration(options.PhaseDuration)); err != nil {
		return report, err
	}
	if err := measure("deletes", load.runChanges); err != nil {
		return report, err
	}
	if err := measure("listings", load.runListings); err != nil || settings.ReplicaCount == 1 {
		return report, errors.Join(err, ctx.Err())
	}
	var pauseErr error
	err = measure("failover", func(ctx context.Context, requests *recorder) {
		if pauseErr = cluster.PauseNode(localcluster.RoleCoordinator + "-0"); pauseErr == nil {
			load.useEveryShard(ctx, requests)
		}
	})
	return report, errors.Join(pauseErr, err, ctx.Err())
}

// WriteSummary writes the report as text.
func (r Report) WriteSummary(writer io.Writer) error {
	var table summary.Table
	table.AddRow("start", "%.1f s", r.StartSeconds)
	for _, phase := range r.Phases {
		table.AddRow(phase.Name, "coordinators %.2f cores, %.0f writes/s, %d MiB; a gateway %.3f cores; %d lease lapses; busiest peer %.1f kbit/s",
			phase.CoordinatorCores, phase.CoordinatorWritesPerSecond, phase.CoordinatorResidentBytes>>20, phase.MeanGatewayCores, phase.LeaseLapseCount,
			phase.BusiestPeerBitsPerSecond/1000)
		for _, kind := range slices.Sorted(maps.Keys(phase.Operations)) {
			operation := phase.Operations[kind]
			table.AddRow("", "%s: %.1f/s, %d failed; p50 %.1f ms, at most %.1f ms", kind, operation.PerSecond, operation.FailureCount, operation.LatencyMs.P50, operation.LatencyMs.Max)
		}
	}
	return table.WriteRows(writer)
}
