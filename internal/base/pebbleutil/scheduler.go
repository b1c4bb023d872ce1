package pebbleutil

import "github.com/cockroachdb/pebble/v2"

// NewCompactionScheduler returns Pebble's default scheduler, without its timer of 100 ms. With many idle databases, those timers cause
// most of a process's wakeups. Each database needs a scheduler of its own.
func NewCompactionScheduler() pebble.CompactionScheduler {
	return timerlessScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

type timerlessScheduler struct {
	*pebble.ConcurrencyLimitScheduler
}

// UpdateGetAllowedWithoutPermission does the timer's job, which is to start waiting compactions when more may run. The end of an empty
// grant does that. It needs another goroutine, because the database's mutex is held.
func (s timerlessScheduler) UpdateGetAllowedWithoutPermission() {
	go func() {
		if isGranted, grant := s.TrySchedule(); isGranted {
			grant.Done()
		}
	}()
}
