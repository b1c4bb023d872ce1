//go:build race

package gateway

import "runtime"

// Go 1.26 runs all timers of a synctest bubble in one race detector context, without a lock. ThreadSanitizer can abort
// when two threads run expired timers at once (https://go.dev/issue/78156), which GOMAXPROCS=1 prevents. The detector
// compares happens-before relations, so it still finds races on one thread.
func init() { runtime.GOMAXPROCS(1) }
