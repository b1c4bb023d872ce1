package fsutil

import (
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
