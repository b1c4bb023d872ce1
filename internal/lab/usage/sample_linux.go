package usage

import (
	"errors"

	"github.com/prometheus/procfs"
)

func readSample(pid int) (sample, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return sample{}, err
	}
	stat, statErr := process.Stat()
	memory, memoryErr := process.ProcSMapsRollup()
	return sample{cpuSeconds: stat.CPUTime(), pssBytes: memory.Pss}, errors.Join(statErr, memoryErr)
}
