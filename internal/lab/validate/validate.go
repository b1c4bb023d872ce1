// Package validate checks the simulator against real processes. It runs the benchmark and the simulator on the same
// peers and hours, with the same settings and number of volumes, and reports both.
package validate

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/lab/mainjob"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/simulate"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

const (
	// FileBytes is the size of every file. Volumes of FilesPerVolume files keep the preload short.
	FileBytes      = 4096
	FilesPerVolume = 4
	// simulationSeedCount simulations show how much of a difference is chance.
	simulationSeedCount = 5
)

// NewDefaultOptions returns a benchmark that has enough volumes and days to count repairs, and few reads.
func NewDefaultOptions() mainjob.Options {
	options := mainjob.NewBenchmarkOptions()
	options.Replay.PeerCount, options.Replay.Hours, options.Replay.TimeScale, options.Replay.UplinkScale = 520, 96, 1440, 1
	options.Replay.GatewayCacheBytes, options.DiskScanCount = 0, 0
	options.Load.FileCount, options.Load.MeanFileSize, options.Load.FixedSize = 16_000, FileBytes, true
	options.Load.ReadRate, options.Load.UploadRate, options.Load.ZipfExponent = 100, 0, 0
	return options
}

// Metrics are the quantities that both sides measure.
type Metrics struct {
	RepairPercentPerDay  float64 `json:"repair_percent_per_day"`
	UnreachablePPM       float64 `json:"unreachable_ppm"`
	CopiesWrittenPerFile float64 `json:"copies_written_per_file"`
	MaxCountedCopies     float64 `json:"max_counted_copies"`
}

func (m Metrics) listValues() []float64 {
	return []float64{m.RepairPercentPerDay, m.UnreachablePPM, m.CopiesWrittenPerFile, m.MaxCountedCopies}
}

// Report compares one run of real processes with several simulations.
type Report struct {
	PeerCount   int `json:"peers"`
	VolumeCount int `json:"volumes"`
	// Real.UnreachablePPM is what the coordinator reports, so it omits the time until a departure is detected.
	Real      Metrics   `json:"real"`
	Simulated []Metrics `json:"simulated"`
	// HourlyRepairCorrelation is Pearson's coefficient between the real and the mean simulated repair per hour.
	HourlyRepairCorrelation float64         `json:"hourly_repair_correlation"`
	Benchmark               *mainjob.Report `json:"benchmark"`
}

// WriteSummary writes the comparison as a table.
func (r *Report) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d peers, %d volumes, %g hours\n%-26s %9s %9s %20s\n", r.PeerCount, r.VolumeCount, r.Benchmark.Replay.Hours, "", "real", "simulated", "range of seeds")
	for row, name := range []string{"Repair, % of bytes per day", "Unreachable, ppm", "Copies written per file", "Most counted copies"} {
		var values []float64
		for _, metrics := range r.Simulated {
			values = append(values, metrics.listValues()[row])
		}
		fmt.Fprintf(&text, "%-26s %9.2f %9.2f %9.2f to %7.2f\n", name, r.Real.listValues()[row], stat.Mean(values, nil), slices.Min(values), slices.Max(values))
	}
	fmt.Fprintf(&text, "Correlation of hourly repair %.2f; %d of %d real reads missed; event lag p99 %.0f ms\n",
		r.HourlyRepairCorrelation, r.Benchmark.MissCount, r.Benchmark.ReadCount, r.Benchmark.Replay.EventLagP99Milliseconds)
	_, err := io.WriteString(writer, text.String())
	return err
}

// Run runs both sides on options.Replay.PeerCount peers of source. The warm-up and the window must be whole hours.
func Run(ctx context.Context, source *trace.Trace, options mainjob.Options) (*Report, error) {
	subset, err := selectPeers(source, &options.Replay)
	if err != nil {
		return nil, err
	}
	report := &Report{PeerCount: len(subset.Peers), VolumeCount: options.Load.FileCount / FilesPerVolume}
	simulatedHours := make([]float64, int(options.Replay.Hours))
	for seed := range uint64(simulationSeedCount) {
		simulation, err := simulate.Run(ctx, subset, convertOptions(&options.Replay, report.VolumeCount, options.Replay.Seed+seed))
		if err != nil {
			return nil, err
		}
		report.Simulated = append(report.Simulated, Metrics{
			simulation.RepairPercentPerDay, simulation.UnavailablePPM, simulation.CopiesWrittenPerFile, float64(simulation.MaxCountedCopies),
		})
		for index, hour := range simulation.Hours {
			simulatedHours[index] += hour.RepairPercent
		}
	}

	if options.TraceDirectory, err = os.MkdirTemp("", "holdfast-validate-"); err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(options.TraceDirectory) }()
	if err := subset.Save(options.TraceDirectory); err != nil {
		return nil, err
	}
	options.Replay.PeerCount = 0
	if report.Benchmark, err = mainjob.Run(ctx, options); err != nil {
		return nil, err
	}
	measured, storedBytes := report.Benchmark.Report, float64(max(report.Benchmark.StoredBytes, 1))
	report.Real = Metrics{
		RepairPercentPerDay: 100 * float64(measured.RepairBytes) / storedBytes / (options.Replay.Hours / 24),
		UnreachablePPM:      1e6 * measured.MeanUnreachableShare, CopiesWrittenPerFile: float64(measured.WrittenBytesTotal) / storedBytes,
		MaxCountedCopies: float64(measured.MaxCountedCopies),
	}
	realHours := make([]float64, len(simulatedHours))
	for index, hour := range measured.Hours[:min(len(measured.Hours), len(realHours))] {
		realHours[index] = float64(hour.RepairBytes)
	}
	report.HourlyRepairCorrelation = computeCorrelation(realHours, simulatedHours)
	return report, nil
}

// selectPeers returns a random subset of the window's members. It ends an hour after the window, because the simulator
// omits a trace's last hour.
func selectPeers(source *trace.Trace, options *replay.Options) (*trace.Trace, error) {
	start := options.GetWarmupDuration()
	end := start + options.GetWindowDuration()
	if start%time.Hour != 0 || end%time.Hour != 0 || end-start < 2*time.Hour || end+time.Hour > source.Duration {
		return nil, fmt.Errorf("warm-up days is %v and hours is %v; expected whole hours, at least 2, that end an hour before the trace's %.2f days",
			options.WarmupDays, options.Hours, source.Duration.Hours()/24)
	}
	members := source.Truncate(end + time.Hour)
	members.Peers = members.ListMembers(start, end)
	if options.PeerCount > len(members.Peers) {
		return nil, fmt.Errorf("peers is %d; the trace has %d members during those hours", options.PeerCount, len(members.Peers))
	}
	if options.PeerCount == 0 {
		return members, nil
	}
	return members.Resample(options.PeerCount, options.Seed), nil
}

// convertOptions returns the simulation that corresponds to a replay. Its volumes are larger by the time scale, so that
// a transfer takes the same trace time. Half of a replay's departures are silent.
func convertOptions(options *replay.Options, volumeCount int, seed uint64) simulate.Options {
	result := simulate.NewDefaultOptions()
	result.Settings, result.Seed, result.WarmupDays = peertable.ConvertSettings(options.Settings), seed, options.WarmupDays
	result.ShardCount, result.ReadBytesPerSecond, result.PreloadedVolumeCount = int(options.Settings.ShardCount), 0, volumeCount
	result.VolumeBytes = int64(FileBytes * FilesPerVolume * options.TimeScale / options.UplinkScale)
	result.DetectionDelay = time.Duration(float64(options.GetDetectionTime()) * options.TimeScale)
	result.InstantDetectionShare = 0.5
	return result
}

// computeCorrelation returns 0 if either series is constant, because JSON has no NaN.
func computeCorrelation(first, second []float64) float64 {
	if correlation := stat.Correlation(first, second, nil); !math.IsNaN(correlation) {
		return correlation
	}
	return 0
}
