// Package evaluate simulates the policy and Carbonite on generated traces, and reports the figures of the policy's targets.
package evaluate

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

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
	hindsightDays = 30
	// habitChangeDay starts the week in which a scenario's peers change their habits.
	habitChangeDay = 28
)

type scenario struct {
	name            string
	days, peerCount int
	// rooflineIntervalHours is coprime to 24 and 7, so that the samples cover all hours and weekdays.
	rooflineIntervalHours int
	habitChangeShare      float64
	// reportsLastQuarter selects the steady state instead of the whole run.
	reportsLastQuarter bool
}

// scenarios are in ascending order of their running time.
var scenarios = []scenario{
	{name: "60-days", days: 60, peerCount: 4000, rooflineIntervalHours: 43},
	{name: "habit-change", days: 60, peerCount: 4000, rooflineIntervalHours: 43, habitChangeShare: 0.3},
	{name: "1-year", days: 365, peerCount: 1000, rooflineIntervalHours: 89, reportsLastQuarter: true},
	{name: "3-years", days: 1095, peerCount: 1000, rooflineIntervalHours: 269, reportsLastQuarter: true},
}

// ListScenarios returns the valid values of Options.Scenarios.
func ListScenarios() (names []string) {
	for _, current := range scenarios {
		names = append(names, current.name)
	}
	return names
}

// Options are the parameters of Run.
type Options struct {
	Model     simulate.Options
	Scenarios []string
	// PeerCount, unless 0, replaces each scenario's own.
	PeerCount, SeedCount int
	UsesTuningSeeds      bool
}

// NewDefaultOptions returns every scenario with one evaluation seed, and the archive's reads after a 50% cache.
func NewDefaultOptions() Options {
	options := Options{Model: simulate.NewDefaultOptions(), Scenarios: ListScenarios(), SeedCount: 1}
	options.Model.ReadBytesPerSecond = 1_000_000
	return options
}

// Validate returns an error that names the first option that is out of range.
func (o *Options) Validate() error {
	if o.SeedCount < 1 || o.SeedCount > maxSeedCount {
		return fmt.Errorf("seed count is %d; expected 1 to %d", o.SeedCount, maxSeedCount)
	}
	if len(o.Scenarios) == 0 {
		return fmt.Errorf("scenarios is empty; expected some of %q", ListScenarios())
	}
	for _, name := range o.Scenarios {
		index := slices.Index(ListScenarios(), name)
		if index < 0 {
			return fmt.Errorf("scenario is %q; expected one of %q", name, ListScenarios())
		}
		if err := o.describeTrace(scenarios[index]).Validate(); err != nil {
			return err
		}
	}
	return o.Model.Validate()
}

func (o *Options) describeTrace(current scenario) trace.GenerateOptions {
	return trace.GenerateOptions{
		PeerCount: cmp.Or(o.PeerCount, current.peerCount), Days: current.days + hindsightDays,
		HabitChangeShare: current.habitChangeShare, HabitChangeDay: habitChangeDay,
	}
}

func (o *Options) listCases() (cases []*Case) {
	firstSeed := uint64(firstEvaluationSeed)
	if o.UsesTuningSeeds {
		firstSeed = firstTuningSeed
	}
	for _, current := range scenarios {
		if !slices.Contains(o.Scenarios, current.name) {
			continue
		}
		for _, uplinks := range []string{trace.UplinksTiered, trace.UplinksSlow} {
			for offset := range uint64(o.SeedCount) {
				cases = append(cases, &Case{scenario: current, Scenario: current.name, Uplinks: uplinks, Seed: firstSeed + offset})
			}
		}
	}
	return cases
}

// Run simulates each scenario with both uplink populations and every seed, one run per core.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	limited := options.Model
	limited.Settings.Name, limited.Settings.Target = policy.NameCarbonite, baselineTarget
	limited.Settings.Spare = max(options.Model.Settings.Target+options.Model.Settings.Spare-baselineTarget, 0)
	unlimited := limited
	unlimited.SelectPolicy(policy.NameCarbonite)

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
		startRun(unlimited, &c.Carbonite)
		startRun(limited, &c.LimitedCarbonite)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, c := range report.Cases {
		c.RepairRatio = c.computeRepairRatio(options.Model.Settings.Target)
	}
	return report, nil
}

func (o *Options) simulateCase(ctx context.Context, c *Case, model simulate.Options) (*simulate.Report, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	description := o.describeTrace(c.scenario)
	description.Seed, description.Uplinks = c.Seed, c.Uplinks
	model.EndDay, model.RooflineIntervalHours, model.IsSerial = c.scenario.days, c.scenario.rooflineIntervalHours, true
	model.Logger = model.Logger.With("scenario", c.Scenario, "uplinks", c.Uplinks, "seed", c.Seed, "policy", model.Settings.Name)
	report, err := simulate.Run(ctx, trace.Generate(description), model)
	if err != nil {
		return nil, err
	}
	report.Hours = nil
	return report, nil
}
