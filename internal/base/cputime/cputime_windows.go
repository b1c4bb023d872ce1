package cputime

import (
	"time"

	"golang.org/x/sys/windows"
)

func getProcessTime() (total time.Duration) {
	const tick = 100 * time.Nanosecond
	var creation, exit, kernel, user windows.Filetime
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &creation, &exit, &kernel, &user) // It fails only for an invalid handle.
	for _, ticks := range []windows.Filetime{kernel, user} {
		total += time.Duration(int64(ticks.HighDateTime)<<32|int64(ticks.LowDateTime)) * tick
	}
	return total
}
