package pack

import (
	"errors"
	"syscall"

	"golang.org/x/sys/windows"
)

// GetFreeBytes implements FileSystem.
func (OSFileSystem) GetFreeBytes(path string) (int64, error) {
	widePath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	var freeBytes uint64
	err = windows.GetDiskFreeSpaceEx(widePath, &freeBytes, nil, nil)
	return int64(freeBytes), err
}

func isDiskFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL) ||
		errors.Is(err, syscall.ENOSPC)
}
