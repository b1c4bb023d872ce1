//go:build linux && !race

package rawsocket

import (
	"syscall"
	"unsafe"
)

// The sockets are non-blocking, so these calls bypass the scheduler. An ordinary system call wakes the runtime's monitor
// thread, which costs a mostly idle process more than the request does; see journal/main-job.md.

// Read is read(2) on a non-blocking socket.
func Read(fd uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, fd, buffer)
}

// Write is write(2) on a non-blocking socket.
func Write(fd uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, fd, data)
}

func transferBytes(trap, fd uintptr, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// writeVector is writev(2) of the first two buffers.
func writeVector(fd uintptr, buffers [][]byte) (int, error) {
	var vector [2]syscall.Iovec
	for index, buffer := range buffers[:min(len(buffers), len(vector))] {
		vector[index].Base = unsafe.SliceData(buffer)
		vector[index].SetLen(len(buffer))
	}
	count, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&vector)), uintptr(len(vector)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
