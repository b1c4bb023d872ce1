package httpserver

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns the length of the kernel's send queue, or 0 for a closed socket.
func countUnacknowledgedBytes(socket net.Conn) int { return getQueueLength(socket, unix.SIOCOUTQ) }

// countUnreadBytes is countUnacknowledgedBytes for the receive queue.
func countUnreadBytes(socket net.Conn) int { return getQueueLength(socket, unix.SIOCINQ) }

func getQueueLength(socket net.Conn, request uint) (length int) {
	if socket, ok := socket.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { length, _ = unix.IoctlGetInt(int(fd), request) })
		}
	}
	return length
}
