package reference

import (
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// minSharedCoreCount is the least that remains for the load, the links, the peers and the coordinators.
const minSharedCoreCount = 2

// coreAssignment divides a single host's cores. Without reserved cores, all its fields are nil.
type coreAssignment struct {
	all, shared []int
	byGateway   [][]int
}

// assignCores gives the gateways reserved in turn. By default those are the last of cores, because the first ones handle most interrupts.
func assignCores(cores, reserved []int, gatewayCount, coresPerGateway int) (coreAssignment, error) {
	if len(reserved) == 0 {
		reserved = cores[max(len(cores)-gatewayCount*coresPerGateway, 0):]
	} else if slices.ContainsFunc(reserved, func(core int) bool { return !slices.Contains(cores, core) }) {
		return coreAssignment{}, fmt.Errorf("gateway-core-list is %v; expected cores among this process's %v", reserved, cores)
	}
	assignment := coreAssignment{all: cores, shared: slices.DeleteFunc(slices.Clone(cores), func(core int) bool { return slices.Contains(reserved, core) })}
	if len(assignment.shared) < minSharedCoreCount {
		return coreAssignment{}, fmt.Errorf("gateways is %d and gateway-cores is %d, which leaves %d of %d cores to the other processes; expected at least %d, or gateway-cores 0",
			gatewayCount, coresPerGateway, len(assignment.shared), len(cores), minSharedCoreCount)
	}
	for index := range gatewayCount {
		first := index * coresPerGateway % len(reserved)
		assignment.byGateway = append(assignment.byGateway, reserved[first:first+coresPerGateway])
	}
	return assignment, nil
}

// reserveCores moves this process, and so every child but the gateways, off the gateways' cores.
func (h *host) reserveCores() error {
	if h.options.GatewayCoreCount == 0 || !h.options.IsSingleHost() {
		return nil
	}
	cores, err := listAllowedCores()
	if err != nil {
		return err
	}
	if h.cores, err = assignCores(cores, h.options.GatewayCoreList, h.options.GatewayCount, h.options.GatewayCoreCount); err != nil {
		return err
	}
	return setProcessCores(h.cores.shared)
}

func (h *host) releaseCores() error {
	if h.cores.all == nil {
		return nil
	}
	return setProcessCores(h.cores.all)
}

// getGatewayCores returns nil if the gateway has none of its own. The preload is not measured, so it may use all.
func (a *coreAssignment) getGatewayCores(gatewayIndex int, phase *Phase) []int {
	if a.all == nil || phase.Kind == kindPreload {
		return a.all
	}
	return a.byGateway[gatewayIndex]
}

// coreTime is in seconds. Busy includes Stolen, in which a hypervisor ran something else.
type coreTime struct{ Busy, Stolen, Total float64 }

func (t coreTime) subtract(other coreTime) coreTime {
	return coreTime{t.Busy - other.Busy, t.Stolen - other.Stolen, t.Total - other.Total}
}

func (t coreTime) getBusyShare() float64 { return stats.DivideOrZero(t.Busy, t.Total) }

type coreTimes map[int]coreTime

// sumCores covers all cores if cores is nil.
func (t coreTimes) sumCores(cores []int) (sum coreTime) {
	for core, times := range t {
		if cores == nil || slices.Contains(cores, core) {
			sum = coreTime{sum.Busy + times.Busy, sum.Stolen + times.Stolen, sum.Total + times.Total}
		}
	}
	return sum
}

// CoreUsage describes a gateway's own cores during an interval.
type CoreUsage struct {
	BusyShare   float64 `json:"busy"`
	StolenShare float64 `json:"stolen"`
}

func (u CoreUsage) String() string { return fmt.Sprintf("%.0f%%", 100*u.BusyShare) }

// summarizeCores covers the samples from start to end, which are offsets from the first sample.
func summarizeCores(samplesByGateway map[int][]coreTime, start, end time.Duration) map[int]CoreUsage {
	usages := map[int]CoreUsage{}
	for index, samples := range samplesByGateway {
		first, last := int(max(start, 0)/coreSampleInterval), min(int(end/coreSampleInterval)+1, len(samples)-1)
		if first < last {
			elapsed := samples[last].subtract(samples[first])
			usages[index] = CoreUsage{elapsed.getBusyShare(), stats.DivideOrZero(elapsed.Stolen, elapsed.Total)}
		}
	}
	return usages
}
