package syncutil

import "time"

// tickOrigin differs between processes, so that their ticks do not coincide.
var tickOrigin = time.Now()

// GetTimeToTick returns the time until the process's next multiple of interval. Periodic work that waits for it shares
// one wakeup with all other such work, and a wakeup costs more than most of that work does.
func GetTimeToTick(interval time.Duration) time.Duration {
	// Only the fake clock of a test is before the origin.
	return interval - max(time.Since(tickOrigin), 0)%interval
}
