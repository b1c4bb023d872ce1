package pack

import (
	"errors"
	"io"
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

// readIndexCopy returns the intact records of a pack's index copy, or none if the file cannot be read.
func readIndexCopy(file io.ReaderAt, volumeID uint64) (records []record) {
	data, _ := io.ReadAll(io.NewSectionReader(file, 0, maxIndexCopyBytes)) // The slots before an error are usable.
	for offset := 0; offset+slotSize <= len(data); offset += slotSize {
		if r, ok := parseRecord(data[offset:], volumeID, int64(offset)); ok {
			records = append(records, r)
		}
	}
	return records
}

// listRecords returns the content of the index's copy.
func (x *index) listRecords() []record {
	return append([]record{x.makeFenceRecord()}, x.entries...)
}

// restoreRecords adds what the index lacks from its copy, and reports whether there was anything. Without a drop a file's
// entry only advances, so an old record has no effect. A copy is added only if its extent passes verification.
func (x *index) restoreRecords(saved []record, isIntact func(record) bool) (isChanged bool) {
	var fences index
	for _, r := range saved {
		fences.applyFences(r)
	}
	if x.hasDrop && !fences.isDropped(x.droppedPlacement) {
		return false // The records precede a drop.
	}
	for _, r := range saved {
		entry := x.findEntry(r.fileID)
		switch {
		case r.kind == kindFence && r.size != 0 && !x.isDropped(uint32(r.generation)):
		case r.kind == kindRemoved:
		case hasExtent(r) && r.generation > entry.generation && isIntact(r):
			r.kind = kindCopy
		default:
			continue
		}
		_, ok := x.applyRecord(r)
		isChanged = isChanged || ok
	}
	return isChanged
}

// restoreIndex completes the index that load has read. It reports whether that lacked records, and whether the index
// copy is current.
func (p *pack) restoreIndex(loaded *index) (isChanged, isCopyCurrent bool) {
	file, err := p.store.fileSystem.Open(getIndexCopyPath(p.path))
	if err != nil {
		return false, false
	}
	defer file.Close()
	saved := readIndexCopy(file, p.volumeID)
	isChanged = loaded.restoreRecords(saved, func(r record) bool {
		return p.withFile(func(file File) error { return r.verifyExtent(file) }) == nil
	})
	if isChanged {
		p.store.logger.Warn("pack index is damaged, and was completed from its copy", "path", p.path)
	}
	return isChanged, slices.Equal(saved, loaded.listRecords())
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
