//go:build !windows

package fsutil

import (
	"errors"
	"os"
)

// Rename replaces newPath atomically. The change is durable after SyncDirectory.
func Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Open is os.Open, which a concurrent Rename cannot fail.
func Open(path string) (*os.File, error) { return os.Open(path) }

// IsInUse reports whether another open handle may have caused err, which happens only on Windows.
func IsInUse(error) bool { return false }

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
