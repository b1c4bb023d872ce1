// Package ballast keeps a server with a small heap from collecting garbage all the time.
package ballast

import "runtime"

// size is the least that the process allocates between two garbage collections.
const size = 64 << 20

// Reserve counts toward the live heap until release is called. It is never written, so it occupies no physical
// memory. Without it, a gateway with an empty cache collects hundreds of times a second. GOGC cannot express a minimum,
// and a memory limit alone would make the collector run continuously once the live heap nears it.
func Reserve() (release func()) {
	ballast := make([]byte, size)
	return func() { runtime.KeepAlive(ballast) }
}
