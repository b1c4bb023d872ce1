// Package pebbleutil has what the catalog's replicas and the log stores share in their use of Pebble.
package pebbleutil

import (
	"errors"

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
