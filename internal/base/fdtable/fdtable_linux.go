// Package fdtable sizes the kernel's table of file descriptors before a process needs it.
package fdtable

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxDescriptors take about 0.5 MB of kernel memory.
const maxDescriptors = 65536

// Reserve grows the table, which never shrinks. Linux otherwise doubles it on demand, and each time blocks every accept
// and dial of the process until all CPUs have passed an RCU grace period. That happens in a burst of connections, and
// the clients react by opening more; see journal/overload.md. A failure costs only that delay.
func Reserve() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	if last, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxDescriptors))-1); err == nil {
		_ = unix.Close(last)
	}
}
