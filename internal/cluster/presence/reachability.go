package presence

import "slices"

// isReachable reports whether a call to the gateway is likely to be answered.
func (v *View) isReachable(g *gateway) bool {
	return g.address == v.localAddress || g.getObservation() != observationLost && g.monitor.IsResponsive()
}

// CountReachablePeers returns the number of peers that are linked to the local gateway or to a responsive one.
func (v *View) CountReachablePeers() (count int64) {
	for _, links := range v.links.Range {
		if slices.ContainsFunc(links.([]peerLink), func(l peerLink) bool { return v.isReachable(l.gateway) }) {
			count++
		}
	}
	return count
}

// CountUnreachableGateways returns the number of other gateways that are lost or unresponsive.
func (v *View) CountUnreachableGateways() (count int) {
	for _, g := range *v.gateways.Load() {
		if !v.isReachable(g) {
			count++
		}
	}
	return count
}

// HasUnreturnedPeer reports whether a peer that has the local gateway as a home is linked to only one other gateway.
func (v *View) HasUnreturnedPeer() bool {
	gateways := *v.gateways.Load()
	for peerID, value := range v.links.Range {
		if links := value.([]peerLink); len(links) == 1 && links[0].gateway.address != v.localAddress {
			homes := selectHomeGateways(peerID.(uint64), gateways)
			if slices.ContainsFunc(homes[:], func(home *gateway) bool { return home != nil && home.address == v.localAddress }) {
				return true
			}
		}
	}
	return false
}

// HasMovablePeer reports whether a peer is linked only to the local gateway, although another one is reachable.
func (v *View) HasMovablePeer() bool {
	if len(*v.gateways.Load())-v.CountUnreachableGateways() < 2 {
		return false
	}
	for _, value := range v.links.Range {
		if links := value.([]peerLink); len(links) == 1 && links[0].gateway.address == v.localAddress {
			return true
		}
	}
	return false
}
