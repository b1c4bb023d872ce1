package httpserver

import (
	"net"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns the length of the kernel's send queue, or 0 for a closed socket.
func countUnacknowledgedBytes(socket *net.TCPConn) (count int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { count, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return count
}
