package fsutil

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestDiskSpaceIsCountedInFragments(t *testing.T) {
	freeBytes, totalBytes := computeDiskSpace(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Bavail: 10, Blocks: 100})
	if freeBytes != 10*4096 || totalBytes != 100*4096 {
		t.Errorf("%d of %d bytes are free; expected %d of %d", freeBytes, totalBytes, 10*4096, 100*4096)
	}
}
