package link

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// sampleProgress fails for a socket that is closed or not TCP.
func sampleProgress(socket net.Conn) (sample socketProgress, ok bool) {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return sample, false
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return sample, false
	}
	err = raw.Control(func(fd uintptr) {
		info, infoErr := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		pendingBytes, queueErr := unix.IoctlGetUint32(int(fd), unix.SIOCOUTQ)
		if ok = infoErr == nil && queueErr == nil; ok {
			sample = socketProgress{info.Data_segs_in, info.Bytes_acked, uint64(pendingBytes), time.Duration(info.Rtt+4*info.Rttvar) * time.Microsecond}
		}
	})
	return sample, ok && err == nil
}
