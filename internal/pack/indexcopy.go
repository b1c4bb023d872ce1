package pack

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"
)

// An index copy is a second file with a pack's entries, so that damage to an index block loses no intact extent. It is
// written late and never synced. It may therefore be old or torn, and an entry counts only if the pack bears it out.
const (
	indexCopySuffix = ".index"
	// indexCopyBytesPerSecond bounds the rate at which one pack's index copy is rewritten.
	indexCopyBytesPerSecond = 32 << 10
	maxIndexCopyBytes       = 64 << 20
)

func getIndexCopyPath(packPath string) string {
	return strings.TrimSuffix(packPath, packSuffix) + indexCopySuffix
}

// readIndexCopy returns the intact records of a pack's index copy. With an error, it returns those before it.
func readIndexCopy(file io.ReaderAt, volumeID uint64) (records []record, err error) {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, maxIndexCopyBytes))
	for offset := 0; offset+slotSize <= len(data); offset += slotSize {
		if r, ok := parseRecord(data[offset:], volumeID, int64(offset)); ok {
			records = append(records, r)
		}
	}
	return records, err
}

// listRecords returns the content of the index's copy.
func (x *index) listRecords() []record {
	return append([]record{x.makeFenceRecord()}, x.entries...)
}

// restoreRecords adds what the index lacks from its copy, and reports whether there was anything. Without a drop a file's
// entry only advances, so an old record has no effect. A copy is added only if its extent passes verification.
func (x *index) restoreRecords(saved []record, packFile io.ReaderAt) (isChanged bool, err error) {
	var fences index
	for _, r := range saved {
		fences.applyFences(r)
	}
	if x.hasDrop && !fences.isDropped(x.droppedPlacement) {
		return false, nil // The records precede a drop.
	}
	for _, r := range saved {
		entry := x.findEntry(r.fileID)
		switch {
		case r.kind == kindFence && r.size != 0 && !x.isDropped(uint32(r.generation)):
		case r.kind == kindRemoved:
		case hasExtent(r) && r.generation > entry.generation:
			if isIntact, err := r.verifyExtent(packFile); err != nil {
				return false, err
			} else if !isIntact {
				continue
			}
			r.kind = kindCopy
		default:
			continue
		}
		_, ok := x.applyRecord(r)
		isChanged = isChanged || ok
	}
	return isChanged, nil
}

// restoreLostRecords completes an index that was built from log, and reports whether it lacked records.
func (x *index) restoreLostRecords(log *scannedLog, saved []record, packFile io.ReaderAt) (isChanged bool, err error) {
	if isChanged, err = x.restoreRecords(saved, packFile); err != nil {
		return false, err
	}
	hasOrphans, err := x.restoreOrphans(log, packFile)
	return isChanged || hasOrphans, err
}

// restoreIndex completes the index of content from its copy. An I/O error of that copy matters only if the pack's own
// index may lack records.
func (p *pack) restoreIndex(content *packContent, packFile io.ReaderAt) error {
	var saved []record
	file, err := p.store.fileSystem.Open(getIndexCopyPath(p.path))
	if err == nil {
		saved, err = readIndexCopy(file, p.volumeID)
		_ = file.Close()
	}
	_, isSalvaging := packFile.(zeroFillingReader)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && content.log.mayLackRecords() && !isSalvaging {
		return err
	}
	content.isRestored, err = content.restoreLostRecords(&content.log, saved, packFile)
	content.isCopyCurrent = slices.Equal(saved, content.listRecords())
	return err
}

// noteIndexChange requires mu.
func (p *pack) noteIndexChange() {
	if p.indexChangeTime.IsZero() && !p.isStaged {
		p.indexChangeTime = time.Now()
		p.store.scheduleMaintenance(p)
	}
}

// saveIndexCopyIfDue reports whether the index copy remains to be written.
func (p *pack) saveIndexCopyIfDue() (isPending bool, err error) {
	p.mu.Lock()
	delay := time.Duration(len(p.entries)*slotSize/indexCopyBytesPerSecond) * time.Second
	if isPending = !p.indexChangeTime.IsZero(); !isPending || time.Since(p.indexChangeTime) < delay {
		p.mu.Unlock()
		return isPending, nil
	}
	records, hasFile := p.listRecords(), p.size > 0
	p.indexChangeTime = time.Time{}
	p.mu.Unlock()

	if err = p.store.checkDirectory(); err == nil && hasFile {
		err = p.writeIndexCopy(records)
	} else if err == nil {
		err = removeIfExists(p.store.fileSystem, getIndexCopyPath(p.path))
	}
	if err != nil {
		p.mu.Lock()
		p.noteIndexChange()
		p.mu.Unlock()
	}
	return err != nil, err
}

func (p *pack) writeIndexCopy(records []record) error {
	data := make([]byte, 0, len(records)*slotSize)
	for _, r := range records {
		data = appendRecord(data, r, p.volumeID, int64(len(data)))
	}
	fileSystem, path := p.store.fileSystem, getIndexCopyPath(p.path)
	file, err := fileSystem.Create(path + temporarySuffix)
	if err == nil {
		err = errors.Join(writeAt(file, data, 0), file.Close())
	}
	if err == nil {
		err = fileSystem.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		_ = fileSystem.Remove(path + temporarySuffix) // The next attempt removes it otherwise.
	}
	return err
}
