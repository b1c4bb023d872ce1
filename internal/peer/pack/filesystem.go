package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

// FileSystem is the part of a file system that a store uses. Tests replace it to drop unsynced writes and to inject errors.
type FileSystem interface {
	// Create creates a file for reading and writing, and fails if path exists.
	Create(path string) (File, error)
	// Open opens an existing file for reading and, if that is permitted, for writing.
	Open(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	GetFreeBytes(path string) (int64, error)
	// EvictCache makes the next read of a synced file that is not open come from the disk.
	EvictCache(path string) error
}

// StampReader is a FileSystem that reveals changes of a file without reading it. Only with one does a store keep a checkpoint.
type StampReader interface {
	ReadStamp(path string) (Stamp, error)
}

// Stamp is the attributes of a file that change with its content.
type Stamp struct {
	Size, ModifiedNanos int64
	// AllocatedBytes is the file's disk space, or Size on a system that punches no holes.
	AllocatedBytes int64
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// ReadCached fills buffer if that needs no wait for the disk or the file system, and reports whether it did.
	ReadCached(buffer []byte, offset int64) bool
	Sync() error
	Truncate(size int64) error
	GetSize() (int64, error)
	// CheckLinked returns an error that wraps fs.ErrNotExist if the file's path no longer leads to this file.
	CheckLinked() error
	// PunchHole frees the disk blocks of a range, or returns an error if the file system cannot.
	PunchHole(offset, length int64) error
}

// OSFileSystem is the operating system's FileSystem.
type OSFileSystem struct{}

// Create implements FileSystem.
func (OSFileSystem) Create(path string) (File, error) {
	return openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// Open implements FileSystem.
func (OSFileSystem) Open(path string) (File, error) {
	file, writeErr := openOSFile(path, os.O_RDWR)
	if !IsReadOnly(writeErr) && !errors.Is(writeErr, fs.ErrPermission) {
		return file, writeErr
	}
	file, err := openOSFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file, path}, nil
}

// readOnlyFile is a file that could not be opened for writing. Each change opens it again, and so either fails with the
// cause or succeeds once that is gone.
type readOnlyFile struct {
	File
	path string
}

func (f readOnlyFile) withWritableFile(use func(File) error) error {
	file, err := openOSFile(f.path, os.O_RDWR)
	if err != nil {
		return err
	}
	if err = f.CheckLinked(); err == nil {
		err = use(file)
	}
	return errors.Join(err, file.Close())
}

func (f readOnlyFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.withWritableFile(func(file File) (err error) {
		byteCount, err = file.WriteAt(data, offset)
		return err
	})
	return byteCount, err
}

// Sync also syncs the first descriptor, to which Linux reports the write-back errors since it was opened.
func (f readOnlyFile) Sync() error {
	return f.withWritableFile(func(file File) error {
		if err := file.Sync(); err != nil || runtime.GOOS != "linux" {
			return err
		}
		return f.File.Sync()
	})
}

func (f readOnlyFile) Truncate(size int64) error {
	return f.withWritableFile(func(file File) error { return file.Truncate(size) })
}

func (f readOnlyFile) PunchHole(offset, length int64) error {
	return f.withWritableFile(func(file File) error { return file.PunchHole(offset, length) })
}

// Rename implements FileSystem.
func (OSFileSystem) Rename(oldPath, newPath string) error { return fsutil.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OSFileSystem) Remove(path string) error { return os.Remove(path) }

// SyncDirectory implements FileSystem.
func (OSFileSystem) SyncDirectory(path string) error { return fsutil.SyncDirectory(path) }

// EvictCache implements FileSystem.
func (OSFileSystem) EvictCache(path string) error { return fsutil.EvictCache(path) }

// GetFreeBytes implements FileSystem.
func (OSFileSystem) GetFreeBytes(path string) (int64, error) {
	freeBytes, _, err := fsutil.GetDiskSpace(path)
	return freeBytes, err
}

// ReadStamp implements StampReader.
func (OSFileSystem) ReadStamp(path string) (Stamp, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Stamp{}, err
	}
	return Stamp{Size: info.Size(), ModifiedNanos: info.ModTime().UnixNano(), AllocatedBytes: getAllocatedBytes(info)}, nil
}

// ListDirectory implements FileSystem.
func (OSFileSystem) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

type osFile struct{ fsutil.RandomFile }

func openOSFile(path string, flags int) (File, error) {
	file, err := fsutil.OpenRandomFile(path, flags)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (f osFile) PunchHole(offset, length int64) error { return fsutil.PunchHole(f, offset, length) }

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) CheckLinked() error {
	opened, err := f.Stat()
	if err != nil {
		return err
	}
	current, err := os.Stat(f.Name())
	if err == nil && !os.SameFile(opened, current) {
		return fmt.Errorf("%s was replaced: %w", f.Name(), fs.ErrNotExist)
	}
	return err
}

// readPadded fills buffer from offset, with zeros for bytes beyond the end of the file.
func readPadded(file io.ReaderAt, buffer []byte, offset int64) error {
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[byteCount:])
		return nil
	}
	return err
}

func writeAt(file io.WriterAt, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}

func removeIfExists(fileSystem FileSystem, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
