package throughput

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Result is one measurement.
type Result struct {
	System            string  `json:"system"`
	API               string  `json:"api"`
	Protocol          string  `json:"protocol"`
	FileBytes         int     `json:"file_bytes"`
	Workload          string  `json:"workload"`
	RequestsPerSecond float64 `json:"requests_per_s"`
	P50Milliseconds   float64 `json:"p50_ms"`
	P99Milliseconds   float64 `json:"p99_ms"`
	// CPUMicroseconds is the servers' CPU time per request, by role. It is empty on systems other than Linux.
	CPUMicroseconds map[string]float64 `json:"cpu_us_per_request"`
	// PeerByteRatio is the bytes that Holdfast's gateways fetched from peers, over the bytes that clients read.
	PeerByteRatio float64 `json:"peer_byte_ratio,omitempty"`
	// OpenLoop has an element for each of Options.LoadFactors.
	OpenLoop []OpenLoopResult `json:"open_loop,omitempty"`
}

// Report is the result of a run.
type Report struct {
	Options Options  `json:"options"`
	Results []Result `json:"results"`
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 1, ' ', 0)
	_, _ = fmt.Fprintln(table, "system\tapi\tprotocol\tworkload\treq/s\tp50 ms\tp99 ms\tpeer bytes\tgateway s/GB\tCPU us/request") // Flush reports write errors.
	for _, result := range r.Results {
		var costs []string
		for _, role := range slices.Sorted(maps.Keys(result.CPUMicroseconds)) {
			if cost := result.CPUMicroseconds[role]; cost >= 0.5 {
				costs = append(costs, fmt.Sprintf("%s %.0f", role, cost))
			}
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.0f\t%.2f\t%.1f\t%.3f\t%.2f\t%s\n", result.System, result.API, result.Protocol, result.Workload,
			result.RequestsPerSecond, result.P50Milliseconds, result.P99Milliseconds, result.PeerByteRatio,
			1000*result.CPUMicroseconds[roleGateway]/float64(result.FileBytes), strings.Join(costs, ", "))
	}
	if len(r.Options.LoadFactors) > 0 {
		r.writeOpenLoopRows(table)
	}
	return table.Flush()
}

func (r *Report) writeOpenLoopRows(table *tabwriter.Writer) {
	_, _ = fmt.Fprintln(table, "\nsystem\tapi\tprotocol\tworkload\tfactor\toffered/s\tin time/s\tlate\tunanswered\trefused\tafter 1 s\tp50 ms\tp99 ms\tgateway cores\tMB")
	seconds := r.Options.Duration.Seconds()
	for _, result := range r.Results {
		for _, load := range result.OpenLoop {
			computePercent := func(count int) float64 { return 100 * float64(count) / float64(max(load.OfferedCount, 1)) }
			_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%v\t%.0f\t%.0f\t%.2f%%\t%.2f%%\t%.2f%%\t%.2f%%\t%.0f\t%.0f\t%.2f\t%d\n",
				result.System, result.API, result.Protocol, result.Workload, load.Factor, float64(load.OfferedCount)/seconds, float64(load.InTimeCount)/seconds,
				computePercent(load.LateCount), computePercent(load.UnansweredCount), computePercent(load.RefusedCount+load.RefusedLateCount),
				computePercent(load.RefusedLateCount), load.P50Milliseconds, load.P99Milliseconds,
				load.Usage[roleGateway].MeanCores, load.Usage[roleGateway].MaxProcessPSSBytes/1e6)
		}
	}
}
