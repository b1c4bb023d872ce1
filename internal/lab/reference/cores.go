package reference

import (
	"fmt"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// minSharedCoreCount is the least that remains for the load, the links, the peers and the coordinators.
const minSharedCoreCount = 2

// coreAssignment divides a single host's cores. Without reserved cores, all its fields are nil.
type coreAssignment struct {
	all, shared []int
	byGateway   [][]int
}

// assignCores gives the last of cores to the gateways, because the first ones handle most interrupts.
func assignCores(cores []int, gatewayCount, coresPerGateway int) (coreAssignment, error) {
	sharedCount := len(cores) - gatewayCount*coresPerGateway
	if sharedCount < minSharedCoreCount {
		return coreAssignment{}, fmt.Errorf("gateways is %d and gateway-cores is %d, which leaves %d of %d cores to the other processes; expected at least %d, or gateway-cores 0",
			gatewayCount, coresPerGateway, sharedCount, len(cores), minSharedCoreCount)
	}
	return coreAssignment{cores, cores[:sharedCount], slices.Collect(slices.Chunk(cores[sharedCount:], coresPerGateway))}, nil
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
	if h.cores, err = assignCores(cores, h.options.GatewayCount, h.options.GatewayCoreCount); err != nil {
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

type coreTime struct{ busySeconds, totalSeconds float64 }

type coreTimes map[int]coreTime

// computeBusyShare returns the share of the time since before in which cores, or all if that is nil, were not idle.
func (t coreTimes) computeBusyShare(before coreTimes, cores []int) float64 {
	var busySeconds, totalSeconds float64
	for core, times := range t {
		if cores == nil || slices.Contains(cores, core) {
			busySeconds += times.busySeconds - before[core].busySeconds
			totalSeconds += times.totalSeconds - before[core].totalSeconds
		}
	}
	return stats.DivideOrZero(busySeconds, totalSeconds)
}
