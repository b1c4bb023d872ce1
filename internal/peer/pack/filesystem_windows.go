package pack

import (
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/windows"
)

// IsDiskFull reports whether err is due to a lack of disk space.
func IsDiskFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL) ||
		errors.Is(err, syscall.ENOSPC)
}

// IsReadOnly reports whether err is due to a read-only file system.
func IsReadOnly(err error) bool {
	return errors.Is(err, windows.ERROR_WRITE_PROTECT) || errors.Is(err, syscall.EROFS)
}

func getAllocatedBytes(info fs.FileInfo) int64 { return info.Size() }
