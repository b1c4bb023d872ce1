package simulate

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/lab/plot"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/policy"
)

// stormHourCount is the length of the series that shows the repair storm.
const stormHourCount = 72

// carboniteDelays are the repair delays with which Carbonite is swept, at the given floor and at one less.
var carboniteDelays = []time.Duration{0, 10 * time.Minute, 30 * time.Minute, 2 * time.Hour}

// Comparison holds the results of all policies on one trace.
type Comparison struct {
	Runs []ComparedRun `json:"runs"`
}

// ComparedRun is one policy with one floor and repair delay.
type ComparedRun struct {
	Floor              int     `json:"floor"`
	RepairDelayMinutes float64 `json:"repair_delay_minutes"`
	*Report
}

// SelectPolicy sets Settings.Name. Every policy but policy.NameHoldfast runs without the copy limit, and with a floor of
// at most three, because it does not wait below floor.
func (o *Options) SelectPolicy(name string) {
	if o.Settings.Name = name; name != policy.NameHoldfast {
		o.Settings.Spare, o.Settings.Floor = UnlimitedSpare, o.Settings.GetUrgentFloor()
		o.MaxExtraDestinations = 0
	}
}

// Compare runs each policy, and then Carbonite with other floors and delays. Only policy.NameHoldfast has the copy limit.
func Compare(ctx context.Context, source *trace.Trace, options Options) (*Comparison, error) {
	var variants []Options
	addVariant := func(name string, floor int, delay time.Duration) {
		variant := options
		variant.SelectPolicy(name)
		variant.Settings.Floor, variant.RepairDelay = floor, delay
		variant.Logger = options.Logger.With("policy", name, "floor", floor, "delay", delay)
		variants = append(variants, variant)
	}
	addVariant(policy.NameHoldfast, options.Settings.Floor, 0)
	floor := options.Settings.GetUrgentFloor()
	for _, name := range ListPolicies() {
		if name != policy.NameHoldfast {
			addVariant(name, floor, 0)
		}
	}
	for _, delay := range carboniteDelays[1:] {
		addVariant(policy.NameCarbonite, floor, delay)
	}
	if floor > 2 {
		for _, delay := range carboniteDelays {
			addVariant(policy.NameCarbonite, floor-1, delay)
		}
	}
	comparison := &Comparison{Runs: make([]ComparedRun, len(variants))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, variant := range variants {
		group.Go(func() error {
			report, err := Run(ctx, source, variant)
			comparison.Runs[index] = ComparedRun{Floor: variant.Settings.Floor, RepairDelayMinutes: variant.RepairDelay.Minutes(), Report: report}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return comparison, nil
}

// WriteSummary writes one row per run.
func (c *Comparison) WriteSummary(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Policy\tFloor\tDelay\tRepair %/day\tEvening %\tWritten\tUnreachable ppm\tWorst hour\tExpected loss ppm\tLost\tMax copies\tStable bytes\tStable reads")
	for _, r := range c.Runs {
		fmt.Fprintf(table, "%s\t%d\t%.0f min\t%.2f\t%.2f\t%.1f\t%.2f\t%.0f\t%.0f\t%d\t%d\t%.1f%%\t%.1f%%\n",
			r.Policy, r.Floor, r.RepairDelayMinutes, r.RepairPercentPerDay, r.EveningRepairPercent, r.CopiesWrittenPerFile, r.UnavailablePPM,
			r.WorstHourUnavailablePPM, r.ExpectedLossPPM, r.LostFiles, r.MaxCountedCopies, 100*r.StablePeerStorageShare, 100*r.StablePeerReadShare)
	}
	return table.Flush()
}

// SavePlot draws the repair storm, the pile-up, and repair against unreachable time into a PNG file.
func (c *Comparison) SavePlot(path string) error {
	storm := plot.Panel{Title: "Repair storm", XLabel: "hour of the trace", YLabel: "repair, % of stored bytes per hour"}
	for _, name := range []string{policy.NameHoldfast, policy.NameCarbonite, policy.NameEager} {
		hours := c.findRun(name).Hours
		hours = hours[len(hours)/2:]
		storm.Series = append(storm.Series, buildSeries(name, hours[:min(len(hours), stormHourCount)], func(hour HourReport) (x, y float64) {
			return float64(hour.Hour), hour.RepairPercent
		}))
	}
	pileUp := plot.Panel{Title: "Pile-up", XLabel: "day of the trace", YLabel: "% of bytes on the most stable 5% of peers"}
	for _, name := range []string{policy.NameHoldfast, policy.NameCarbonite, policy.NameMostAvailable} {
		pileUp.Series = append(pileUp.Series, buildSeries(name, c.findRun(name).Hours, func(hour HourReport) (x, y float64) {
			return float64(hour.Hour) / 24, 100 * hour.StableStorageShare
		}))
	}
	return plot.SavePNG(path, []plot.Panel{storm, pileUp, c.buildTradeOffPanel()})
}

func (c *Comparison) buildTradeOffPanel() plot.Panel {
	own, baselineFloor := c.findRun(policy.NameHoldfast), c.findRun(policy.NameCarbonite).Floor
	getPoint := func(run ComparedRun) (x, y float64) { return run.UnavailablePPM, run.RepairPercentPerDay }
	curve := plot.Panel{
		Title: "Repair against unreachable time", XLabel: "unreachable file-time, ppm", YLabel: "repair, % of stored bytes per day",
		HasMarkers: true, Series: []plot.Series{buildSeries(own.Policy, []ComparedRun{own}, getPoint)},
	}
	for _, floor := range []int{baselineFloor, baselineFloor - 1} {
		runs := slices.DeleteFunc(slices.Clone(c.Runs), func(run ComparedRun) bool { return run.Policy != policy.NameCarbonite || run.Floor != floor })
		if len(runs) > 0 {
			curve.Series = append(curve.Series, buildSeries(fmt.Sprintf("carbonite, floor %d, delay 0 to 2 h", floor), runs, getPoint))
		}
	}
	return curve
}

// findRun returns the policy's first run, which has its default floor and no delay.
func (c *Comparison) findRun(name string) ComparedRun {
	return c.Runs[slices.IndexFunc(c.Runs, func(run ComparedRun) bool { return run.Policy == name })]
}

func buildSeries[T any](name string, values []T, getPoint func(T) (x, y float64)) plot.Series {
	series := plot.Series{Name: name}
	for _, value := range values {
		x, y := getPoint(value)
		series.X, series.Y = append(series.X, x), append(series.Y, y)
	}
	return series
}
