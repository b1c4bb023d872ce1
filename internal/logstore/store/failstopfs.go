package store

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS lets a Pebble database be closed after a failed write, at which Pebble itself would end the process.
// It reports the failure to its owner instead of Pebble. Later changes succeed without reaching the disk, which is
// therefore left as by a crash.
type failStopFS struct {
	vfs.FS
	reportFault func(error)
	hasFailed   atomic.Bool
}

func newFailStopFS(filesystem vfs.FS, reportFault func(error)) *failStopFS {
	return &failStopFS{FS: filesystem, reportFault: reportFault}
}

// runChange always returns nil. If change fails or is skipped, a fault has been reported by then.
func (f *failStopFS) runChange(change func() error) error {
	if f.hasFailed.Load() {
		return nil
	}
	if err := change(); err != nil {
		f.reportFault(err)
		f.hasFailed.Store(true)
	}
	return nil
}

func (f *failStopFS) openFile(open func() (vfs.File, error)) (file vfs.File, err error) {
	isOpen := false
	_ = f.runChange(func() error {
		file, err = open()
		isOpen = err == nil
		return err
	})
	if !isOpen {
		file, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	}
	return &failStopFile{file, f}, err
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{directory, f}, nil
}

// List hides a failure too, because pebble.Open calls it after it has started goroutines that an error would leave running.
func (f *failStopFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return names, f.runChange(func() error { return err })
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.runChange(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *failStopFS) Remove(name string) error {
	return f.runChange(func() error {
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (f *failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	filesystem *failStopFS
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.filesystem.runChange(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) Sync() error { return f.filesystem.runChange(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.filesystem.runChange(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.filesystem.runChange(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *failStopFile) Close() error {
	err := f.File.Close()
	return f.filesystem.runChange(func() error { return err })
}
