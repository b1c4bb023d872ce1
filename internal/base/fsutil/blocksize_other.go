//go:build !linux && !windows

package fsutil

import "golang.org/x/sys/unix"

// getBlockBytes returns the unit of the block counts.
func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }
