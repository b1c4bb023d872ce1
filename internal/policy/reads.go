package policy

import "slices"

const (
	// StableReadCost is the factor on the expected time of a fetch from a stable peer. These peers hold more than their
	// share of the copies, and are the only holders of many files at night. A factor, unlike a fixed penalty, still acts
	// when queues are long, and still lets them take load from saturated peers; see journal/uplink-scheduling.md.
	StableReadCost = 4
	// At most one peer in stablePeerDivisor is stable.
	stablePeerDivisor = 20
)

// FindStableThreshold returns the availability that a stable peer exceeds, given those of all peers that have not
// expired, which it sorts. Peers that tie with one outside the 5% are not stable.
func FindStableThreshold(availabilities []float64) float64 {
	if len(availabilities) == 0 {
		return 1
	}
	slices.Sort(availabilities)
	return availabilities[len(availabilities)-1-len(availabilities)/stablePeerDivisor]
}
