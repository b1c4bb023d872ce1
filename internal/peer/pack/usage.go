package pack

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// VolumeUsage is what one volume occupies.
type VolumeUsage struct {
	VolumeID uint64
	// FileCount is the number of intact copies, and ExtentBytes the space of all copies, damaged ones included.
	FileCount, ExtentBytes int64
	// PackBytes is the volume's share of the quota, which includes the index and garbage.
	PackBytes int64
	// IsUnavailable is set while the pack cannot be read, so that its content is unknown.
	IsUnavailable bool
}

// ListUsage returns the usage of each volume in order of ID, without touching the disk. It also works after Close.
func (s *Store) ListUsage() (volumes []VolumeUsage) {
	for _, p := range s.listRegisteredPacks() {
		p.mu.Lock()
		usage := VolumeUsage{VolumeID: p.volumeID, PackBytes: p.size, IsUnavailable: p.failure != nil}
		for i := range p.entries {
			if hasExtent(p.entries[i]) {
				usage.ExtentBytes += p.entries[i].getExtentSize()
			}
			if p.entries[i].kind == kindCopy {
				usage.FileCount++
			}
		}
		p.mu.Unlock()
		volumes = append(volumes, usage)
	}
	return volumes
}

// SetQuota replaces Options.QuotaBytes. A quota below the current use refuses appends and removes nothing.
func (s *Store) SetQuota(quotaBytes int64) { s.quotaBytes.Store(quotaBytes) }

// SetKeptFreeBytes replaces Options.KeptFreeBytes. With less free space, the store refuses appends and removes nothing.
func (s *Store) SetKeptFreeBytes(keptFreeBytes int64) {
	s.keptFreeBytes.Store(max(keptFreeBytes, minKeptFreeBytes))
	s.uncheckedBytes.Store(0)
}

const identityCopyName = "identity"

// GetIdentityCopyPath returns the path at which a peer keeps a copy of its identity with the packs. Destroy deletes it.
func GetIdentityCopyPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, packDirectoryName, identityCopyName)
}

// isStoreFile reports whether a store creates files with this name in its pack directory.
func isStoreFile(name string) bool {
	volumeText, _, _ := strings.Cut(name, ".")
	volumeText, _, _ = strings.Cut(volumeText, "-")
	_, hasVolumeID := parsePackName(volumeText + packSuffix)
	extension := filepath.Ext(name)
	return name == probeFileName || name == reserveFileName || name == identityCopyName || strings.HasPrefix(name, "."+identityCopyName+temporarySuffix) ||
		hasVolumeID && slices.Contains([]string{packSuffix, indexCopySuffix, stagedSuffix, temporarySuffix}, extension)
}

// CheckUnused returns an error if the pack directory of dataDirectory has a file that no store created.
func CheckUnused(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, packDirectoryName)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if !isStoreFile(entry.Name()) {
			return fmt.Errorf("%s was not created by a peer", filepath.Join(directory, entry.Name()))
		}
	}
	return err
}

// Destroy deletes the files of a closed store, and its pack directory unless that has other files.
func Destroy(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, packDirectoryName)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	hasOtherFiles := false
	for _, entry := range entries {
		if isStoreFile(entry.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		} else {
			hasOtherFiles = true
		}
	}
	if err != nil || hasOtherFiles {
		return err
	}
	return os.Remove(directory)
}

// MeasureBytes returns the total size of the readable packs in dataDirectory, without opening a store.
func MeasureBytes(dataDirectory string) (totalBytes int64) {
	entries, _ := os.ReadDir(filepath.Join(dataDirectory, packDirectoryName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == packSuffix {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

// ListVolumeIDs returns the volumes that have a copy or a tombstone, or may have because their pack is unavailable, in ascending order.
func (s *Store) ListVolumeIDs() (volumeIDs []uint64) {
	for _, p := range s.listPacks() {
		p.mu.Lock()
		if len(p.entries) > 0 || p.failure != nil {
			volumeIDs = append(volumeIDs, p.volumeID)
		}
		p.mu.Unlock()
	}
	return volumeIDs
}
