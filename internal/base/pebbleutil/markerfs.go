package pebbleutil

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerOrderingFS syncs a directory before Pebble creates a marker file in it. Pebble syncs the directory only
// afterwards, so a crash could otherwise keep the marker and lose the manifest that it names.
type markerOrderingFS struct{ vfs.FS }

func (fs markerOrderingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		if err := SyncDirectory(fs.FS, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func (fs markerOrderingFS) Unwrap() vfs.FS { return fs.FS }
