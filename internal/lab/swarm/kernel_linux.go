package swarm

import (
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// hostNiceness keeps hundreds of busy hosts from starving the servers, which real peers cannot do.
const hostNiceness = 15

// lowerPriority applies to every thread of the host, which childprocess gave its own process group. New threads inherit the value.
func lowerPriority() error {
	if unix.Getpgrp() != os.Getpid() {
		return errors.New("the process does not lead its process group")
	}
	if err := unix.Setpriority(unix.PRIO_PGRP, 0, hostNiceness); !errors.Is(err, unix.EACCES) {
		return err
	}
	return nil // The priority is lower already.
}

// deferPortSelection makes connect choose the source port, which need then be unique only for its destination.
func deferPortSelection(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlErr, err)
}

// detachedSocket is a descriptor that the runtime does not poll.
type detachedSocket int

// Close shuts the socket down first, which wakes the goroutine that still waits for it under its former descriptor.
func (s detachedSocket) Close() error {
	_ = unix.Shutdown(int(s), unix.SHUT_RDWR) // It fails if the gateway has reset the connection.
	return unix.Close(int(s))
}

// detachSocket moves a socket to a new descriptor, and makes its former one refer to /dev/null.
func detachSocket(descriptor uintptr) (io.Closer, error) {
	null, err := unix.Open(os.DevNull, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(null)
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Dup3(null, int(descriptor), unix.O_CLOEXEC); err != nil {
		return nil, errors.Join(err, unix.Close(duplicate))
	}
	return detachedSocket(duplicate), nil
}
