package controlplane

import (
	"errors"

	"github.com/prometheus/procfs"
)

func readProcessCounters(pid int) (processCounters, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processCounters{}, err
	}
	stat, statErr := process.Stat()
	calls, callsErr := process.IO()
	return processCounters{stat.CPUTime(), int64(calls.SyscW), int64(stat.ResidentMemory())}, errors.Join(statErr, callsErr)
}
