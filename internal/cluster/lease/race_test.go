//go:build race

package lease

import "runtime"

// With several processors, the race detector itself sometimes aborts in these simulations, with "ThreadSanitizer: CHECK failed".
func init() { runtime.GOMAXPROCS(1) }
