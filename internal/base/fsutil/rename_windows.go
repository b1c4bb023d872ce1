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

// syncDirectory asks only for the right to add subdirectories. That suffices for FlushFileBuffers, and unlike GENERIC_WRITE,
// an ordinary user has it in the root of a drive.
func syncDirectory(path string) error {
	widePath, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return err
	}
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	var handle windows.Handle
	if err := retryWhileInUse(func() error {
		handle, err = windows.CreateFile(widePath, windows.FILE_APPEND_DATA, shareMode, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
		return err
	}); err != nil {
		return err
	}
	return errors.Join(windows.FlushFileBuffers(handle), windows.CloseHandle(handle))
}
