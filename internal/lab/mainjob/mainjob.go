// Package mainjob runs the benchmark of Holdfast's main job: checked reads, with uploads running, through replayed churn.
//
// It starts a replay, preloads files, runs the load during the replayed window while it checks the acknowledgement rule
// and the copy limit, and finally reads every acknowledged file through restarted gateways.
package mainjob

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
)

const (
	reportVersion = 1
	// reconnectTimeout bounds the wait for running peers to be online before the audit.
	reconnectTimeout = 30 * time.Second
	pollInterval     = 100 * time.Millisecond
	// faultHealthInterval is that of the health checks, which stand for a load balancer's, in a run with faults.
	faultHealthInterval = time.Second
	// extraTraceDays extends a generated trace beyond the window, so that permanent departures can be told from absences.
	extraTraceDays = 7
)

// Options describes a benchmark. Run sets the load's gateways, token, duration, time scale and seed from the replay.
type Options struct {
	// TraceDirectory is empty for a generated trace.
	TraceDirectory string `json:"trace"`
	// Replay.Directory is empty for a temporary directory, which is removed unless the run fails.
	Replay replay.Options `json:"replay"`
	Load   load.Options   `json:"load"`
	// DiskScanCount is the number of checks of the copy limit during the window. One more follows the audit.
	DiskScanCount int `json:"disk_scans"`
	// Faults are injected in turn, each in an equal period of the window.
	Faults []string     `json:"faults,omitempty"`
	Logger *slog.Logger `json:"-"`
}

// NewBenchmarkOptions returns the defaults of the benchmark command.
func NewBenchmarkOptions() Options {
	options := Options{Replay: replay.NewDefaultOptions(), Load: load.NewDefaultOptions(), DiskScanCount: 2}
	options.Replay.PeerCount = 300
	// Deadlines are not scaled. Below 0.2, a 20 Mbit/s peer cannot send 1 MB in 2 s even when it is idle.
	options.Replay.UplinkScale = 0.25
	options.Load.FileCount, options.Load.ReadRate, options.Load.UploadRate = 20_000, 5000, 20
	return options
}

// NewDemoOptions returns the defaults of the demo command: one generated day that two cores can run.
func NewDemoOptions() Options {
	options := NewBenchmarkOptions()
	options.Replay.PeerCount, options.Replay.TimeScale, options.Replay.GatewayCacheBytes = 100, 960, 2<<20
	options.Load.FileCount, options.Load.ReadRate, options.Load.UploadRate = 1500, 300, 5
	options.DiskScanCount = 1
	return options
}

// Report is the result of a benchmark. The load's fields are at the top level of its JSON, and come last.
type Report struct {
	Version int                `json:"version"`
	Options Options            `json:"options"`
	Replay  replay.Report      `json:"replay"`
	Preload load.PreloadReport `json:"preload"`
	Checks  CheckReport        `json:"checks"`
	Audit   load.AuditReport   `json:"audit"`
	Faults  []FaultReport      `json:"faults,omitempty"`
	*load.Report
}

// WriteSummary prints the report for a person.
func (r *Report) WriteSummary(writer io.Writer) error {
	if err := r.Replay.WriteSummary(writer); err != nil {
		return err
	}
	var table summary.Table
	table.AddRow("Audit", "%d acknowledged files read back, %d unreadable", r.Audit.FileCount, r.Audit.UnreadableCount)
	table.AddRow("Checks", "%d acknowledgements; %d disk scans found at most %d copies of a file (limit %d)",
		r.Checks.AcknowledgementCount, r.Checks.DiskScanCount, r.Checks.MaxCopiesOnDisk, r.Options.Replay.Settings.GetCopyLimit())
	for _, fault := range r.Faults {
		fault.addRow(&table)
	}
	if err := table.WriteRows(writer); err != nil {
		return err
	}
	return r.Report.WriteSummary(writer)
}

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
		defer func() { removeTemporaryDirectory(&options, ctx.Err() == nil && (err != nil || report.Count > 0)) }()
	}
	running, err := replay.Start(ctx, source, options.Replay)
	if err != nil {
		return nil, err
	}
	defer running.Stop()
	return runPhases(ctx, running, options)
}

// Validate returns an error that names the first parameter that is out of range.
func (o *Options) Validate() error {
	if o.DiskScanCount < 0 {
		return fmt.Errorf("disk scans is %d; expected at least 0", o.DiskScanCount)
	}
	for _, fault := range o.Faults {
		if !slices.Contains(faultNames, fault) {
			return fmt.Errorf("fault is %q; expected one of %v", fault, faultNames)
		}
	}
	if err := o.Replay.Validate(); err != nil {
		return err
	}
	if o.TraceDirectory == "" && (o.Replay.PeerCount == 0 || o.Replay.Hours == 0) {
		return fmt.Errorf("peers is %d and hours is %v; a generated trace needs both to be positive", o.Replay.PeerCount, o.Replay.Hours)
	}
	return o.Load.Validate()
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
	days := int(math.Ceil(options.Replay.WarmupDays+options.Replay.Hours/24)) + extraTraceDays
	// Some members have no session before the window's end or after its start. The surplus avoids resampling.
	peerCount := options.Replay.PeerCount + options.Replay.PeerCount/4
	generateOptions := trace.GenerateOptions{PeerCount: peerCount, Days: days, Seed: options.Replay.Seed}
	if err := generateOptions.Validate(); err != nil {
		return nil, err
	}
	return trace.Generate(generateOptions), nil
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

	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return running.Run(groupContext) })
	group.Go(func() (err error) {
		report.Report, err = generator.Run(groupContext)
		return err
	})
	group.Go(func() error {
		return checks.scanDisksDuring(groupContext, options.Load.Duration, options.DiskScanCount)
	})
	group.Go(func() error { return faults.injectFaults(groupContext, options.Load.Duration) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	stopAcknowledgementChecks()
	for _, period := range faults.periods {
		report.Faults = append(report.Faults, period.buildReport(checks.listCopies))
	}

	options.Logger.Info("auditing every acknowledged file")
	if err := restartGateways(running.GetCluster()); err != nil {
		return nil, err
	}
	generator.CloseIdleConnections()
	if err := running.Finish(); err != nil {
		return nil, err
	}
	waitForPeers(ctx, running, generator, options.Logger)
	if report.Audit, err = generator.Audit(ctx); err != nil {
		return nil, err
	}
	checks.checkCopyLimit()
	report.Replay, report.Checks, report.Violations = running.BuildReport(), checks.report, generator.GetViolations()
	return report, nil
}

// restartGateways empties the caches, which would conceal lost files from the audit.
func restartGateways(cluster *localcluster.Cluster) error {
	for _, node := range cluster.Manifest().Nodes {
		if node.Role != localcluster.RoleGateway {
			continue
		}
		if err := cluster.KillNode(node.Name); err != nil {
			return fmt.Errorf("kill %s: %w", node.Name, err)
		}
		if err := cluster.StartNode(node.Name); err != nil {
			return fmt.Errorf("restart %s: %w", node.Name, err)
		}
	}
	return nil
}

// waitForPeers returns when the cluster reports every running peer online, or with a warning after reconnectTimeout.
func waitForPeers(ctx context.Context, running *replay.Replay, generator *load.Generator, logger *slog.Logger) {
	var runningCount int64
	for _, peer := range running.ListPeers() {
		if peer.IsRunning {
			runningCount++
		}
	}
	for deadline := time.Now().Add(reconnectTimeout); syncutil.Sleep(ctx, pollInterval); {
		status, err := generator.FetchStatus()
		if err == nil && status.PeersOnline >= runningCount {
			return
		}
		if time.Now().After(deadline) {
			logger.Warn("not every running peer is online", "running", runningCount, "online", status.PeersOnline, "error", err)
			return
		}
	}
}
