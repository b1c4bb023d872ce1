package presence

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ListGatewaysOfOtherBoots returns callers for the other gateways that list the peer with a boot ID other than bootID.
func (v *View) ListGatewaysOfOtherBoots(peerID, bootID uint64) (gateways []link.Caller) {
	for _, candidate := range v.getLinks(peerID) {
		if candidate.presence.BootId != bootID && candidate.gateway.address != v.localAddress {
			gateways = append(gateways, candidate.gateway.caller)
		}
	}
	return gateways
}
