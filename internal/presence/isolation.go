package presence

import "slices"

// IsIsolated reports whether there are gateways, and the watch of each one has failed.
func (v *View) IsIsolated() bool {
	gateways := *v.gateways.Load()
	return len(gateways) > 0 && !slices.ContainsFunc(gateways, func(g *gateway) bool { return g.getObservation() != observationLost })
}
