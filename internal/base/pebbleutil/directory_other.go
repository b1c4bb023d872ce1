//go:build !windows

package pebbleutil

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectorySync changes nothing, because Pebble syncs directories on this system.
func enableDirectorySync(filesystem vfs.FS) vfs.FS { return filesystem }
