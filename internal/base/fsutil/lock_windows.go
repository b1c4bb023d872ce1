package fsutil

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// TryLockFile locks file until it is closed, and returns false if another open file has the lock. On a filesystem
// without locks it returns true.
func TryLockFile(file *os.File) bool {
	err := windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, &windows.Overlapped{})
	return !errors.Is(err, windows.ERROR_LOCK_VIOLATION)
}
