// Package mainjob runs the benchmark of Holdfast's main job: checked reads, with uploads running, through replayed churn.
//
// It starts a replay, preloads files, runs the load during the replayed window while it checks the acknowledgement rule
// and the copy limit, and finally reads every acknowledged file through restarted gateways.
package mainjob

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

const (
	// reconnectTimeout bounds the wait for running peers to be online before the audit.
	reconnectTimeout = time.Minute
	pollInterval     = 100 * time.Millisecond
	// faultHealthInterval is the time between gateway health checks in a run with faults.
	faultHealthInterval = time.Second
)

// Run runs the benchmark. Violations are in the report and are not an error.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.Replay.Logger, options.Load.Logger = options.Logger, options.Logger
	if err := options.Validate(); err != nil {
		return nil, err
	}
	source, err := loadTrace(&options)
	if err != nil {
		return nil, err
	}
	if options.Replay.Directory == "" {
		if options.Replay.Directory, err = os.MkdirTemp("", "holdfast-benchmark-"); err != nil {
			return nil, err
		}
		defer func() {
			removeTemporaryDirectory(&options, ctx.Err() == nil && (err != nil || report.ViolationCount > 0))
		}()
	}
	options.Replay.SizeScale = options.Load.SizeScale
	running, err := replay.Start(ctx, source, options.Replay)
	if err != nil {
		return nil, err
	}
	defer running.Stop()
	return runPhases(ctx, running, options)
}

func removeTemporaryDirectory(options *Options, hasFailed bool) {
	directory := options.Replay.Directory
	if hasFailed {
		// Remove succeeds only on an empty directory, which has nothing to examine.
		if os.Remove(directory) != nil {
			options.Logger.Warn("keeping the failed run's data and logs", "directory", directory)
		}
	} else if err := os.RemoveAll(directory); err != nil {
		options.Logger.Warn("cannot remove the temporary directory", "error", err)
	}
}

func loadTrace(options *Options) (*trace.Trace, error) {
	if options.TraceDirectory != "" {
		return trace.Load(options.TraceDirectory, options.Replay.Seed)
	}
	return replay.GenerateTrace(&options.Replay)
}

func runPhases(ctx context.Context, running *replay.Replay, options Options) (*Report, error) {
	checks := newChecker(running.ListPeers, options.Replay.Settings.GetCopyLimit())
	manifest := running.GetCluster().Manifest()
	options.Load.Seed, options.Load.TimeScale = options.Replay.Seed, options.Replay.TimeScale
	options.Load.Gateways, options.Load.Token = manifest.Gateways, manifest.Token
	options.Load.Duration, options.Load.OnAcknowledged = running.GetRealDuration(), checks.offerAcknowledgement
	faults := newFaultInjector(running, options.Faults, options.Replay.Seed)
	if len(options.Faults) > 0 {
		options.Load.OnRead, options.Load.HealthInterval = faults.recordRead, faultHealthInterval
	}
	generator, err := load.NewGenerator(options.Load)
	if err != nil {
		return nil, err
	}
	defer generator.CloseIdleConnections()
	checks.generator = generator
	report := &Report{Version: reportVersion, Options: options}

	stopAcknowledgementChecks := checks.startAcknowledgementChecks(ctx)
	defer stopAcknowledgementChecks()
	if report.Preload, err = generator.Preload(ctx); err != nil {
		return nil, err
	}

	generator.WarmUp(ctx, options.CacheWarmup)
	initialTraffic := sampleTraffic(ctx, running.ListPeers())
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return running.Run(groupContext) })
	group.Go(func() (err error) {
		report.Report, err = generator.Run(groupContext)
		return err
	})
	group.Go(func() error {
		return checks.scanDisksDuring(groupContext, options.Load.Duration, options.DiskScanCount)
	})
	group.Go(func() error { return faults.injectFaults(groupContext, generator, options.Load.Duration) })
	group.Go(func() error {
		report.GatewayCounters = sumGatewayCounters(groupContext, manifest, options.Load.Duration)
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	stopAcknowledgementChecks()
	report.PeerTraffic = buildTrafficReport(initialTraffic, sampleTraffic(ctx, running.ListPeers()))
	for _, period := range faults.periods {
		report.Faults = append(report.Faults, period.buildReport(checks.listCopies))
	}

	if !options.SkipsAudit {
		if report.Audit, err = auditFiles(ctx, running, generator, options.Logger); err != nil {
			return nil, err
		}
	}
	checks.scanConcurrency = runtime.GOMAXPROCS(0)
	checks.checkCopyLimit()
	report.Replay, report.Checks, report.Violations = running.BuildReport(), checks.report, generator.GetViolations()
	return report, nil
}

func auditFiles(ctx context.Context, running *replay.Replay, generator *load.Generator, logger *slog.Logger) (load.AuditReport, error) {
	logger.Info("auditing every acknowledged file")
	start := time.Now()
	if err := errors.Join(restartGateways(running.GetCluster()), running.Finish()); err != nil {
		return load.AuditReport{}, err
	}
	generator.CloseIdleConnections()
	if err := waitForPeers(ctx, running, generator, time.Now().Add(reconnectTimeout)); err != nil {
		logger.Warn("not every running peer is online", "error", err)
	} else {
		logger.Info("all peers are online", "peers", running.CountRunningPeers(), "duration", time.Since(start).Round(100*time.Millisecond))
	}
	return generator.Audit(ctx)
}

// restartGateways empties the caches, which would conceal lost files from the audit.
func restartGateways(cluster *localcluster.Cluster) error {
	names := listGatewayNames(cluster)
	if err := applyToNodes(names, cluster.KillNode); err != nil {
		return err
	}
	return applyToNodes(names, cluster.StartNode)
}

// waitForPeers returns nil when the cluster reports as many peers online as are running.
func waitForPeers(ctx context.Context, running *replay.Replay, generator *load.Generator, deadline time.Time) error {
	for syncutil.Sleep(ctx, pollInterval) {
		status, err := generator.FetchStatus()
		if runningCount := running.CountRunningPeers(); err == nil && status.PeersOnline < int64(runningCount) {
			err = fmt.Errorf("%d of %d running peers are online", status.PeersOnline, runningCount)
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
	return ctx.Err()
}
