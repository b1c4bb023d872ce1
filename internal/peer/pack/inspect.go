package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// CopyStatus is the result of verifying one stored copy.
type CopyStatus struct {
	FileID crypt.FileID
	Intact bool
}

// modificationTimeResolution is that of the coarsest file system. A later write within it can leave the time unchanged.
const modificationTimeResolution = 2 * time.Second

// Inspector inspects one data directory repeatedly. It skips a pack if neither that nor its index copy has been replaced,
// resized or written since the last call. So unlike a new Inspector, which is the zero value, it cannot see a disk's decay.
type Inspector struct {
	packs map[string]inspectedPack // by name
}

type inspectedPack struct {
	// indexCopy is nil if the pack had none.
	pack, indexCopy fs.FileInfo
	copies          []CopyStatus
}

// Inspect verifies every copy in dataDirectory. It writes nothing and takes no lock, so a peer may be running.
func Inspect(dataDirectory string) ([]CopyStatus, error) {
	return new(Inspector).Inspect(dataDirectory)
}

// Inspect is the function of that name, but reuses the results for unchanged packs.
func (i *Inspector) Inspect(dataDirectory string) ([]CopyStatus, error) {
	if _, err := os.Stat(dataDirectory); err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	directory := filepath.Join(dataDirectory, packDirectoryName)
	names, err := OSFileSystem{}.ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	copies, reusable := []CopyStatus{}, map[string]inspectedPack{}
	lastReusableTime := time.Now().Add(-modificationTimeResolution)
	for _, name := range names {
		volumeID, ok := parsePackName(name)
		if !ok {
			continue
		}
		path := filepath.Join(directory, name)
		// A pack whose status is unknown is inspected, which reports the error.
		var current inspectedPack
		current.pack, _ = os.Stat(path)
		current.indexCopy, _ = os.Stat(getIndexCopyPath(path))
		if last, ok := i.packs[name]; ok && isUnchanged(last.pack, current.pack) && isUnchanged(last.indexCopy, current.indexCopy) {
			current.copies = last.copies
		} else if current.copies, err = inspectPackFile(path, volumeID); err != nil {
			return nil, err
		}
		if current.pack != nil && current.pack.ModTime().Before(lastReusableTime) &&
			(current.indexCopy == nil || current.indexCopy.ModTime().Before(lastReusableTime)) {
			reusable[name] = current
		}
		copies = append(copies, current.copies...)
	}
	i.packs = reusable
	return copies, nil
}

func isUnchanged(last, current fs.FileInfo) bool {
	if last == nil || current == nil {
		return last == nil && current == nil
	}
	return os.SameFile(last, current) && last.Size() == current.Size() && last.ModTime().Equal(current.ModTime())
}

func inspectPackFile(path string, volumeID uint64) ([]CopyStatus, error) {
	// The open file stays consistent when a compaction renames another over it.
	file, err := openForInspection(path)
	if err != nil {
		return nil, err
	}
	var saved []record
	if indexCopy, err := os.Open(getIndexCopyPath(path)); err == nil {
		saved, _ = readIndexCopy(indexCopy, volumeID) // The records before an error are usable.
		_ = indexCopy.Close()
	}
	copies, err := inspectPack(zeroFillingReader{file, osFile{fsutil.RandomFile{File: file}}.GetSize}, volumeID, saved)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("inspect %s: %w", path, err)
	}
	return copies, nil
}

// openForInspection waits for a running peer's rename of the file, during which Windows refuses to open it.
func openForInspection(path string) (*os.File, error) {
	const timeout, retryDelay = 2 * time.Second, 10 * time.Millisecond
	for start := time.Now(); ; time.Sleep(retryDelay) {
		if file, err := os.Open(path); !fsutil.IsInUse(err) || time.Since(start) > timeout {
			return file, err
		}
	}
}

// inspectPack reads the index again after a failed verification, because a running peer may have removed or
// replaced the copy and reclaimed its space.
func inspectPack(file io.ReaderAt, volumeID uint64, saved []record) ([]CopyStatus, error) {
	isIntact := map[int64]bool{} // by extent offset
	for {
		log, err := readLog(file, volumeID)
		if err != nil {
			return nil, err
		}
		var copies []CopyStatus
		hasNewFailure := false
		loaded := buildIndex(log.records)
		if _, err := loaded.restoreLostRecords(log, saved, file); err != nil {
			return nil, err
		}
		for _, entry := range loaded.entries {
			if !hasExtent(entry) {
				continue
			}
			if _, isVerified := isIntact[entry.offset]; !isVerified {
				if isIntact[entry.offset], err = entry.verifyExtent(file); err != nil {
					return nil, err
				}
				hasNewFailure = hasNewFailure || !isIntact[entry.offset]
			}
			copies = append(copies, CopyStatus{FileID: entry.fileID, Intact: isIntact[entry.offset]})
		}
		if !hasNewFailure {
			return copies, nil
		}
	}
}
