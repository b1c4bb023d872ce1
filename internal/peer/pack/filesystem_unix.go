//go:build !windows

package pack

import (
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsDiskFull reports whether err is due to a lack of disk space.
func IsDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// IsReadOnly reports whether err is due to a read-only file system.
func IsReadOnly(err error) bool { return errors.Is(err, unix.EROFS) }

func getAllocatedBytes(info fs.FileInfo) int64 {
	const blockBytes = 512
	return info.Sys().(*syscall.Stat_t).Blocks * blockBytes
}
