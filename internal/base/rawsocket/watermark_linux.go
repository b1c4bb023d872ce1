package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// HasLowWatermark reports whether SetLowWatermark is supported.
const HasLowWatermark = true

// SetLowWatermark makes the poller report the socket as readable only from byteCount bytes. Read still returns fewer.
func SetLowWatermark(fd uintptr, byteCount int) error {
	value := int32(byteCount)
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
