package presence

import "github.com/selwyn-commons/holdfast/internal/link"

// GetOwnerGateway returns a caller for the responsive gateway that ranks first for key, or nil if that is the local
// gateway or there is none. Calls end when the gateway becomes unresponsive.
func (v *View) GetOwnerGateway(key uint64) link.Caller {
	var owner *gateway
	for _, candidate := range *v.gateways.Load() {
		if candidate.address != v.localAddress && !candidate.monitor.IsResponsive() {
			continue
		}
		if owner == nil || computeScore(key, candidate.addressHash) > computeScore(key, owner.addressHash) {
			owner = candidate
		}
	}
	if owner == nil || owner.address == v.localAddress {
		return nil
	}
	return link.CallerFunc(owner.monitor.CallUntilStall)
}
