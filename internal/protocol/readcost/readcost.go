// Package readcost defines how much a read avoids stable peers. The gateway and the simulator share it, and the gateway
// may not import policy.
package readcost

// stableFactor multiplies the expected time of a fetch from a stable peer, in which the wait in its queue counts
// stableQueueFactor times. These peers hold more than their share of the copies. Factors, unlike a fixed penalty, still
// act when queues are long, and still let them take load from saturated peers; see journal/uplink-scheduling.md.
const stableFactor, stableQueueFactor = 2, 3

// ComputeStableCost returns the cost of a fetch from a stable peer. expectedSeconds includes queueSeconds.
func ComputeStableCost(expectedSeconds, queueSeconds float64) float64 {
	return stableFactor * (expectedSeconds + (stableQueueFactor-1)*queueSeconds)
}
