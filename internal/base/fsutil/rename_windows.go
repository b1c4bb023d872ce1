package fsutil

import (
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/windows"
)

const (
	// retryTimeout outlasts the handles of virus scanners and indexers.
	retryTimeout  = 2 * time.Second
	maxRetryDelay = 4 * time.Millisecond
)

// Rename replaces newPath, and returns once the change is on disk. It retries while another handle has either file open.
func Rename(oldPath, newPath string) error {
	wideOldPath, oldErr := windows.UTF16PtrFromString(oldPath)
	wideNewPath, newErr := windows.UTF16PtrFromString(newPath)
	if err := errors.Join(oldErr, newErr); err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	if err := retryWhileInUse(func() error {
		return windows.MoveFileEx(wideOldPath, wideNewPath, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
	}); err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// Open is os.Open, but retries while a Rename has the file open.
func Open(path string) (file *os.File, err error) {
	err = retryWhileInUse(func() error {
		file, err = os.Open(path)
		return err
	})
	return file, err
}

func retryWhileInUse(operation func() error) error {
	for start := time.Now(); ; time.Sleep(rand.N(maxRetryDelay)) {
		if err := operation(); !IsInUse(err) || time.Since(start) > retryTimeout {
			return err
		}
	}
}

// IsInUse reports whether another open handle may have caused err.
func IsInUse(err error) bool {
	return errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_ACCESS_DENIED)
}

// syncDirectory opens the directory for writing, as FlushFileBuffers requires. Where that is not permitted, or the file
// system cannot flush a directory, only the syncs of files and the write-through of Rename apply.
func syncDirectory(path string) error {
	widePath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return err
	}
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	handle, err := windows.CreateFile(widePath, windows.GENERIC_WRITE, shareMode, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err == nil {
		err = errors.Join(windows.FlushFileBuffers(handle), windows.CloseHandle(handle))
	}
	if IsInUse(err) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, windows.ERROR_INVALID_FUNCTION) ||
		errors.Is(err, windows.ERROR_INVALID_PARAMETER) {
		return nil
	}
	return err
}
