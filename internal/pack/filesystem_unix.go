//go:build !windows

package pack

import (
	"errors"

	"golang.org/x/sys/unix"
)

// GetFreeBytes implements FileSystem.
func (OSFileSystem) GetFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, err
	}
	return int64(uint64(status.Bavail) * uint64(status.Bsize)), nil
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
