// Package memorybudget gives a server one memory budget. The defaults of its caches are shares of that budget, and so is
// Go's memory limit. journal/memory-budget.md has the measurements.
package memorybudget

import (
	"math"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// MinBytes is the least budget that a server accepts.
	MinBytes = 128 << 20
	// unknownMachineBytes stands for the memory of a system that does not report it.
	unknownMachineBytes = 4 << 30

	// Go's memory limit is limitPercent of the budget. The rest is for the page cache and the sockets.
	limitPercent = 80
	// A server lacks memory once its live data exceeds shortagePercent of the budget.
	shortagePercent = 70
	// The limit rises to headroomPercent of the live data, so that the collector never runs continuously while the machine
	// has memory left. It stops at ceilingPercent of the machine.
	headroomPercent = 125
	ceilingPercent  = 95
	adjustInterval  = time.Second
)

// Budget is the memory that a server plans with, in bytes.
type Budget int64

// getInheritedLimit returns GOMEMLIMIT, or math.MaxInt64. Enforce calls it before it sets another limit.
var getInheritedLimit = sync.OnceValue(func() int64 { return debug.SetMemoryLimit(-1) })

// Detect returns the lowest of the machine's memory, the limit of the process's cgroup, and the budget that GOMEMLIMIT implies.
func Detect() Budget {
	budget := getMachineBytes()
	if limit := getInheritedLimit(); limit < takePercent(budget, limitPercent) {
		budget = limit / limitPercent * 100
	}
	return Budget(max(budget, MinBytes))
}

func getMachineBytes() int64 {
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		machineBytes = unknownMachineBytes
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		machineBytes = min(machineBytes, limit)
	}
	// The last bound is for an address space of 32 bits.
	return int64(min(machineBytes, math.MaxInt))
}

func takePercent(byteCount, percent int64) int64 { return byteCount / 100 * percent }

// GetShare returns one part in divisor of the budget. The zero Budget stands for the result of Detect.
func (b Budget) GetShare(divisor int64) int64 {
	if b == 0 {
		b = Detect()
	}
	return int64(b) / divisor
}

// DeductCache returns the budget from which the other shares follow, if a cache has cacheBytes in place of its one part in divisor.
// A smaller cache changes nothing, and a larger one leaves at least a quarter.
func (b Budget) DeductCache(cacheBytes, divisor int64) Budget {
	budgetBytes := b.GetShare(1)
	excessBytes := min(max(0, cacheBytes-b.GetShare(divisor)), takePercent(budgetBytes, limitPercent))
	return Budget(max(budgetBytes-excessBytes/limitPercent*100, budgetBytes/4))
}

// Enforce keeps Go's memory limit at the budget's share until stop is called. It leaves a limit from GOMEMLIMIT unchanged.
// The limit belongs to the process, so only a command calls Enforce.
func (b Budget) Enforce() (stop func()) {
	if getInheritedLimit() != math.MaxInt64 {
		return func() {}
	}
	budgetBytes, machineBytes := b.GetShare(1), getMachineBytes()
	adjustLimit := func() { debug.SetMemoryLimit(chooseLimit(budgetBytes, machineBytes, readLiveBytes())) }
	adjustLimit()
	stopAdjusting := syncutil.StartPeriodic(adjustInterval, adjustLimit)
	return func() {
		stopAdjusting()
		debug.SetMemoryLimit(math.MaxInt64)
	}
}

func chooseLimit(budgetBytes, machineBytes, liveBytes int64) int64 {
	ceiling := takePercent(max(budgetBytes, machineBytes), ceilingPercent)
	return min(max(takePercent(budgetBytes, limitPercent), takePercent(liveBytes, headroomPercent)), ceiling)
}

// readLiveBytes returns the memory that no collection can free: the heap that the last one marked, the stacks and the runtime's tables.
func readLiveBytes() (liveBytes int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
		{Name: "/memory/classes/metadata/mspan/inuse:bytes"}, {Name: "/memory/classes/other:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples {
		liveBytes += int64(sample.Value.Uint64())
	}
	return liveBytes
}

// ComputeRequiredBytes returns the least budget with which the process's live data would be no shortage.
func ComputeRequiredBytes() int64 { return readLiveBytes() / shortagePercent * 100 }

var (
	budgetMetric   = prometheus.NewDesc("holdfast_memory_budget_bytes", "The server's memory budget.", nil, nil)
	requiredMetric = prometheus.NewDesc("holdfast_memory_required_bytes", "The least budget that the server's data needs.", nil, nil)
)

// NewCollector exports the budget and the result of computeRequiredBytes. A server lacks memory while that exceeds the budget.
func (b Budget) NewCollector(computeRequiredBytes func() int64) prometheus.Collector {
	budgetBytes := float64(b.GetShare(1))
	return prometheus.CollectorFunc(func(collected chan<- prometheus.Metric) {
		collected <- prometheus.MustNewConstMetric(budgetMetric, prometheus.GaugeValue, budgetBytes)
		collected <- prometheus.MustNewConstMetric(requiredMetric, prometheus.GaugeValue, float64(computeRequiredBytes()))
	})
}
