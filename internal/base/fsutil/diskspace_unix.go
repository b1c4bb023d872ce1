//go:build !windows

package fsutil

import (
	"golang.org/x/sys/unix"
)

// GetDiskSpace returns the space that this user may still use on the disk that has path, and the disk's size.
func GetDiskSpace(path string) (freeBytes, totalBytes int64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, 0, err
	}
	freeBytes, totalBytes = computeDiskSpace(&status)
	return freeBytes, totalBytes, nil
}

func computeDiskSpace(status *unix.Statfs_t) (freeBytes, totalBytes int64) {
	blockBytes := getBlockBytes(status)
	return int64(uint64(status.Bavail) * blockBytes), int64(uint64(status.Blocks) * blockBytes)
}
