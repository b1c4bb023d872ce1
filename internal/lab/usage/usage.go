// Package usage measures processes' CPU time and memory by sampling Linux's /proc.
//
// What a process does between its last sample and its exit is not counted.
package usage

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/selwyn-commons/holdfast/internal/lab/summary"
)

// Process is a process to measure.
type Process struct {
	Role string
	PID  int
}

// RoleUsage describes the processes of one role. Means are over the samples.
type RoleUsage struct {
	MeanProcessCount float64 `json:"mean_processes"`
	// MeanCores is the CPU time of all processes per second, and MaxProcessCores that of the busiest one between two samples.
	MeanCores       float64 `json:"mean_cores"`
	MaxProcessCores float64 `json:"max_process_cores"`
	// MeanPSSBytes is the proportional set size of all processes, and MaxProcessPSSBytes that of the largest one.
	MeanPSSBytes       float64 `json:"mean_pss_bytes"`
	MaxProcessPSSBytes uint64  `json:"max_process_pss_bytes"`
}

// Report holds the usage by role.
type Report map[string]RoleUsage

// Merge returns the usage of different processes during the same period.
func Merge(first, second Report) Report {
	merged := Report{}
	maps.Copy(merged, first)
	for role, b := range second {
		a := merged[role]
		merged[role] = RoleUsage{
			MeanProcessCount: a.MeanProcessCount + b.MeanProcessCount, MeanCores: a.MeanCores + b.MeanCores, MeanPSSBytes: a.MeanPSSBytes + b.MeanPSSBytes,
			MaxProcessCores: max(a.MaxProcessCores, b.MaxProcessCores), MaxProcessPSSBytes: max(a.MaxProcessPSSBytes, b.MaxProcessPSSBytes),
		}
	}
	return merged
}

// WriteSummary writes the report as text.
func (r Report) WriteSummary(writer io.Writer) error {
	var table summary.Table
	for _, role := range slices.Sorted(maps.Keys(r)) {
		u := r[role]
		table.AddRow("Usage: "+role, "%.0f processes; each %.4f cores (peak %.2f) and %s PSS (peak %s)", u.MeanProcessCount,
			u.MeanCores/u.MeanProcessCount, u.MaxProcessCores, humanize.IBytes(uint64(u.MeanPSSBytes/u.MeanProcessCount)), humanize.IBytes(u.MaxProcessPSSBytes))
	}
	return table.WriteRows(writer)
}

// sample is one reading of a process.
type sample struct {
	cpuSeconds float64
	pssBytes   uint64
}

// Measure samples the processes at once, then at each interval, and last when ctx ends.
func Measure(ctx context.Context, interval time.Duration, listProcesses func() []Process) Report {
	report := Report{}
	start := time.Now()
	previous, previousTime, sampleCount := readSamples(listProcesses()), start, 0.0
	for isLast := false; !isLast; sampleCount++ {
		select {
		case <-ctx.Done():
			isLast = true
		case <-time.After(interval):
		}
		current, now := readSamples(listProcesses()), time.Now()
		for process, reading := range current {
			before, u := previous[process], report[process.Role]
			cpuSeconds := reading.cpuSeconds - before.cpuSeconds
			u.MeanProcessCount++
			u.MeanCores += cpuSeconds
			u.MeanPSSBytes += float64(reading.pssBytes)
			// The last period can be shorter than the resolution of CPU time.
			u.MaxProcessCores = max(u.MaxProcessCores, cpuSeconds/max(now.Sub(previousTime), interval).Seconds())
			u.MaxProcessPSSBytes = max(u.MaxProcessPSSBytes, reading.pssBytes)
			report[process.Role] = u
		}
		previous, previousTime = current, now
	}
	for role, u := range report {
		u.MeanProcessCount /= sampleCount
		u.MeanPSSBytes /= sampleCount
		u.MeanCores /= previousTime.Sub(start).Seconds()
		report[role] = u
	}
	return report
}

// readSamples omits the processes that have ended.
func readSamples(processes []Process) map[Process]sample {
	samples := make(map[Process]sample, len(processes))
	for _, process := range processes {
		if _, isRead := samples[process]; isRead {
			continue // Several nodes can share a process.
		}
		if reading, err := readSample(process.PID); err == nil {
			samples[process] = reading
		}
	}
	return samples
}

// CheckProcess returns the reason why a process cannot be measured, or nil.
func CheckProcess(pid int) error {
	if _, err := readSample(pid); err != nil {
		return fmt.Errorf("measure process %d: %w", pid, err)
	}
	return nil
}
