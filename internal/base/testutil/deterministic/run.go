//go:build deterministic

package deterministic

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// IsEnabled reports whether the executable is from BuildTest.
const IsEnabled = true

// Run calls run in a synctest bubble whose execution depends only on seed. No garbage is collected meanwhile.
func Run(t *testing.T, seed uint64, run func(*testing.T)) {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	// Two collections empty every sync.Pool, whose contents would depend on the earlier runs.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, seed)
		runtime.SetSeed(seed)
		run(t)
	})
}

// AdvanceClock lets duration pass without running any goroutine, as if all processes were paused. Overdue timers then fire at once.
func AdvanceClock(duration time.Duration) { runtime.AdvanceBubbleClock(int64(duration)) }
