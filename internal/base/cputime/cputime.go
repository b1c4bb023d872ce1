// Package cputime reads the CPU time of this process, and the idle time of its cores.
package cputime

import (
	"runtime"
	"time"
)

// Sample holds counters that advance at most as fast as the wall clock.
type Sample struct {
	// ProcessTime is the process's user and system time divided by GOMAXPROCS.
	ProcessTime time.Duration
	// IdleTime is the mean of the cores on which the process may run, in steps of 10 ms. It excludes the time that a
	// hypervisor withheld. It is 0 if unknown, as on systems other than Linux.
	IdleTime time.Duration
}

// ReadSample returns the current counters.
func ReadSample() Sample {
	return Sample{ProcessTime: getProcessTime() / time.Duration(runtime.GOMAXPROCS(0)), IdleTime: readIdleTime()}
}
