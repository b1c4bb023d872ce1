package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// CopyStatus is the result of verifying one stored copy. One that only the index copy lists is not intact.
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
	// An index copy reveals a pack that is absent.
	for index, name := range names {
		if stem, isIndexCopy := strings.CutSuffix(name, indexCopySuffix); isIndexCopy {
			names[index] = stem + packSuffix
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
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
	// The index copy is read first, so that a running peer cannot make it newer than the pack.
	var saved []record
	if indexCopy, err := os.Open(getIndexCopyPath(path)); err == nil {
		saved, _ = readIndexCopy(indexCopy, volumeID) // The records before an error are usable.
		_ = indexCopy.Close()
	}
	// The open file stays consistent when a compaction renames another over it.
	file, err := openForInspection(path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(index).listLostCopies(saved), nil
	} else if err != nil {
		return nil, err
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
			return append(copies, loaded.listLostCopies(saved)...), nil
		}
	}
}

// listLostCopies returns the copies that an index copy lists, and that the index has neither stored nor removed.
func (x *index) listLostCopies(saved []record) (copies []CopyStatus) {
	expected := buildIndex(slices.Clone(saved))
	if x.hasDrop && !expected.isDropped(x.droppedPlacement) {
		return nil
	}
	for _, r := range expected.entries {
		if entry := x.findEntry(r.fileID); hasExtent(r) && isLaterCopy(r, entry) && (!hasExtent(entry) || entry.generation != r.generation) {
			copies = append(copies, CopyStatus{FileID: r.fileID})
		}
	}
	return copies
}
