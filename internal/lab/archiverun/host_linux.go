package archiverun

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The signals that start the peers' churn, start their loss, and make them all return.
var churnSignal, lossSignal, returnSignal os.Signal = syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM

// ticksPerSecond is USER_HZ, which is the same on every architecture that Go supports.
const ticksPerSecond = 100

func notifyPeerSignals() (received <-chan os.Signal, stop func(), err error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, churnSignal, lossSignal, returnSignal)
	return signals, func() { signal.Stop(signals) }, nil
}

// readHostCounters covers the cores on which this process may run, and the interface that has sent the most.
func readHostCounters() (counters HostCounters, loadAverage float64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return counters, 0, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return counters, 0, err
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return counters, 0, err
	}
	for index, core := range stat.CPU {
		if allowed.IsSet(int(index)) {
			counters.User += core.User + core.Nice
			counters.Kernel += core.System + core.IRQ + core.SoftIRQ
			counters.Disk += core.Iowait
			counters.Withheld += core.Steal
			counters.Idle += core.Idle
		}
	}
	interfaces, err := proc.NetDev()
	if err != nil {
		return counters, 0, err
	}
	for _, line := range interfaces {
		if line.TxBytes > counters.SentBytes {
			counters.SentBytes, counters.SentPackets = line.TxBytes, line.TxPackets
		}
	}
	averages, err := proc.LoadAvg()
	if err != nil {
		return counters, 0, err
	}
	return counters, averages.Load1, nil
}

// addProcess adds nothing for a process that has ended.
func (c *NodeCounters) addProcess(pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		c.User += float64(stat.UTime) / ticksPerSecond
		c.Kernel += float64(stat.STime) / ticksPerSecond
		c.ResidentBytes += int64(stat.ResidentMemory())
	}
	if transfers, err := process.IO(); err == nil {
		c.ReadBytes += transfers.ReadBytes
		c.WrittenBytes += transfers.WriteBytes
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			c.Runnable += float64(times.WaitingNanoseconds) / 1e9
		}
	}
}
