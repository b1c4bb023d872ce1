package policy

import "slices"

// At most one peer in stablePeerDivisor is stable.
const stablePeerDivisor = 20

// FindStableThreshold returns the availability that a stable peer exceeds, given those of all peers that have not
// expired, which it sorts. Peers that tie with one outside the 5% are not stable.
func FindStableThreshold(availabilities []float64) float64 {
	if len(availabilities) == 0 {
		return 1
	}
	slices.Sort(availabilities)
	return availabilities[len(availabilities)-1-len(availabilities)/stablePeerDivisor]
}
