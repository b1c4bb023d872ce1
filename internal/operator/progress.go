package operator

import (
	"sync"
	"time"
)

// startProgressReports calls report every progressInterval until stop, which waits for a call in progress.
func startProgressReports(report func()) (stop func()) {
	stopped := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
				report()
			}
		}
	})
	return func() {
		close(stopped)
		reporter.Wait()
	}
}
