// Package pebbleutil has what the catalog's replicas and the log stores share in their use of Pebble.
package pebbleutil

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFilesystem returns the filesystem for pebble.Options.
func WrapFilesystem(filesystem vfs.FS) vfs.FS {
	return zeroFillingFS{markerOrderingFS{enableDirectorySync(filesystem)}}
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(filesystem vfs.FS, path string) error {
	directory, err := enableDirectorySync(filesystem).OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory creates a directory and its missing parents with mode 0700, and syncs each new entry. It also syncs
// the entry of a directory that exists, which a killed process may have left unsynced.
func CreateDirectory(filesystem vfs.FS, path string) error {
	parent := filesystem.PathDir(path)
	if _, err := filesystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := CreateDirectory(filesystem, parent); err != nil {
			return err
		}
	}
	if err := filesystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(filesystem, parent)
}
