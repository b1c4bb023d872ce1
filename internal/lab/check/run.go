package check

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

// Options describes a campaign of local runs, one per seed.
type Options struct {
	// Directory receives one directory per seed, which is removed if the seed passes and KeepsAll is false.
	Directory string
	KeepsAll  bool
	// Executable is the holdfast program. The default is the one beside the running program.
	Executable string
	FirstSeed  uint64
	SeedCount  int
	// ConfigurationIndex selects the cluster of every seed. If it is negative, each seed selects its own.
	ConfigurationIndex int
	// HasSites gives each cluster three sites of two coordinators and two gateways, and fails whole sites instead of Scenarios.
	HasSites bool
	// Parallelism is the number of clusters that run at once.
	Parallelism int
	// BasePort is the first of portsPerCluster ports for each cluster that runs at once. Zero selects free ports.
	BasePort int
	// Each seed runs faults for Duration, and after that until it has sent MinOperations requests.
	Duration            time.Duration
	MinOperations       int64
	ReadRate, WriteRate float64
	// HasMedia and PrefersUncachedReads are those of WorkloadOptions. HasMedia also makes the caches too small for the files.
	HasMedia, PrefersUncachedReads bool
	// MinUplink, in bytes per second, limits a third of the peers. The others get twice or four times that. Zero is unlimited.
	MinUplink int64
	// Scenarios limits the faults to these kinds or kind:target pairs. Empty means all.
	Scenarios []string
	// UsesLoopDisks gives each node its own file system, for power loss and full and stalled disks. It needs root.
	UsesLoopDisks bool
	// FailsReads adds read errors on peers' disks. It needs strace, and the right to trace the peers.
	FailsReads bool
	// SkewsClocks needs an Executable from BuildSkewableExecutable.
	SkewsClocks  bool
	RecoveryTime time.Duration
	// ConvergenceTimeout is how long after the last fault the audit may keep failing.
	ConvergenceTimeout time.Duration
	Logger             *slog.Logger
	// script, if set, runs on cluster instead of the random load and faults.
	cluster *configuration
	script  func(context.Context, *testbed) error
}

// NewDefaultOptions returns the options of one short run.
func NewDefaultOptions() Options {
	return Options{
		FirstSeed: 1, SeedCount: 1, ConfigurationIndex: -1, Parallelism: max(1, runtime.NumCPU()/2), Duration: time.Minute, ReadRate: 6000, WriteRate: 200,
		RecoveryTime: DefaultRecoveryTime, ConvergenceTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
	}
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	switch {
	case runtime.GOOS != "linux":
		return fmt.Errorf("local fault injection on %s: %w", runtime.GOOS, errors.ErrUnsupported)
	case o.SeedCount < 1 || o.Parallelism < 1:
		return fmt.Errorf("seeds is %d and parallel is %d; expected at least 1", o.SeedCount, o.Parallelism)
	case !(o.ReadRate > 0 && o.WriteRate > 0):
		return fmt.Errorf("read rate is %v and write rate is %v; expected positive rates", o.ReadRate, o.WriteRate)
	case o.ConfigurationIndex >= len(configurations):
		return fmt.Errorf("configuration is %d; expected at most %d", o.ConfigurationIndex, len(configurations)-1)
	case o.UsesLoopDisks && os.Geteuid() != 0:
		return errors.New("loop disks need root")
	}
	if o.FailsReads {
		if _, err := exec.LookPath("strace"); err != nil {
			return fmt.Errorf("read errors need strace: %w", err)
		}
	}
	for _, name := range o.Scenarios {
		single := *o
		if single.Scenarios = []string{name}; len(listScenarios(&single)) == 0 {
			single.Scenarios = nil
			return fmt.Errorf("fault is %q; expected one of %v, with or without its target", name, listScenarios(&single))
		}
	}
	return nil
}

// RunCampaign runs every seed and returns the merged report. An error means that the checker itself failed.
func RunCampaign(ctx context.Context, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	total := newReport()
	var (
		mutex  sync.Mutex
		group  errgroup.Group
		result error
	)
	group.SetLimit(options.Parallelism)
	basePorts := make(chan int, options.Parallelism)
	for index := range options.Parallelism {
		if options.BasePort == 0 {
			index = 0
		}
		basePorts <- options.BasePort + index*portsPerCluster
	}
	for index := range options.SeedCount {
		seed := options.FirstSeed + uint64(index)
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			basePort := <-basePorts
			report, err := runSeed(ctx, &options, seed, basePort)
			basePorts <- basePort
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result = errors.Join(result, fmt.Errorf("seed %d: %w", seed, err))
				options.Logger.Error("seed failed to run", "seed", seed, "error", err)
				return nil
			}
			options.Logger.Info("seed finished", "seed", seed, "operations", report.Operations, "violations", report.Violations)
			total.merge(report)
			return nil
		})
	}
	err := group.Wait()
	return total, errors.Join(result, err)
}

func runSeed(ctx context.Context, options *Options, seed uint64, basePort int) (*Report, error) {
	directory := filepath.Join(options.Directory, fmt.Sprint("seed-", seed))
	if err := errors.Join(os.MkdirAll(options.Directory, 0o700), os.Mkdir(directory, 0o700)); err != nil {
		return nil, err
	}
	historyDirectory := filepath.Join(directory, "history")
	recorder, err := NewRecorder(historyDirectory)
	if err != nil {
		return nil, err
	}
	selected := configurations[seed%uint64(len(configurations))]
	if options.script != nil {
		selected = *options.cluster
	} else if options.ConfigurationIndex >= 0 {
		selected = configurations[options.ConfigurationIndex]
	}
	cluster, err := startTestbed(ctx, options, selected, directory, basePort, recorder)
	if err != nil {
		return nil, errors.Join(err, recorder.Close())
	}
	report, err := cluster.runWorkload(ctx, seed, historyDirectory)
	if err = errors.Join(err, cluster.stop(), recorder.Close()); err != nil {
		return nil, err
	}
	report.SeedCount = 1
	for _, findings := range [][]Violation{report.Examples, report.Excesses} {
		for index := range findings {
			findings[index].Seed = seed
		}
	}
	if report.ViolationCount > 0 || options.KeepsAll {
		report.KeptDirectories = []string{directory}
		return report, nil
	}
	return report, os.RemoveAll(directory)
}

// runWorkload runs the load with faults, then without, and then audits until the cluster has converged.
func (t *testbed) runWorkload(ctx context.Context, seed uint64, historyDirectory string) (*Report, error) {
	manifest := t.Manifest()
	clusterFile, err := identity.LoadClusterFile(manifest.ClusterFile)
	if err != nil {
		return nil, err
	}
	workload := NewWorkload(t.recorder, WorkloadOptions{
		Gateways: manifest.Gateways, Token: manifest.Token, S3: manifest.S3, Key: clusterFile.Key, Seed: seed, MinUplink: t.options.MinUplink,
		ReadRate: t.options.ReadRate, WriteRate: t.options.WriteRate, HasMedia: t.options.HasMedia, PrefersUncachedReads: t.options.PrefersUncachedReads,
		OpensBuckets: true,
	})
	t.workload = workload
	var observers sync.WaitGroup
	observerContext, stopObservers := context.WithCancel(ctx)
	defer observers.Wait()
	defer stopObservers()
	observers.Go(func() { RecordStalls(observerContext, t.recorder) })
	for _, sampler := range t.samplers {
		observers.Go(func() { _ = sampler.Run(observerContext) }) // The audit's samples report errors.
	}
	scenarios, err := t.runLoadAndFaults(ctx, seed)
	if err != nil && !errors.Is(err, errProcedureFailed) {
		return nil, err
	}
	// A read reports a missing copy, so it would hide what the peers' inventories failed to report.
	report, err := t.auditUntilConverged(ctx, historyDirectory, t.faultsEnd, workload.recordListings)
	if err == nil && report.hasConverged() {
		report, err = t.auditUntilConverged(ctx, historyDirectory, t.faultsEnd, workload.Audit)
	}
	if err == nil && report.hasConverged() {
		// An upload heals its file, so it would hide from the first audits what the cluster failed to heal by itself.
		pending := workload.files
		report, err = t.auditUntilConverged(ctx, historyDirectory, getTime(), func(ctx context.Context) {
			pending = workload.uploadFiles(ctx, pending)
			workload.Audit(ctx)
		})
	}
	if err != nil {
		return nil, err
	}
	report.Scenarios = scenarios
	return report, nil
}

// runLoadAndFaults returns how often each scenario ran, once the cluster has had the time to recover.
func (t *testbed) runLoadAndFaults(ctx context.Context, seed uint64) (scenarios map[string]int64, err error) {
	var operator sync.WaitGroup
	operatorContext, stopOperator := context.WithCancel(ctx)
	defer operator.Wait()
	defer stopOperator()
	operator.Go(func() { t.confirmWipedStores(operatorContext) })
	if t.options.script != nil {
		err = t.options.script(ctx, t)
	} else {
		var clients sync.WaitGroup
		clientContext, stopClients := context.WithCancel(ctx)
		defer clients.Wait()
		defer stopClients()
		if err := t.setQuotas(ctx); err != nil {
			return nil, err
		}
		clients.Go(func() { t.workload.Run(clientContext) })
		waitUntil(ctx, readinessTimeout, func() bool { return t.workload.keyCount.Load() > 0 })
		runFaults := t.runFaults
		if t.options.HasSites {
			runFaults = t.runSiteFaults
		}
		scenarios, err = runFaults(ctx, seed, func(elapsed time.Duration) bool {
			return elapsed >= t.options.Duration && t.workload.operationCount.Load() >= t.options.MinOperations
		})
	}
	t.faultsEnd = getTime()
	syncutil.Sleep(ctx, t.getRecoveryDelay())
	return scenarios, err
}

// auditUntilConverged repeats the audit until it passes or the convergence timeout, counted from start, has elapsed.
func (t *testbed) auditUntilConverged(ctx context.Context, historyDirectory string, start Time, audit func(context.Context)) (*Report, error) {
	for {
		if err := t.restartCrashedNodes(ctx, start); err != nil {
			return nil, err
		}
		isLastAudit := getTime() > start+t.options.ConvergenceTimeout
		audit(ctx)
		report, err := t.sampleAndVerify(ctx, historyDirectory)
		if err != nil || isLastAudit || report.hasConverged() {
			return report, err
		}
		syncutil.Sleep(ctx, 3*time.Second)
	}
}

func (t *testbed) sampleAndVerify(ctx context.Context, historyDirectory string) (*Report, error) {
	for _, sampler := range t.samplers {
		if err := sampler.takeSample(); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(ctx.Err(), t.recorder.flush()); err != nil {
		return nil, err
	}
	history, err := LoadHistory(historyDirectory)
	if err != nil {
		return nil, err
	}
	return Verify(history, VerifyOptions{RecoveryTime: t.options.RecoveryTime})
}
