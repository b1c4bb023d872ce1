package syncutil

import (
	"sync"
	"time"
)

// tickOrigin differs between processes, so that their ticks do not coincide.
var tickOrigin = time.Now()

// GetTimeToTick returns the time until the process's next multiple of interval. Periodic work that waits for it shares
// one wakeup with all other such work, and a wakeup costs more than most of that work does.
func GetTimeToTick(interval time.Duration) time.Duration {
	// Only the fake clock of a test is before the origin.
	return interval - max(time.Since(tickOrigin), 0)%interval
}

// StartPeriodic calls run on another goroutine once in each interval. stop waits for a call in progress, and must be
// called once.
func StartPeriodic(interval time.Duration, run func()) (stop func()) {
	stopped := make(chan struct{})
	var worker sync.WaitGroup
	worker.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
				run()
			}
		}
	})
	return func() {
		close(stopped)
		worker.Wait()
	}
}
