package archiverun

import (
	"maps"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// minStall is the shortest stall that a report counts.
const minStall = 100 * time.Millisecond

// The keys of RoleUse.Values. The first five are shares of the cores of the nodes' machines, and the next three describe
// those machines too. The others describe the nodes' processes.
const (
	useComputing     = "computing"
	useKernel        = "kernel"
	useDisk          = "disk"
	useWithheld      = "withheld"
	useIdle          = "idle"
	useSentBytes     = "sent_bytes_per_s"
	useSentPackets   = "sent_packets_per_s"
	useLoadAverage   = "load_average"
	useCores         = "cores"
	useRunnable      = "runnable_threads"
	useReadBytes     = "disk_read_bytes_per_s"
	useWrittenBytes  = "disk_written_bytes_per_s"
	useResidentBytes = "resident_bytes"
)

// RoleUse describes the nodes of one role.
type RoleUse struct {
	Role       string                  `json:"role"`
	TotalCores float64                 `json:"total_cores"`
	Values     map[string]Distribution `json:"values"`
}

// Hardware is what the machines did during one phase.
type Hardware struct {
	Roles []RoleUse `json:"roles"`
	// WaitShares has each cause's share of the time of the first gateway's reads.
	WaitShares map[string]float64 `json:"wait_shares"`
	// StalledSeconds counts those in which a machine stalled for minStall, or whose reads such a stall can have made late.
	// StalledMissCount is their part of the phase's misses.
	StalledSeconds   int           `json:"stalled_seconds"`
	StalledMissCount int64         `json:"misses_in_stalled_seconds"`
	LongestStall     time.Duration `json:"longest_stall_ns"`
	LongestStallHost string        `json:"longest_stall_host,omitempty"`
}

func summarizeHardware(samples []Sample, start, end time.Time, missesBySecond []int64) (h Hardware) {
	samplesByHost, waitCounts, isStalled := map[string][]Sample{}, map[string]int{}, make([]bool, len(missesBySecond))
	totalWaitCount := 0
	for _, sample := range samples {
		// The stall ended in the interval before the sample, and a read's deadline is at least a second.
		stallStart := sample.Time.Add(-sample.LongestStall - sampleInterval)
		if sample.LongestStall >= minStall {
			for second := range isStalled {
				secondStart := start.Add(time.Duration(second) * time.Second)
				isStalled[second] = isStalled[second] || secondStart.Add(time.Second).After(stallStart) && secondStart.Before(sample.Time.Truncate(time.Second))
			}
		}
		if sample.Time.Before(start) || sample.Time.After(end.Add(sampleInterval/2)) {
			continue
		}
		samplesByHost[sample.Host] = append(samplesByHost[sample.Host], sample)
		if sample.LongestStall > h.LongestStall {
			h.LongestStall, h.LongestStallHost = sample.LongestStall, sample.Host
		}
		for cause, count := range sample.WaitingReads {
			waitCounts[cause] += count
			totalWaitCount += count
		}
	}
	for second, missCount := range missesBySecond {
		if isStalled[second] {
			h.StalledSeconds++
			h.StalledMissCount += missCount
		}
	}
	h.WaitShares = map[string]float64{}
	for cause, count := range waitCounts {
		h.WaitShares[cause] = float64(count) / float64(totalWaitCount)
	}
	for _, role := range roles {
		if use := summarizeRole(role, samplesByHost); len(use.Values) > 0 {
			h.Roles = append(h.Roles, use)
		}
	}
	return h
}

func summarizeRole(role string, samplesByHost map[string][]Sample) RoleUse {
	use, valuesByKey := RoleUse{Role: role, Values: map[string]Distribution{}}, map[string]map[string]float64{}
	for _, samples := range samplesByHost {
		first, last := samples[0], samples[len(samples)-1]
		for _, name := range slices.Sorted(maps.Keys(last.Nodes)) {
			if last.Nodes[name].Role != role || len(samples) < 2 {
				continue
			}
			values := measureNode(name, samples)
			maps.Copy(values, measureHost(first, last))
			for key, value := range values {
				if valuesByKey[key] == nil {
					valuesByKey[key] = map[string]float64{}
				}
				valuesByKey[key][name] = value
			}
			use.TotalCores += values[useCores]
		}
	}
	for key, values := range valuesByKey {
		use.Values[key] = computeDistribution(values)
	}
	return use
}

func measureHost(first, last Sample) map[string]float64 {
	values := map[string]float64{
		useComputing: last.User - first.User, useKernel: last.Kernel - first.Kernel, useDisk: last.Disk - first.Disk,
		useWithheld: last.Withheld - first.Withheld, useIdle: last.Idle - first.Idle,
	}
	var total float64
	for _, seconds := range values {
		total += seconds
	}
	for key := range values {
		values[key] = stats.DivideOrZero(values[key], total)
	}
	seconds := last.Time.Sub(first.Time).Seconds()
	values[useSentBytes] = (float64(last.SentBytes) - float64(first.SentBytes)) / seconds
	values[useSentPackets] = (float64(last.SentPackets) - float64(first.SentPackets)) / seconds
	values[useLoadAverage] = last.LoadAverage
	return values
}

// measureNode sums the increases between samples, because a process that restarts counts from zero.
func measureNode(name string, samples []Sample) map[string]float64 {
	values, seconds := map[string]float64{}, samples[len(samples)-1].Time.Sub(samples[0].Time).Seconds()
	for index, sample := range samples[1:] {
		before, after := samples[index].Nodes[name], sample.Nodes[name]
		values[useCores] += max(after.User+after.Kernel-before.User-before.Kernel, 0) / seconds
		values[useRunnable] += max(after.Runnable-before.Runnable, 0) / seconds
		values[useReadBytes] += max(float64(after.ReadBytes)-float64(before.ReadBytes), 0) / seconds
		values[useWrittenBytes] += max(float64(after.WrittenBytes)-float64(before.WrittenBytes), 0) / seconds
		values[useResidentBytes] = max(values[useResidentBytes], float64(after.ResidentBytes))
	}
	return values
}
