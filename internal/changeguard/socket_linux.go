package changeguard

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosedByPeer reports whether a FIN or a reset has arrived, even behind unread bytes.
func isClosedByPeer(socket net.Conn) bool {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	events := []unix.PollFd{{Events: unix.POLLRDHUP}}
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			events[0].Fd = int32(fd)
			for {
				if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
					return
				}
			}
		})
	}
	return err != nil || events[0].Revents != 0
}
