package pebbleutil

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// walCategory is the category with which Pebble creates its write-ahead logs.
	walCategory vfs.DiskWriteCategory = "pebble-wal"
	// A log file is extended by its own length at a time, within these limits.
	minWALExtensionBytes = 16 << 10
	maxWALExtensionBytes = 512 << 10
)

// zeroFillingFS extends write-ahead logs with zeros ahead of their writes. A sync that overwrites existing blocks
// allocates none and needs no write of the inode; see journal/uploads.md. Pebble gets the same effect by reusing old
// logs, but only after several memory tables have been flushed since the start. It reads a tail of zeros as it reads
// the tail of a reused log.
type zeroFillingFS struct{ vfs.FS }

func (fs zeroFillingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return &zeroFillingFile{File: file}, nil
}

func (fs zeroFillingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &zeroFillingFile{File: file, size: info.Size()}, nil
}

func (fs zeroFillingFS) Unwrap() vfs.FS { return fs.FS }

// zeroFillingFile is written sequentially from its start, by one goroutine at a time.
type zeroFillingFile struct {
	vfs.File
	offset, size int64
}

func (f *zeroFillingFile) Write(data []byte) (int, error) {
	if end := f.offset + int64(len(data)); end > f.size {
		extension := min(max(end, minWALExtensionBytes), maxWALExtensionBytes)
		// After a failure, such as a full disk, the write itself extends the file or reports the cause.
		_, _ = f.WriteAt(make([]byte, extension), end)
		f.size = end + extension
	}
	count, err := f.File.Write(data)
	f.offset += int64(count)
	return count, err
}

// Preallocate does nothing, because Write allocates the blocks. Pebble would reserve a whole memory table for an idle replica.
func (f *zeroFillingFile) Preallocate(int64, int64) error { return nil }
