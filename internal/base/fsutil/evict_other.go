//go:build !linux && !windows

package fsutil

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// evictCache invalidates a mapping, because F_NOCACHE still reads the pages that are cached already.
func evictCache(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	return errors.Join(unix.Msync(mapping, unix.MS_SYNC|unix.MS_INVALIDATE), unix.Munmap(mapping))
}
