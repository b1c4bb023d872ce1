package changeguard

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket does nothing unless socket, which may be nil, has a descriptor. It fails if that is closed.
func controlSocket(socket net.Conn, control func(fd int)) error {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { control(int(fd)) })
}

func inspectSocket(socket net.Conn) (state socketState) {
	if controlSocket(socket, func(fd int) {
		// A FIN counts as a received byte, so the poll comes second.
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state.receivedBytes = info.Bytes_received
			state.idleTime, state.minRoundTrip = time.Duration(info.Last_data_recv)*time.Millisecond, time.Duration(info.Min_rtt)*time.Microsecond
		}
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		for {
			if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
				break
			}
		}
		state.isClosed = events[0].Revents != 0
	}) != nil {
		state.isClosed = true
	}
	return state
}

// sendAcknowledgement sends a delayed TCP acknowledgement now. After a failure the kernel sends it later.
func sendAcknowledgement(socket net.Conn) {
	_ = controlSocket(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
}
