package gatewayd

import "runtime"

// ballastBytes is the least that a gateway allocates between two garbage collections.
const ballastBytes = 64 << 20

// reserveBallast counts toward the live heap until release is called. It is never written, so it occupies no physical
// memory. Without it, a gateway with an empty cache collects hundreds of times a second. GOGC cannot express a minimum,
// and a memory limit alone would make the collector run continuously once the live heap nears it.
func reserveBallast() (release func()) {
	ballast := make([]byte, ballastBytes)
	return func() { runtime.KeepAlive(ballast) }
}
