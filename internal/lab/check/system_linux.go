package check

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// failWrites makes every file write of a process fail with EFBIG until the returned function is called.
func failWrites(pid int) (func(), error) {
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return nil, err
	}
	restore := func() { _ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil) } // The process may have exited.
	return restore, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}, nil)
}

// findSocketInode returns the inode of the IPv4 TCP socket with the given ends, or 0. It uses sock_diag(7), because one
// read of /proc/net/tcp takes a large part of a second on a busy machine.
func findSocketInode(local, remote *net.TCPAddr) uint32 {
	const (
		requestBytes = unix.SizeofNlMsghdr + 56 // struct inet_diag_req_v2
		inodeOffset  = unix.SizeofNlMsghdr + 68 // idiag_inode in struct inet_diag_msg
	)
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(socket)
	message := make([]byte, 1024)
	binary.NativeEndian.PutUint32(message, requestBytes)
	binary.NativeEndian.PutUint16(message[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST)
	query := message[unix.SizeofNlMsghdr:]
	query[0], query[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(query[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(query[10:], uint16(remote.Port))
	copy(query[12:], local.IP.To4())
	copy(query[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(query[48:], ^uint64(0)) // INET_DIAG_NOCOOKIE
	if _, err := unix.Write(socket, message[:requestBytes]); err != nil {
		return 0
	}
	if count, err := unix.Read(socket, message); err != nil || count < inodeOffset+4 || binary.NativeEndian.Uint16(message[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(message[inodeOffset:])
}
