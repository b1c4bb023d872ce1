package evaluate

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

// Report is the result of Run.
type Report struct {
	Cases []*Case `json:"cases"`
}

// Case holds the runs on one trace. A baseline that was not selected is nil.
type Case struct {
	Scenario   string `json:"scenario"`
	Disaster   string `json:"disaster"`
	Population string `json:"population"`
	Uplinks    string `json:"uplinks"`
	Seed       uint64 `json:"seed"`
	// RepairRatio is Holdfast's repair, with initial copies beyond baselineTarget, divided by unlimited Carbonite's.
	RepairRatio float64 `json:"repair_ratio"`

	Holdfast         *simulate.Report `json:"holdfast"`
	Carbonite        *simulate.Report `json:"carbonite,omitempty"`
	LimitedCarbonite *simulate.Report `json:"limited_carbonite,omitempty"`
	// ExtraCarbonite writes each read to two peers, even past its floor.
	ExtraCarbonite *simulate.Report `json:"extra_carbonite,omitempty"`

	scenario    scenario
	addDisaster disaster
	description trace.GenerateOptions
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

// WriteSummary writes a table of durability and repair, and one of reads, with one row per run. Pairs are the mean and the worst hour.
func (r *Report) WriteSummary(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	r.writeTable(table, "Online %\tCopies\tExpected loss ppm\tLow copies %\tLost\tRepair %/day\tWritten %/day\tOver destroyed\tRepair ratio\tEvening %\tWritten\t"+
		"Below floor %\tBelow three %", formatDurabilityCells)
	fmt.Fprintln(table)
	r.writeTable(table, "Unreachable ppm\tOutages' worst hours ppm\tUnder 4 Mbit/s ppm\tLate reads ppm\tUsable uplink %\tStable bytes %\tStable reads %", formatReadCells)
	return table.Flush()
}

func (r *Report) writeTable(table io.Writer, header string, formatCells func(*Case, *simulate.Report) string) {
	fmt.Fprintln(table, "Scenario\tDisaster\tPopulation\tSeed\tPolicy\t"+header)
	names := [...]string{"holdfast", baselineCarbonite, baselineLimitedCarbonite, baselineExtraCarbonite}
	for _, c := range r.Cases {
		for index, run := range [...]*simulate.Report{c.Holdfast, c.Carbonite, c.LimitedCarbonite, c.ExtraCarbonite} {
			if run != nil {
				fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\n", c.Scenario, c.Disaster, c.Population, c.Seed, names[index], formatCells(c, run))
			}
		}
	}
}

func formatDurabilityCells(c *Case, run *simulate.Report) string {
	p, ratio := c.selectPeriod(run), ""
	if run == c.Holdfast && c.Carbonite != nil {
		ratio = fmt.Sprintf("%.3f", c.RepairRatio)
	}
	return fmt.Sprintf("%.0f\t%.2f\t%.0f\t%.3f\t%d\t%.2f\t%.2f\t%.2f\t%s\t%.2f\t%.1f\t%.1f\t%.2f",
		100*p.OnlineShare, p.MeanExistingCopies, p.ExpectedLossPPM, 100*p.LowCopyShare, run.LostFiles, p.RepairPercentPerDay, p.WrittenRepairPercentPerDay,
		stats.DivideOrZero(p.RepairPercentPerDay, p.RepairBreakdown.Destroyed), ratio, p.EveningRepairPercent, run.CopiesWrittenPerFile,
		100*p.BelowFloorShare, 100*p.BelowThreeShare)
}

func formatReadCells(c *Case, run *simulate.Report) string {
	p, outageHours := c.selectPeriod(run), []string{}
	for _, outage := range run.Outages[max(len(run.Outages)-outageCount, 0):] {
		outageHours = append(outageHours, fmt.Sprintf("%.0f", outage.WorstHourUnavailablePPM))
	}
	return fmt.Sprintf("%.2f / %.0f\t%s\t%.1f / %.0f\t%.0f / %.0f\t%.1f / %.1f\t%.1f\t%.1f",
		p.UnavailablePPM, p.WorstHourUnavailablePPM, strings.Join(outageHours, ", "), p.LowUplinkPPM, p.WorstHourLowUplinkPPM, p.LateReadPPM, p.WorstHourLateReadPPM,
		100*p.UsableUplinkShare, 100*p.WorstHourUsableUplinkShare, 100*max(p.StablePeerStorageShare, p.ReportedStablePeerStorageShare), 100*p.StablePeerReadShare)
}
