package fsutil

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// CanPunchHoles reports whether this platform has PunchHole.
const CanPunchHoles = true

// PunchHole frees the disk blocks of a range of file, or returns an error if its file system cannot.
func PunchHole(file syscall.Conn, offset, length int64) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		err = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
	return cmp.Or(controlErr, err)
}
