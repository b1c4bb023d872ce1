package cputime

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readIdleTime returns the mean idle time of the cores on which the process may run, or 0 if that is unknown.
func readIdleTime() time.Duration {
	var allowed unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	stat, err := fileSystem.Stat()
	if err != nil {
		return 0
	}
	var seconds, coreCount float64
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			seconds, coreCount = seconds+times.Idle+times.Iowait, coreCount+1
		}
	}
	return time.Duration(seconds / max(coreCount, 1) * float64(time.Second))
}
