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
	// memoryReleaseDelay is the time without reads or appends after which free heap returns to the operating system.
	memoryReleaseDelay = 5 * time.Second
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

// releaseIdleMemory frees memory once after the start and after each period of activity.
func releaseIdleMemory(ctx context.Context, activity <-chan struct{}) {
	for syncutil.Sleep(ctx, memoryReleaseDelay) {
		if len(activity) == 0 {
			debug.FreeOSMemory()
		}
		select {
		case <-activity:
		case <-ctx.Done():
		}
	}
}
