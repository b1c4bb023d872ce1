package archiverun

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
)

const (
	// returnTimeout is how long the audit waits for the returning peers.
	returnTimeout  = 90 * time.Second
	statusInterval = 2 * time.Second
	// auditConcurrency is high because each read waits for scaled uplinks.
	auditConcurrency = 256
	maxInFlight      = 15_000
)

var (
	measurementNamePattern = regexp.MustCompile(`^[\w-]+$`)
	errViolation           = errors.New("the cluster broke a promise")
)

// MeasureOptions describes a measurement. It must be the same on every machine.
type MeasureOptions struct {
	// Name distinguishes the measurements of one cluster.
	Name      string
	StartTime time.Time
	Phases    []Phase
	// Drain is how long reads may continue after the last phase. A large file's deadline is minutes.
	Drain time.Duration
	// The rates are multiples of the archive's, times the plan's scale.
	ReadFactor, UploadFactor, DeleteFactor float64
	ZipfExponent, NameShare                float64
	// Seed selects the popular files.
	Seed uint64
	// AuditCount, unless 0, ends the churn afterwards, makes the peers return, and reads the uploads and that many other files.
	AuditCount int
}

// NewMeasureOptions returns the archive's load, without a start time and phases.
func NewMeasureOptions() MeasureOptions {
	return MeasureOptions{
		Name: "main", Drain: 15 * time.Second, ReadFactor: 1, UploadFactor: 1, DeleteFactor: 1, ZipfExponent: 0.9, NameShare: 0.5, Seed: 1,
	}
}

// Validate returns an error that names the first parameter that is out of range.
func (o *MeasureOptions) Validate() error {
	switch {
	case !measurementNamePattern.MatchString(o.Name):
		return fmt.Errorf("name is %q; expected it to match %s", o.Name, measurementNamePattern)
	case !(min(o.ReadFactor, o.UploadFactor, o.DeleteFactor) >= 0):
		return fmt.Errorf("the factors of the rates are %v, %v and %v; expected at least 0", o.ReadFactor, o.UploadFactor, o.DeleteFactor)
	case o.Drain <= 0:
		return fmt.Errorf("drain is %v; expected more than 0", o.Drain)
	case o.AuditCount < 0:
		return fmt.Errorf("audited files is %d; expected at least 0", o.AuditCount)
	}
	options := o.makeLoadOptions(&Plan{Parameters: NewPlanOptions().Parameters})
	return options.Validate()
}

func (o *MeasureOptions) makeLoadOptions(p *Plan) load.Options {
	options := load.NewDefaultOptions()
	options.Archive = &load.Archive{Files: numbered.NewFiles(p.MeanFileSize), FileCount: p.FileCount, AuditCount: o.AuditCount}
	options.FileCount, options.MeanFileSize, options.SizeScale = 0, p.MeanFileSize, p.getSizeScale()
	options.ReadRate, options.UploadRate = wholeReadRate*p.Scale*o.ReadFactor, wholeUploadRate*p.Scale*o.UploadFactor
	options.DeleteRate, options.ZipfExponent, options.NameShare = wholeDeleteRate*p.Scale*o.DeleteFactor, o.ZipfExponent, o.NameShare
	options.StartTime, options.Duration, options.Drain, options.Seed = o.StartTime, sumDurations(o.Phases), o.Drain, o.Seed
	options.MaxInFlight, options.BulkConcurrency, options.RetryTimeout = maxInFlight, auditConcurrency, o.Drain+returnTimeout
	// The rows of the load's report then have a second each.
	options.TimeScale, options.HealthInterval, options.StatusInterval = time.Hour.Seconds(), time.Second, statusInterval
	return options
}

// Measurement is what one generator has measured.
type Measurement struct {
	Name           string         `json:"name"`
	Node           string         `json:"node"`
	GeneratorCount int            `json:"generators"`
	Phases         []*PhaseResult `json:"phases"`
	Load           *load.Result   `json:"load"`
}

// Measure does the machine's part of a measurement, while Serve runs there: its peers follow the phases, and its generator
// sends the load. The first generator also does the background work. A violation is in the result, and is an error too.
func Measure(ctx context.Context, machine *Machine, options MeasureOptions) error {
	if err := errors.Join(options.Validate(), partition.CheckStartTime(options.StartTime)); err != nil {
		return err
	}
	nodes, err := machine.prepare(measurePIDFileName)
	if err != nil {
		return err
	}
	defer os.Remove(machine.getDataPath(measurePIDFileName))
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		switch node.Role {
		case RolePeers:
			group.Go(func() error { return machine.steerPeers(ctx, &options) })
		case RoleGenerator:
			group.Go(func() error { return machine.generateLoad(ctx, node, &options) })
		}
	}
	return group.Wait()
}

func (m *Machine) steerPeers(ctx context.Context, options *MeasureOptions) error {
	signalAt := func(instant time.Time, signal os.Signal) error {
		if syncutil.Sleep(ctx, time.Until(instant)); ctx.Err() != nil {
			return ctx.Err()
		}
		return m.signalPeers(signal)
	}
	start := options.StartTime
	if err := signalAt(start, churnSignal); err != nil {
		return err
	}
	for _, phase := range options.Phases {
		if phase.hasActivity(activityLoss) {
			if err := signalAt(start, lossSignal); err != nil {
				return err
			}
		}
		start = start.Add(phase.Duration)
	}
	if options.AuditCount == 0 {
		return nil
	}
	return signalAt(start.Add(options.Drain), returnSignal)
}

func (m *Machine) newGenerator(node Node, options *MeasureOptions, onRead func(load.ReadResult)) (*load.Generator, error) {
	p := m.Plan
	loadOptions := options.makeLoadOptions(p)
	loadOptions.Gateways, loadOptions.Token, loadOptions.Slice = p.ListGatewayURLs(), p.GetToken(), p.getSlice(node)
	loadOptions.OnRead, loadOptions.Logger = onRead, m.Logger
	return load.NewGenerator(loadOptions)
}

// preparePopulation creates the uploads' bucket for the first generator, which then sends no request before its start time.
func (m *Machine) preparePopulation(ctx context.Context, options *MeasureOptions) error {
	generator, err := m.newGenerator(m.Plan.listNodes(RoleGenerator)[0], options, nil)
	if err != nil {
		return err
	}
	defer generator.CloseIdleConnections()
	if _, err := generator.Preload(ctx); err != nil {
		return err
	}
	return generator.SavePopulation(m.getDataPath(populationFileName))
}

func (m *Machine) generateLoad(ctx context.Context, node Node, options *MeasureOptions) error {
	p := m.Plan
	gateways, err := p.newClient(p.GetToken())
	if err != nil {
		return err
	}
	defer gateways.Close()
	results := newPhaseRecorder(options.StartTime, options.Phases, gateways)
	generator, err := m.newGenerator(node, options, results.recordRead)
	if err != nil {
		return err
	}
	defer generator.CloseIdleConnections()

	var workers sync.WaitGroup
	workerContext, stopWorkers := context.WithCancel(ctx)
	workers.Go(func() { results.checkHolders(workerContext) })
	if node.Index == 0 {
		work := &background{plan: p, gateways: gateways, recordViolation: generator.RecordViolation}
		for index, result := range results.phases {
			workers.Go(func() {
				phaseContext, cancel := context.WithDeadline(workerContext, result.End)
				defer cancel()
				if syncutil.Sleep(phaseContext, time.Until(result.Start)) {
					result.Activities = work.runPhase(phaseContext, options.Phases[index])
				}
			})
		}
	}
	result, err := generator.RunPhases(ctx, load.Phases{PopulationPath: m.getDataPath(populationFileName), RunsAudit: options.AuditCount > 0})
	stopWorkers()
	workers.Wait()
	if err := errors.Join(err, results.encodeHistograms()); err != nil {
		return err
	}
	path := filepath.Join(m.OutputDirectory, options.Name+measurementSuffix)
	measurement := Measurement{options.Name, node.getName(), p.getSlice(node).Count, results.phases, result}
	if err := fsutil.WriteJSONAtomic(path, measurement); err != nil {
		return err
	}
	if err := result.Err(); err != nil {
		return fmt.Errorf("%w: %w", errViolation, err)
	}
	return ctx.Err()
}
