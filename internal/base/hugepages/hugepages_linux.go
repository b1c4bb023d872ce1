package hugepages

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// advisedBytes is small enough for any machine to map. It takes no physical memory until the heap uses it.
const advisedBytes = 256 << 20

// AdviseHeap applies to the next advisedBytes by which the heap grows. The advice belongs to the addresses, and the
// runtime allocates the lowest free ones first, so it outlasts the slice that is freed here.
func AdviseHeap() {
	_ = unix.Madvise(make([]byte, advisedBytes), unix.MADV_HUGEPAGE) // A kernel without huge pages only runs slower.
	runtime.GC()
}
