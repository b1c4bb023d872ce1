package pack

import (
	"errors"
	"syscall"

	"golang.org/x/sys/windows"
)

// GetDiskSpace returns the space that this user may still use on the disk that has path, and the disk's size.
func GetDiskSpace(path string) (freeBytes, totalBytes int64, err error) {
	widePath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, 0, err
	}
	var free, total uint64
	err = windows.GetDiskFreeSpaceEx(widePath, &free, &total, nil)
	return int64(free), int64(total), err
}

// IsDiskFull reports whether err is due to a lack of disk space.
func IsDiskFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL) ||
		errors.Is(err, syscall.ENOSPC)
}
