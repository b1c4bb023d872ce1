// Package fsutil provides crash-safe file replacement, directory locks and the reading of text files.
package fsutil

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

// LockFileName is the file that LockDirectory creates and leaves in the directory.
const LockFileName = "holdfast.lock"

// ErrLocked is wrapped by the error of LockDirectory when the directory is already locked.
var ErrLocked = errors.New("in use by another process")

// WriteFileAtomic replaces the file at path and syncs it. After a crash, the file has either its old or its new
// content, and a temporary file named ".<name>.tmp*" may remain beside it. A symbolic link at path
// stays, and so does the file's owner.
func WriteFileAtomic(path string, data []byte, mode fs.FileMode) error {
	return WriteStreamAtomic(path, mode, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteJSONAtomic is WriteFileAtomic with value as indented JSON, readable only by the owner.
func WriteJSONAtomic(path string, value any) error {
	return WriteStreamAtomic(path, 0o600, func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}

// WriteStreamAtomic is WriteFileAtomic with the content that write produces. If write fails, path is unchanged.
func WriteStreamAtomic(path string, mode fs.FileMode, write func(io.Writer) error) error {
	target, err := ResolvePath(path)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	directory, name := SplitPath(target)
	file, err := os.CreateTemp(directory, "."+name+".tmp*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	err = errors.Join(copyOwner(file, target), writeAndSync(file, mode, write), file.Close())
	if err == nil {
		err = Rename(file.Name(), target)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

func writeAndSync(file *os.File, mode fs.FileMode, write func(io.Writer) error) error {
	if err := file.Chmod(mode); err != nil {
		return err
	}
	if err := write(file); err != nil {
		return err
	}
	return file.Sync()
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(path string) error {
	if err := syncDirectory(path); err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}

// EvictCache removes the synced bytes of a file from the page cache, so that the next read shows what the disk has.
// The caller must not have the file open.
func EvictCache(path string) error {
	if err := evictCache(path); err != nil {
		return &fs.PathError{Op: "evict from the page cache", Path: path, Err: err}
	}
	return nil
}

// LockDirectory creates the directory if necessary and locks it exclusively, without waiting.
// The operating system releases the lock when the process ends.
func LockDirectory(path string) (unlock func() error, err error) {
	if err := CreateDirectory(path); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, LockFileName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock directory %s: %w", path, err)
	}
	if !locked {
		return nil, fmt.Errorf("directory %s is %w", path, ErrLocked)
	}
	return lock.Unlock, nil
}

// CreateDirectory creates a directory and its missing parents with mode 0700, and syncs each new entry.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return &fs.PathError{Op: "mkdir", Path: path, Err: syscall.ENOTDIR}
	} else if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}
