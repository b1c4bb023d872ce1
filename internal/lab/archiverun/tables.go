package archiverun

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// document collects Markdown.
type document struct{ strings.Builder }

func (d *document) addParagraph(format string, values ...any) {
	fmt.Fprintf(d, "\n"+format+"\n", values...)
}

// addTable starts a table. header and the rows' formats separate their cells with " | ".
func (d *document) addTable(header string) {
	fmt.Fprintf(d, "\n| %s |\n|%s\n", header, strings.Repeat(" --- |", strings.Count(header, "|")+1))
}

func (d *document) addRow(format string, values ...any) {
	fmt.Fprintf(d, "| "+format+" |\n", values...)
}

func (d Distribution) formatTriple() string {
	return fmt.Sprintf("%.1f, %.1f, %.1f", d.Median, d.P90, d.Max)
}

// formatPair returns the median and, if that differs, the maximum.
func (d Distribution) formatPair(format string, factor float64) string {
	median, maximum := fmt.Sprintf(format, d.Median*factor), fmt.Sprintf(format, d.Max*factor)
	if median == maximum {
		return median
	}
	return median + " (" + maximum + ")"
}

// rankKeys starts with the key of the largest value.
func rankKeys[Value int64 | float64](entries map[string]Value) []string {
	keys := slices.Sorted(maps.Keys(entries))
	slices.SortStableFunc(keys, func(left, right string) int { return cmp.Compare(entries[right], entries[left]) })
	return keys
}

var cellReplacer = strings.NewReplacer("\n", " ", "|", " ")

func formatEntries[Value int64 | float64](entries map[string]Value, format string, factor Value) string {
	names := rankKeys(entries)
	for index, name := range names {
		names[index] = name + " " + fmt.Sprintf(format, entries[name]*factor)
	}
	return strings.Join(names, ", ")
}

// WriteSummary writes the report as Markdown.
func (r *Report) WriteSummary(writer io.Writer) error {
	var d document
	d.addTable("Step | Nodes | Seconds: median, 90%, last | The last")
	for _, step := range r.Steps {
		d.addRow("%s | %d | %s | %s", step.Name, step.NodeCount, step.Seconds.formatTriple(), step.Seconds.MaxName)
	}
	for _, measurement := range r.Measurements {
		d.addParagraph("## Measurement %s", measurement.Name)
		measurement.writeHardware(&d)
		measurement.writeTimes(&d)
		measurement.writeActivities(&d)
		measurement.writeMisses(&d)
		measurement.writeTotals(&d)
	}
	d.addParagraph("Parts of repairs with wrong bytes: %d", r.WrongAppendCount)
	_, err := io.WriteString(writer, d.String())
	return err
}

func (m *MeasurementReport) writeMisses(d *document) {
	d.addTable("Phase | Reads | Misses in 10,000 | Causes | Checked misses without an online holder | Most files unreachable, in 10,000 | " +
		"Stalled seconds, and their misses | Longest stall | Uploads refused")
	for _, p := range m.Phases {
		d.addRow("%s | %d | **%.1f** | %s | %d of %d | %.1f | %d of %.0f: %d | %d ms, %s | %d of %d",
			p.Name, p.ReadCount, 1e4*stats.DivideOrZero(p.MissCount, p.ReadCount), formatEntries(p.MissCauses, "%d", 1),
			p.HolderlessMissCount, p.CheckedMissCount, 1e4*p.WorstUnreachableShare, p.StalledSeconds, p.Seconds, p.StalledMissCount,
			p.LongestStall.Milliseconds(), p.LongestStallHost, p.RefusedUploadCount, p.UploadCount)
	}
	if texts := rankKeys(m.Responses); len(texts) > 0 {
		d.addTable("Failed reads | The most frequent responses")
		for _, text := range texts[:min(len(texts), 5)] {
			d.addRow("%d | `%s`", m.Responses[text], cellReplacer.Replace(text))
		}
	}
}

func (m *MeasurementReport) writeTimes(d *document) {
	d.addTable("Phase | Peers online | Repair, MB/s | From the gateway's own cache | A read, ms: median, slowest 1% | " +
		"Generators' last read ended, s later: median, 90%, last | A read's time at one gateway")
	for _, p := range m.Phases {
		d.addRow("%s | %d | %.2f | %.0f%% | %.0f, %.0f | %s | %s", p.Name, p.PeersOnline, float64(p.RepairBytes)/p.Seconds/1e6,
			100*stats.DivideOrZero(p.CacheHitCount, p.ReadCount), p.P50Milliseconds, p.P99Milliseconds, p.TailSeconds.formatTriple(),
			formatEntries(p.WaitShares, "%.0f%%", 100))
	}
}

func (m *MeasurementReport) writeHardware(d *document) {
	d.addParagraph("Cells have the median node, and the largest in parentheses. From Computing on, they describe the nodes' machines.")
	d.addTable("Phase | Role | CPU µs for each read, all nodes | Cores | Threads waiting for a core | Resident MiB | Disk read, MB/s | " +
		"Disk written, MB/s | Computing, % | Kernel, % | Disk, % | Withheld, % | Idle, % | Sent, MB/s | Sent, packets/ms | Load average")
	for _, p := range m.Phases {
		for _, use := range p.Roles {
			cells := []string{p.Name, use.Role, fmt.Sprintf("%.0f", stats.DivideOrZero(1e6*use.TotalCores*p.Seconds, float64(p.ReadCount)))}
			for _, column := range []struct {
				key, format string
				factor      float64
			}{
				{useCores, "%.2f", 1}, {useRunnable, "%.1f", 1}, {useResidentBytes, "%.0f", 1.0 / (1 << 20)},
				{useReadBytes, "%.1f", 1e-6}, {useWrittenBytes, "%.1f", 1e-6},
				{useComputing, "%.0f", 100}, {useKernel, "%.0f", 100}, {useDisk, "%.0f", 100}, {useWithheld, "%.0f", 100}, {useIdle, "%.0f", 100},
				{useSentBytes, "%.0f", 1e-6}, {useSentPackets, "%.0f", 1e-3}, {useLoadAverage, "%.0f", 1},
			} {
				cells = append(cells, use.Values[column.key].formatPair(column.format, column.factor))
			}
			d.addRow("%s", strings.Join(cells, " | "))
		}
	}
}

func (m *MeasurementReport) writeActivities(d *document) {
	if !slices.ContainsFunc(m.Phases, func(p *PhaseReport) bool { return len(p.Activities) > 0 }) {
		return
	}
	d.addTable("Phase | Activity | Finished | Failed | Cancelled at the end | Longest, s | Received, MB | First error")
	for _, p := range m.Phases {
		for _, a := range p.Activities {
			d.addRow("%s | %s | %d | %d | %d | %.1f | %.1f | %.200s", p.Name, a.Name, a.FinishedCount, a.FailedCount, a.UnfinishedCount,
				a.LongestDuration.Seconds(), float64(a.ReceivedBytes)/1e6, cellReplacer.Replace(a.FirstError))
		}
	}
}

func (m *MeasurementReport) writeTotals(d *document) {
	l := m.Load
	d.addParagraph("Uploads took %.0f ms, and the slowest 1%% %.0f ms. Refusals: %s. Deletes: %d, unconfirmed: %s.",
		l.UploadP50Milliseconds, l.UploadP99Milliseconds, cmp.Or(formatEntries(l.RefusalCauses, "%d", 1), "none"),
		l.DeleteCount, cmp.Or(formatEntries(l.UnconfirmedDeletes, "%d", 1), "none"))
	fmt.Fprintf(d, "The generators started the slowest 1%% of the reads %.0f ms late. %d reads were within their deadlines at the end. "+
		"%d of %d requests for the status failed.\n",
		l.ScheduleLagP99Milliseconds, l.UnfinishedReadCount, l.StatusErrorCount, l.StatusErrorCount+l.StatusSampleCount)
	if l.Audit != nil {
		fmt.Fprintf(d, "The audit read %d files in %.0f s, and %d were unreadable.\n", l.Audit.FileCount, l.Audit.Seconds, l.Audit.UnreadableCount)
	}
	fmt.Fprintf(d, "Violations: %s\n", cmp.Or(formatEntries(l.ViolationsByKind, "%d", 1), "none"))
}
