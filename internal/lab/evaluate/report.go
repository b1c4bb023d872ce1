package evaluate

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// Report is the result of Run.
type Report struct {
	Cases []*Case `json:"cases"`
}

// Case holds the three runs on one trace.
type Case struct {
	Scenario string `json:"scenario"`
	Uplinks  string `json:"uplinks"`
	Seed     uint64 `json:"seed"`
	// RepairRatio is Holdfast's repair, with initial copies beyond baselineTarget, divided by unlimited Carbonite's.
	RepairRatio float64 `json:"repair_ratio"`

	Holdfast         *simulate.Report `json:"holdfast"`
	Carbonite        *simulate.Report `json:"carbonite"`
	LimitedCarbonite *simulate.Report `json:"limited_carbonite"`

	scenario scenario
}

// selectPeriod returns the part of a run to which the scenario's targets apply.
func (c *Case) selectPeriod(run *simulate.Report) *simulate.PeriodReport {
	if c.scenario.reportsLastQuarter {
		return &run.LastQuarter
	}
	return &run.PeriodReport
}

func (c *Case) computeRepairRatio(target int) float64 {
	own := c.selectPeriod(c.Holdfast)
	extraPercentPerDay := float64(max(target-baselineTarget, 0)) * own.UploadPercentPerDay
	return stats.DivideOrZero(own.RepairPercentPerDay+extraPercentPerDay, c.selectPeriod(c.Carbonite).RepairPercentPerDay)
}

// WriteSummary writes one row per run. Hourly figures are the mean and the worst hour.
func (r *Report) WriteSummary(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Scenario\tUplinks\tSeed\tPolicy\tUsable uplink %\tUnder 4 Mbit/s ppm\tLate reads ppm\tUnreachable ppm\t"+
		"Repair %/day\tLower bound\tCopies\tWritten\tLost\tStable bytes %\tStable reads %\tRepair ratio")
	for _, c := range r.Cases {
		writeRow := func(name string, run *simulate.Report, ratio string) {
			p := c.selectPeriod(run)
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%.1f / %.1f\t%.1f / %.0f\t%.0f / %.0f\t%.2f / %.0f\t%.2f\t%.2f\t%.1f\t%.1f\t%d\t%.1f\t%.1f\t%s\n",
				c.Scenario, c.Uplinks, c.Seed, name, 100*p.UsableUplinkShare, 100*p.WorstHourUsableUplinkShare, p.LowUplinkPPM, p.WorstHourLowUplinkPPM,
				p.LateReadPPM, p.WorstHourLateReadPPM, p.UnavailablePPM, p.WorstHourUnavailablePPM, p.RepairPercentPerDay, p.RepairLowerBound,
				p.MeanCountedCopies, run.CopiesWrittenPerFile, run.LostFiles,
				100*max(p.StablePeerStorageShare, p.ReportedStablePeerStorageShare), 100*p.StablePeerReadShare, ratio)
		}
		writeRow("holdfast", c.Holdfast, fmt.Sprintf("%.3f", c.RepairRatio))
		writeRow("carbonite", c.Carbonite, "")
		writeRow("carbonite, limited", c.LimitedCarbonite, "")
	}
	return table.Flush()
}
