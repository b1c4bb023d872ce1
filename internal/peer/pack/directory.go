package pack

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

const identityCopyName = "identity"

// storeFilePattern matches exactly the names that a store creates in its pack directory.
var storeFilePattern = regexp.MustCompile(`^(probe|progress|reserve|identity|\.identity\.tmp\d+|[0-9a-f]{16}(\.(pack|index)(\.tmp)?|-\d+-[0-9a-f]{8}\.staged))$`)

// isStoreFile reports whether a store creates files with this name. Any other file belongs to the operating system or
// to another program, so it is never read, counted, moved or deleted.
func isStoreFile(name string) bool { return storeFilePattern.MatchString(name) }

// GetIdentityCopyPath returns the path at which a peer keeps a copy of its identity with the packs. Destroy deletes it.
func GetIdentityCopyPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, packDirectoryName, identityCopyName)
}

// listStoreFiles returns the store's entries of the pack directory, which need not exist.
func listStoreFiles(dataDirectory string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, packDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !isStoreFile(entry.Name()) }), err
}

// ListDurableFiles returns the paths, relative to dataDirectory, of a closed store's packs and their index copies.
func ListDurableFiles(dataDirectory string) (paths []string, err error) {
	entries, err := listStoreFiles(dataDirectory)
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); extension == packSuffix || extension == indexCopySuffix {
			paths = append(paths, filepath.Join(packDirectoryName, entry.Name()))
		}
	}
	return paths, err
}

// Destroy deletes the files of a closed store, and its pack directory unless that has other files.
func Destroy(dataDirectory string) error {
	directory := filepath.Join(dataDirectory, packDirectoryName)
	entries, err := listStoreFiles(dataDirectory)
	for _, entry := range entries {
		err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
	}
	if err == nil {
		_ = os.Remove(directory) // It fails if the directory has other files.
	}
	return err
}

// MeasureBytes returns the total size of the readable packs in dataDirectory, without opening a store.
func MeasureBytes(dataDirectory string) int64 { return sumPacks(dataDirectory, fs.FileInfo.Size) }

// MeasureUsedBytes is MeasureBytes without the packs' holes.
func MeasureUsedBytes(dataDirectory string) int64 {
	return sumPacks(dataDirectory, func(info fs.FileInfo) int64 { return min(info.Size(), getAllocatedBytes(info)) })
}

func sumPacks(dataDirectory string, getBytes func(fs.FileInfo) int64) (totalBytes int64) {
	entries, _ := listStoreFiles(dataDirectory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == packSuffix {
			totalBytes += getBytes(info)
		}
	}
	return totalBytes
}
