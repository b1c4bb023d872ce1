package desktop

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const suggestedDirectoryName = "Holdfast"

// disk is a suggestion for the data directory.
type disk struct {
	Directory string `json:"directory"`
	FreeBytes int64  `json:"free_bytes"`
}

// listMountPoints returns the places at which the system mounts further drives.
func (p Profile) listMountPoints() (paths []string) {
	if runtime.GOOS == "windows" {
		for letter := 'C'; letter <= 'Z'; letter++ {
			paths = append(paths, string(letter)+`:\`)
		}
		return paths
	}
	userName := filepath.Base(p.home)
	for _, parent := range []string{"/Volumes", "/media/" + userName, "/run/media/" + userName, "/mnt"} {
		entries, _ := os.ReadDir(parent)
		for _, entry := range entries {
			if entry.IsDir() {
				paths = append(paths, filepath.Join(parent, entry.Name()))
			}
		}
	}
	return paths
}

// listDisks suggests the home directory, and then one directory on each other disk.
func (p Profile) listDisks() []disk {
	disks := []disk{}
	// A mount point without a drive has the sizes of its parent's disk.
	var seenSizes [][2]int64
	for _, path := range append([]string{p.home}, p.listMountPoints()...) {
		freeBytes, totalBytes, err := fsutil.GetDiskSpace(path)
		sizes := [2]int64{freeBytes >> 30, totalBytes}
		_, parentBytes, _ := fsutil.GetDiskSpace(filepath.Dir(path))
		isMountPoint := path == p.home || path == filepath.Dir(path) || parentBytes != totalBytes
		if err == nil && freeBytes > 0 && isMountPoint && !slices.Contains(seenSizes, sizes) {
			disks, seenSizes = append(disks, disk{filepath.Join(path, suggestedDirectoryName), freeBytes}), append(seenSizes, sizes)
		}
	}
	return disks
}
