package archiverun

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// Distribution describes one value of several machines.
type Distribution struct {
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	Max    float64 `json:"max"`
	// MaxName names the machine or node with the largest value.
	MaxName string `json:"max_name"`
}

func computeDistribution(values map[string]float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	names := slices.Sorted(maps.Keys(values))
	slices.SortStableFunc(names, func(left, right string) int { return cmp.Compare(values[left], values[right]) })
	getQuantile := func(share float64) float64 { return values[names[int(share*float64(len(names)-1)+0.5)]] }
	return Distribution{Median: getQuantile(0.5), P90: getQuantile(0.9), Max: getQuantile(1), MaxName: names[len(names)-1]}
}

// StepReport describes one step of the set-up.
type StepReport struct {
	Name      string       `json:"step"`
	NodeCount int          `json:"nodes"`
	Seconds   Distribution `json:"seconds"`
}

// PhaseReport combines all machines' figures for one phase.
type PhaseReport struct {
	Name       string           `json:"phase"`
	Seconds    float64          `json:"seconds"`
	ReadCount  int64            `json:"reads"`
	MissCount  int64            `json:"misses"`
	MissCauses map[string]int64 `json:"miss_causes"`
	// MissesBySecond counts by scheduled time.
	MissesBySecond      []int64 `json:"misses_by_second"`
	CheckedMissCount    int64   `json:"checked_misses"`
	HolderlessMissCount int64   `json:"checked_misses_without_holder"`
	CacheHitCount       int64   `json:"cache_hits"`
	P50Milliseconds     float64 `json:"p50_ms"`
	P99Milliseconds     float64 `json:"p99_ms"`
	// TailSeconds is how long after the phase each generator's last read of it ended.
	TailSeconds        Distribution `json:"tail_s"`
	UploadCount        int64        `json:"uploads"`
	RefusedUploadCount int64        `json:"uploads_refused"`
	// PeersOnline is from the phase's last status.
	PeersOnline           int64             `json:"peers_online"`
	WorstUnreachableShare float64           `json:"worst_unreachable_share"`
	RepairBytes           int64             `json:"repair_bytes"`
	Activities            []*ActivityResult `json:"activities,omitempty"`
	Hardware
}

// MeasurementReport combines all generators' figures for one measurement.
type MeasurementReport struct {
	Name           string         `json:"name"`
	GeneratorCount int            `json:"generators"`
	Phases         []*PhaseReport `json:"phases"`
	// Responses is the sum of PhaseResult.Responses.
	Responses map[string]int64 `json:"responses"`
	Load      *load.Result     `json:"load"`

	start time.Time
}

// Report describes a run.
type Report struct {
	Steps        []StepReport         `json:"steps"`
	Measurements []*MeasurementReport `json:"measurements"`
	// WrongAppendCount counts the parts of repairs that differed from the computed bytes.
	WrongAppendCount int `json:"wrong_appends"`
}

// Err returns nil when there is no violation.
func (r *Report) Err() (err error) {
	for _, measurement := range r.Measurements {
		err = errors.Join(err, measurement.Load.Err())
	}
	if r.WrongAppendCount > 0 {
		err = errors.Join(err, fmt.Errorf("wrong appends is %d; expected 0", r.WrongAppendCount))
	}
	return err
}

// outputs has the content of the machines' output directories.
type outputs struct {
	steps            []Step
	samples          []Sample
	measurements     map[string][]*Measurement
	wrongAppendCount int
}

// readJSONLines ignores an unfinished last line, since the machine may still be running.
func readJSONLines[Value any](path string, values *[]Value) error {
	data, err := os.ReadFile(path)
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		var value Value
		if err := json.Unmarshal(line, &value); err != nil {
			return fmt.Errorf("parse %s: %w", path, err)
		}
		*values = append(*values, value)
	}
	return err
}

func (o *outputs) readFile(path string, entry fs.DirEntry, err error) error {
	switch name := filepath.Base(path); {
	case err != nil || entry.IsDir():
	case name == stepsFileName:
		err = readJSONLines(path, &o.steps)
	case name == samplesFileName:
		err = readJSONLines(path, &o.samples)
	case strings.HasSuffix(name, measurementSuffix):
		measurement := &Measurement{}
		err = readJSON(path, measurement)
		o.measurements[measurement.Name] = append(o.measurements[measurement.Name], measurement)
	case strings.HasPrefix(name, "swarm-"):
		var log []byte
		log, err = os.ReadFile(path)
		o.wrongAppendCount += bytes.Count(log, []byte(computed.WrongBytesMessage))
	}
	return err
}

// BuildReport reads the machines' output directories, which may be at any depth below directory.
func BuildReport(directory string) (*Report, error) {
	o := &outputs{measurements: map[string][]*Measurement{}}
	if err := filepath.WalkDir(directory, o.readFile); err != nil {
		return nil, err
	}
	if len(o.samples) == 0 {
		return nil, fmt.Errorf("directory %s has no %s; expected the machines' output directories", directory, samplesFileName)
	}
	report := &Report{Steps: summarizeSteps(o.steps), WrongAppendCount: o.wrongAppendCount}
	for name, parts := range o.measurements {
		merged, err := mergeMeasurements(parts, o.samples)
		if err != nil {
			return nil, fmt.Errorf("measurement %s: %w", name, err)
		}
		report.Measurements = append(report.Measurements, merged)
	}
	slices.SortFunc(report.Measurements, func(left, right *MeasurementReport) int { return left.start.Compare(right.start) })
	return report, nil
}

func summarizeSteps(steps []Step) (reports []StepReport) {
	slices.SortFunc(steps, func(left, right Step) int { return left.Start.Compare(right.Start) })
	var names []string
	secondsByStep := map[string]map[string]float64{}
	for _, step := range steps {
		if secondsByStep[step.Name] == nil {
			names, secondsByStep[step.Name] = append(names, step.Name), map[string]float64{}
		}
		secondsByStep[step.Name][step.Node+" on "+step.Host] = step.End.Sub(step.Start).Seconds()
	}
	for _, name := range names {
		reports = append(reports, StepReport{name, len(secondsByStep[name]), computeDistribution(secondsByStep[name])})
	}
	return reports
}

// mergeMeasurements fails unless it has every generator's part, because a missing one would hide its misses.
func mergeMeasurements(parts []*Measurement, samples []Sample) (*MeasurementReport, error) {
	first := parts[0]
	if len(parts) != first.GeneratorCount || len(first.Phases) == 0 {
		return nil, fmt.Errorf("results of %d generators are present; expected %d", len(parts), first.GeneratorCount)
	}
	report := &MeasurementReport{Name: first.Name, GeneratorCount: len(parts), Load: first.Load, start: first.Phases[0].Start}
	report.Responses = map[string]int64{}
	for _, part := range parts {
		for _, phase := range part.Phases {
			for text, count := range phase.Responses {
				report.Responses[text] += count
			}
		}
		isSamePhase := func(left, right *PhaseResult) bool { return left.Start.Equal(right.Start) && left.End.Equal(right.End) }
		if part.Load == nil || part.Load.Report == nil || !slices.EqualFunc(part.Phases, first.Phases, isSamePhase) {
			return nil, fmt.Errorf("%s has no load, or other phases than %s", part.Node, first.Node)
		}
		if part != first {
			if err := report.Load.Merge(part.Load); err != nil {
				return nil, err
			}
		}
	}
	for index, result := range first.Phases {
		phase, err := mergePhase(parts, index)
		if err != nil {
			return nil, err
		}
		firstSecond := int(result.Start.Sub(report.start) / time.Second)
		for _, row := range report.Load.Hours {
			if row.Hour >= firstSecond && row.Hour < firstSecond+int(phase.Seconds) {
				phase.addSecond(row)
			}
		}
		phase.Hardware = summarizeHardware(samples, result.Start, result.End, phase.MissesBySecond)
		report.Phases = append(report.Phases, phase)
	}
	return report, nil
}

func mergePhase(parts []*Measurement, index int) (*PhaseReport, error) {
	first := parts[0].Phases[index]
	phase := &PhaseReport{Name: first.Name, Seconds: first.End.Sub(first.Start).Seconds(), MissCauses: map[string]int64{}}
	latencies, tails := stats.NewHistogram(latencyDigits), map[string]float64{}
	for _, part := range parts {
		result := part.Phases[index]
		if err := latencies.MergeEncoded(result.Histogram); err != nil {
			return nil, err
		}
		for cause, count := range result.MissCauses {
			phase.MissCauses[cause] += count
		}
		phase.CacheHitCount += result.CacheHitCount
		phase.CheckedMissCount += result.CheckedMissCount
		phase.HolderlessMissCount += result.HolderlessMissCount
		phase.Activities = append(phase.Activities, result.Activities...)
		tails[part.Node] = result.LastReadEnd.Sub(result.End).Seconds()
	}
	phase.P50Milliseconds, phase.P99Milliseconds = latencies.ComputePercentile(50), latencies.ComputePercentile(99)
	phase.TailSeconds = computeDistribution(tails)
	return phase, nil
}

func (p *PhaseReport) addSecond(row load.HourReport) {
	p.ReadCount += row.ReadCount
	p.MissCount += row.MissCount
	p.MissesBySecond = append(p.MissesBySecond, row.MissCount)
	p.UploadCount += row.UploadCount
	p.RefusedUploadCount += row.RefusedUploadCount
	p.RepairBytes += row.RepairBytes
	p.PeersOnline = cmp.Or(row.PeersOnline, p.PeersOnline)
	p.WorstUnreachableShare = max(p.WorstUnreachableShare, row.WorstUnreachableShare)
}
