package pack

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
)

// An index copy is a second file with a pack's entries, so that damage to an index block loses no intact extent. It is
// synced after the pack and before the response, but its failure fails no request. It may therefore be old or torn, and
// an entry counts only if the pack bears it out.
const (
	indexCopySuffix = ".index"
	// maxObsoleteIndexCopyBytes is by how much an index copy may exceed twice its entries before it is rewritten.
	maxObsoleteIndexCopyBytes = 2 << 10
	maxIndexCopyBytes         = 64 << 20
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
		case hasExtent(r) && isLaterCopy(r, entry):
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

// isLaterCopy reports whether a saved copy is of a later generation than entry, or replaced its damaged or surplus copy.
func isLaterCopy(saved, entry record) bool {
	if saved.generation != entry.generation {
		return saved.generation > entry.generation
	}
	return entry.kind == kindDamaged && saved.offset > entry.offset || entry.kind == kindRemoved && saved.placement > entry.getLastPlacement()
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

// indexCopyState is what an index copy lacks.
type indexCopyState struct {
	// size is the file's size once the running save has ended, or 0 if the next save must rewrite the file.
	size int64
	// unsavedRecords follow the file's records, unless size is 0.
	unsavedRecords []record
	isPending      bool
}

// noteIndexChange has the index copy rewritten. It requires mu.
func (p *pack) noteIndexChange() {
	if !p.isStaged {
		p.indexCopy = indexCopyState{isPending: true}
		p.store.scheduleMaintenance(p)
	}
}

// noteRecord has a record added to the index copy. A drop cannot be, because it must also end the earlier ones. It requires mu.
func (p *pack) noteRecord(r record) {
	state := &p.indexCopy
	if state.size == 0 || r.kind == kindDrop || state.size > 2*int64(len(p.entries))*slotSize+maxObsoleteIndexCopyBytes {
		p.noteIndexChange()
		return
	}
	state.unsavedRecords, state.isPending = append(state.unsavedRecords, r), true
}

// saveIndexCopy brings the index copy up to date. After an error, maintenance repeats it.
func (p *pack) saveIndexCopy() error {
	p.indexCopyMu.Lock()
	defer p.indexCopyMu.Unlock()
	p.mu.Lock()
	state, hasFile := p.indexCopy, p.size > 0
	if !state.isPending {
		p.mu.Unlock()
		return nil
	}
	records := state.unsavedRecords
	if state.size == 0 {
		records = p.listRecords()
	}
	if p.indexCopy = (indexCopyState{}); hasFile {
		p.indexCopy.size = state.size + int64(len(records))*slotSize
	}
	p.mu.Unlock()

	data := make([]byte, 0, len(records)*slotSize)
	for _, r := range records {
		data = appendRecord(data, r, p.volumeID, state.size+int64(len(data)))
	}
	err := p.store.checkDirectory()
	switch {
	case err != nil:
	case !hasFile:
		err = removeIfExists(p.store.fileSystem, getIndexCopyPath(p.path))
	case state.size == 0:
		err = p.replaceIndexCopy(data)
	default:
		err = writeSynced(p.store.fileSystem.Open, getIndexCopyPath(p.path), data, state.size)
	}
	if err != nil {
		p.mu.Lock()
		p.noteIndexChange()
		p.mu.Unlock()
	}
	return err
}

func (p *pack) replaceIndexCopy(data []byte) error {
	fileSystem, path := p.store.fileSystem, getIndexCopyPath(p.path)
	err := writeSynced(fileSystem.Create, path+temporarySuffix, data, 0)
	if err == nil {
		err = fileSystem.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		_ = fileSystem.Remove(path + temporarySuffix) // The next attempt removes it otherwise.
		return err
	}
	return fileSystem.SyncDirectory(p.store.directory)
}

func writeSynced(openFile func(path string) (File, error), path string, data []byte, offset int64) error {
	file, err := openFile(path)
	if err != nil {
		return err
	}
	if err = writeAt(file, data, offset); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
