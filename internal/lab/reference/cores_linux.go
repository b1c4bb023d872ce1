package reference

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func buildCoreSet(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}

func listAllowedCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// setProcessCores repeats until it finds no new thread, because one that starts meanwhile may inherit the old affinity.
func setProcessCores(cores []int) error {
	for isSet, previousCount := map[int]bool{}, -1; len(isSet) > previousCount; {
		previousCount = len(isSet)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, buildCoreSet(cores)); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity to cores %v: %w", cores, err)
			}
			isSet[thread.PID] = true
		}
	}
	return nil
}

// runOnCores calls function on a thread that is limited to cores. The processes that it starts stay there.
func runOnCores(cores []int, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var original unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &original), unix.SchedSetaffinity(0, buildCoreSet(cores))); err != nil {
		return fmt.Errorf("set the CPU affinity to cores %v: %w", cores, err)
	}
	return errors.Join(function(), unix.SchedSetaffinity(0, &original))
}

// readCoreTimes returns the times since boot of each of the host's cores.
func readCoreTimes() (coreTimes, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := fileSystem.Stat()
	times := coreTimes{}
	for core, cpu := range stat.CPU {
		busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		times[int(core)] = coreTime{busy, cpu.Steal, busy + cpu.Idle + cpu.Iowait}
	}
	return times, err
}
