package changeguard

import (
	"errors"
	"net"
	"sync"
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
			state.receivedBytes, state.acknowledgementAge = info.Bytes_received, time.Duration(info.Last_ack_recv)*time.Millisecond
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

// maxKeepaliveCount is the most unanswered probes that Linux allows before it aborts a connection.
const maxKeepaliveCount = 127

// probedSockets has the sockets whose keepalive interval is shortened. The changes of one request, or of several streams, overlap.
var probedSockets = struct {
	sync.Mutex
	entries map[net.Conn]*probedSocket
}{entries: map[net.Conn]*probedSocket{}}

type probedSocket struct{ userCount, previousSeconds int }

// setKeepaliveInterval makes the kernel probe an idle socket that often, until every caller has called restore. It needs the keepalives
// that net.Listen enables, and fails only for a closed socket.
func setKeepaliveInterval(socket net.Conn, interval time.Duration) (restore func()) {
	swapSeconds := func(seconds int) (previous int) {
		_ = controlSocket(socket, func(fd int) {
			previous, _ = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			// The default of 9 would abort the connection before its client gets the refusal. The probes stay counted after restore.
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, maxKeepaliveCount)
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, seconds)
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds)
		})
		return previous
	}
	probedSockets.Lock()
	defer probedSockets.Unlock()
	entry := probedSockets.entries[socket]
	if entry == nil {
		entry = &probedSocket{previousSeconds: swapSeconds(int(interval / time.Second))}
		probedSockets.entries[socket] = entry
	}
	entry.userCount++
	return func() {
		probedSockets.Lock()
		defer probedSockets.Unlock()
		if entry.userCount--; entry.userCount == 0 {
			delete(probedSockets.entries, socket)
			swapSeconds(entry.previousSeconds)
		}
	}
}
