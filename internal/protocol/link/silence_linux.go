package link

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// inspectSocket calls inspect with the descriptor and the state of a socket, unless that is closed or not TCP.
func inspectSocket(socket net.Conn, inspect func(descriptor int, info *unix.TCPInfo)) {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				inspect(int(fd), info)
			}
		})
	}
}

// sampleProgress fails for a socket that is closed or not TCP.
func sampleProgress(socket net.Conn) (sample socketProgress, ok bool) {
	inspectSocket(socket, func(descriptor int, info *unix.TCPInfo) {
		pendingBytes, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		if ok = err == nil; ok {
			sample = socketProgress{info.Data_segs_in, info.Bytes_acked, uint64(pendingBytes), time.Duration(info.Rtt+4*info.Rttvar) * time.Microsecond}
		}
	})
	return sample, ok
}

// readRoundTrip returns TCP's smoothed and least round trip, or zeros if they are unknown.
func readRoundTrip(socket net.Conn) (smoothed, least time.Duration) {
	inspectSocket(socket, func(_ int, info *unix.TCPInfo) {
		smoothed, least = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
	})
	return smoothed, least
}
