package peer

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// maxProcessors saturates any home uplink. With a second processor, every request would wake another thread.
	maxProcessors = 1
	gcPercent     = 50
	// idleDelay is the time without reads, appends, dials or control requests after which the process is idle.
	idleDelay = 5 * time.Second
	// An idle process collects once it has allocated maxIdleGarbageBytes. Between two checks, it may grow by maxIdleGrowthBytes.
	maxIdleGarbageBytes = 256 << 10
	maxIdleGrowthBytes  = 16 << 20
)

// tuneRuntime favours a small process. GOMAXPROCS and GOGC override it.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessors))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// releaseIdleMemory returns free heap and the program's pages to the operating system, after the start and after each
// period of activity. See journal/idle-memory.md.
func releaseIdleMemory(ctx context.Context, activity <-chan struct{}) {
	for syncutil.Sleep(ctx, idleDelay) {
		select {
		case <-activity:
		default:
			runtime.GC() // A sync.Pool keeps its buffers through one collection.
			for debug.FreeOSMemory(); waitForGarbage(ctx, activity); {
				debug.FreeOSMemory()
			}
		}
	}
}

// waitForGarbage returns true when there is enough garbage for a collection, and false at the next activity. Meanwhile the
// runtime does not collect every two minutes, which reads the type and stack tables all over the program's file.
func waitForGarbage(ctx context.Context, activity <-chan struct{}) bool {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	previousLimit := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(previousLimit, int64(stats.Sys-stats.HeapReleased)+maxIdleGrowthBytes))
	defer debug.SetMemoryLimit(previousLimit)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	ticker := time.NewTicker(idleDelay)
	defer ticker.Stop()
	startBytes := stats.TotalAlloc
	for tickCount := 0; stats.TotalAlloc-startBytes < maxIdleGarbageBytes; tickCount++ {
		// Work that runs once follows the activity for minutes: stacks grow again, and files are saved and scrubbed.
		if isPowerOfTwo := tickCount&(tickCount-1) == 0; isPowerOfTwo {
			unmapProgram()
		}
		select {
		case <-ctx.Done():
			return false
		case <-activity:
			return false
		case <-ticker.C:
			runtime.ReadMemStats(&stats)
		}
	}
	// A scrub or a compaction allocates that much between two checks, and needs the runtime's own collections.
	return stats.TotalAlloc-startBytes < 2*maxIdleGarbageBytes
}
