package pebbleutil

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

// enableDirectorySync replaces vfs.Default, whose sync of a directory succeeds on Windows without doing anything.
func enableDirectorySync(filesystem vfs.FS) vfs.FS {
	if filesystem == vfs.Default {
		return directorySyncingFS{filesystem}
	}
	return filesystem
}

type directorySyncingFS struct{ vfs.FS }

func (fs directorySyncingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return syncingDirectory{directory, path}, nil
}

type syncingDirectory struct {
	vfs.File
	path string
}

func (d syncingDirectory) Sync() error { return fsutil.SyncDirectory(d.path) }
