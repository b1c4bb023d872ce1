//go:build unix

package fsutil

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetModTime sets a file's modification time. Unlike os.Chtimes, it also works outside the years 1678 to 2262.
func SetModTime(root *os.Root, path string, modTime time.Time) error {
	accessed, accessedErr := unix.TimeToTimespec(time.Now())
	modified, modifiedErr := unix.TimeToTimespec(modTime)
	if err := errors.Join(accessedErr, modifiedErr); err != nil {
		return err
	}
	directory, err := root.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.UtimesNanoAt(int(directory.Fd()), filepath.Base(path), []unix.Timespec{accessed, modified}, unix.AT_SYMLINK_NOFOLLOW)
}

// copyOwner gives file the owner of the file that it will replace at path. It acts
// only for root, whose files a service's own user could not read.
func copyOwner(file *os.File, path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	replaced, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	created, err := file.Stat()
	if err != nil {
		return err
	}
	expected, actual := replaced.Sys().(*syscall.Stat_t), created.Sys().(*syscall.Stat_t)
	if expected.Uid == actual.Uid {
		return nil
	}
	return file.Chown(int(expected.Uid), int(expected.Gid))
}
