package pack

import (
	"math/bits"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCachedReadBytes bounds the time for which a raw system call keeps other goroutines from running.
const maxCachedReadBytes = 512 << 10

// ReadAt first asks for the bytes that the page cache holds, with a raw system call that does not wait for them. An
// ordinary call wakes the runtime's monitor thread, which costs more than the read; see journal/main-job.md.
func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	cachedCount := 0
	if raw, err := f.SyscallConn(); err == nil && len(buffer) > 0 && len(buffer) <= maxCachedReadBytes && offset >= 0 {
		// After any failure, the ordinary read reports the cause.
		_ = raw.Control(func(fd uintptr) {
			vector := unix.Iovec{Base: &buffer[0]}
			vector.SetLen(len(buffer))
			offsetHigh := uintptr(uint64(offset) >> (bits.UintSize - 1) >> 1)
			count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), offsetHigh, unix.RWF_NOWAIT)
			if errno == 0 {
				cachedCount = int(count)
			}
		})
	}
	count, err := f.File.ReadAt(buffer[cachedCount:], offset+int64(cachedCount))
	return cachedCount + count, err
}
