package presence

import (
	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/link"
)

// minPartitionedGateways is the number of gateways from which partitioned caches save more than their extra hop costs.
const minPartitionedGateways = 3

// GetOwnerGateway returns a caller for the responsive gateway that ranks first for key, or nil if that is the local
// gateway or there are too few to partition. Calls end when the gateway becomes unresponsive.
func (v *View) GetOwnerGateway(key uint64) link.Caller {
	gateways := *v.gateways.Load()
	if len(gateways) < minPartitionedGateways {
		return nil
	}
	var best *gateway
	for _, candidate := range gateways {
		if candidate.address != v.localAddress && !candidate.monitor.IsResponsive() {
			continue
		}
		if best == nil || owner.ComputeScore(key, candidate.id) > owner.ComputeScore(key, best.id) {
			best = candidate
		}
	}
	if best == nil || best.address == v.localAddress {
		return nil
	}
	return link.CallerFunc(best.monitor.CallUntilStall)
}
