// Package evaluate simulates the policy and Carbonite on generated traces, and reports the figures of the policy's targets.
package evaluate

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

const (
	// The generator's seeds count up from one of these. The policy's constants are chosen only on tuning seeds.
	firstEvaluationSeed, firstTuningSeed = 11, 101
	maxSeedCount                         = firstTuningSeed - firstEvaluationSeed

	// baselineTarget is Carbonite's target. Initial copies beyond it count as repair.
	baselineTarget = 8
	// A trace continues for hindsightDays after the run, to show which departures were permanent.
	hindsightDays   = 30
	minStorageScale = 0.01

	baselineCarbonite, baselineLimitedCarbonite, baselineExtraCarbonite = "carbonite", "limited-carbonite", "extra-carbonite"
)

// Options are the parameters of Run.
type Options struct {
	Model simulate.Options
	// Run simulates every combination of these.
	Scenarios, Populations, Disasters []string
	// Baselines may be empty. BaselineFloor and BaselineRepairDelay move them along their own trade-off curve.
	Baselines           []string
	BaselineFloor       int
	BaselineRepairDelay time.Duration
	// PeerCount, unless 0, replaces each scenario's own.
	PeerCount, SeedCount int
	// SeedOffset is the number of seeds to skip, which earlier evaluations have used.
	SeedOffset int
	// StorageScale multiplies the archive's size and every quota.
	StorageScale    float64
	UsesTuningSeeds bool
}

// ListBaselines returns the valid values of Options.Baselines.
func ListBaselines() []string {
	return []string{baselineCarbonite, baselineLimitedCarbonite, baselineExtraCarbonite}
}

// NewDefaultOptions returns every scenario on two populations with one evaluation seed, and the archive's reads after a 50% cache.
func NewDefaultOptions() Options {
	options := Options{
		Model: simulate.NewDefaultOptions(), Scenarios: ListScenarios(), Populations: []string{trace.UplinksTiered, trace.UplinksSlow},
		Disasters: []string{noDisaster}, Baselines: ListBaselines(), BaselineFloor: policy.RequiredGroupCount, SeedCount: 1, StorageScale: 1,
	}
	options.Model.ReadBytesPerSecond = 1_000_000
	return options
}

// Validate returns an error that names the first option that is out of range.
func (o *Options) Validate() error {
	if o.SeedCount < 1 || o.SeedCount > maxSeedCount {
		return fmt.Errorf("seed count is %d; expected 1 to %d", o.SeedCount, maxSeedCount)
	}
	if o.SeedOffset < 0 || o.SeedOffset > maxSeedCount-o.SeedCount {
		return fmt.Errorf("seed offset is %d; expected 0 to %d", o.SeedOffset, maxSeedCount-o.SeedCount)
	}
	if !(o.StorageScale >= minStorageScale && o.StorageScale <= 1) {
		return fmt.Errorf("storage scale is %v; expected %v to 1", o.StorageScale, minStorageScale)
	}
	err := cmp.Or(validateNames("scenario", o.Scenarios, ListScenarios()), validateNames("population", o.Populations, ListPopulations()),
		validateNames("disaster", o.Disasters, ListDisasters()), o.Model.Validate())
	if baseline := o.describeBaseline(baselineCarbonite); len(o.Baselines) > 0 {
		err = cmp.Or(err, validateNames("baseline", o.Baselines, ListBaselines()), baseline.Validate())
	}
	for _, c := range o.listCases() {
		err = cmp.Or(err, c.description.Validate())
	}
	return err
}

func (o *Options) listCases() (cases []*Case) {
	firstSeed := uint64(firstEvaluationSeed)
	if o.UsesTuningSeeds {
		firstSeed = firstTuningSeed
	}
	for _, scenario := range selectChoices(scenarios, o.Scenarios) {
		for _, disaster := range selectChoices(disasters, o.Disasters) {
			for _, population := range selectChoices(populations, o.Populations) {
				description := population.value
				description.PeerCount, description.Days = cmp.Or(o.PeerCount, scenario.value.peerCount), scenario.value.days+hindsightDays
				description.HabitChangeShare, description.HabitChangeDay = scenario.value.habitChangeShare, habitChangeDay
				for offset := range uint64(o.SeedCount) {
					description.Seed = firstSeed + uint64(o.SeedOffset) + offset
					cases = append(cases, &Case{
						Scenario: scenario.name, Disaster: disaster.name, Population: population.name, Seed: description.Seed,
						Uplinks: cmp.Or(description.Uplinks, trace.UplinksTiered), scenario: scenario.value, addDisaster: disaster.value, description: description,
					})
				}
			}
		}
	}
	return cases
}

func (o *Options) describeBaseline(name string) simulate.Options {
	model := o.Model
	model.SelectPolicy(policy.NameCarbonite)
	model.Settings.Target, model.Settings.Floor, model.RepairDelay = baselineTarget, o.BaselineFloor, o.BaselineRepairDelay
	if name == baselineLimitedCarbonite {
		model.Settings.Spare = max(o.Model.Settings.Target+o.Model.Settings.Spare-baselineTarget, 0)
	}
	if name == baselineExtraCarbonite {
		model.MaxExtraDestinations = 1
	}
	return model
}

// Run simulates each case with the policy and with each baseline, one run per core.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	report := &Report{Cases: options.listCases()}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range slices.Backward(report.Cases) {
		startRun := func(model simulate.Options, result **simulate.Report) {
			group.Go(func() (err error) {
				*result, err = options.simulateCase(ctx, c, model)
				return err
			})
		}
		startRun(options.Model, &c.Holdfast)
		for name, result := range map[string]**simulate.Report{
			baselineCarbonite: &c.Carbonite, baselineLimitedCarbonite: &c.LimitedCarbonite, baselineExtraCarbonite: &c.ExtraCarbonite,
		} {
			if slices.Contains(options.Baselines, name) {
				startRun(options.describeBaseline(name), result)
			}
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, c := range report.Cases {
		if c.Carbonite != nil {
			c.RepairRatio = c.computeRepairRatio(options.Model.Settings.Target)
		}
	}
	return report, nil
}

func (o *Options) simulateCase(ctx context.Context, c *Case, model simulate.Options) (*simulate.Report, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	description := c.description
	model.EndDay, model.RooflineIntervalHours, model.IsSerial = c.scenario.days, c.scenario.rooflineIntervalHours, true
	model.Logger = model.Logger.With("scenario", c.Scenario, "disaster", c.Disaster, "population", c.Population, "seed", c.Seed, "policy", model.Settings.Name)
	c.addDisaster(&description, &model)
	source := trace.Generate(description)
	model.BytesPerPeer = int64(o.StorageScale * float64(model.BytesPerPeer))
	model.GrowthBytesPerPeerDay = int64(o.StorageScale * float64(cmp.Or(c.scenario.growthBytesPerPeerDay, model.GrowthBytesPerPeerDay)))
	for index := range source.Peers {
		source.Peers[index].CapacityBytes = int64(o.StorageScale * float64(source.Peers[index].CapacityBytes))
	}
	report, err := simulate.Run(ctx, source, model)
	if err != nil {
		return nil, err
	}
	report.Hours = nil
	return report, nil
}
