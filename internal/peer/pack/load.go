package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// packContent is what a pack file and its index copy hold.
type packContent struct {
	index
	log scannedLog
	// size is the end of the last allocation, which a truncated file does not reach.
	size, fileSize                         int64
	isTruncated, isRestored, isCopyCurrent bool
}

// load replaces the in-memory state with the file's. It requires writeMu exclusively.
//
// Whatever a loaded index omits is reclaimed. So after an I/O error the pack stays failed, which prevents every write
// to it, and serves the copies that salvageIndex finds.
func (p *pack) load() error {
	p.fileMu.Lock()
	defer p.fileMu.Unlock()
	p.store.handles.evict(p.path)
	content, err := p.recoverFile()
	if errors.Is(err, fs.ErrNotExist) {
		content, err = &packContent{}, p.store.checkDirectory()
	}
	if err != nil {
		content = nil
	}
	// A confirmed section gives way to the content in one step, so that no listing omits the pack.
	p.mu.Lock()
	isUnlisted := errors.Is(p.failure, errIndexNotLoaded) && !p.isListedFromCheckpoint
	isConfirmed := p.confirmSection(content)
	if err == nil {
		p.adoptContent(content, isConfirmed)
	}
	p.mu.Unlock()
	if err != nil {
		p.setFailure(err)
		p.salvageIndex()
		err = fmt.Errorf("load %s: %w", p.path, err)
	}
	if offsets, _ := p.store.checkpoint.findSections(p.volumeID); isUnlisted || len(offsets) == 0 {
		p.noteOutdatedSection()
	} else if !isConfirmed {
		_ = p.invalidateSection() // The next commit repeats it.
	}
	return err
}

// adoptContent makes a loaded pack usable. It has the requirements of setContent.
func (p *pack) adoptContent(content *packContent, isErased bool) {
	holeBytes := p.holeBytes
	p.setContent(content)
	p.failure, p.isSalvaged, p.incompleteFileSize = nil, false, 0
	p.pendingWork = pendingWork{needsRewrite: content.log.isDamaged || content.isRestored, hasUnsavedDamage: content.isTruncated}
	if content.isRestored {
		p.store.logger.Warn("pack index is damaged, and was completed from its copy and its later blocks", "path", p.path)
	}
	if p.pendingWork.needsRewrite || content.isTruncated || p.size > p.computeLiveBytes() {
		p.noteGarbage()
	}
	p.scheduleMarkedCopyReads(content.fileSize)
	if content.isCopyCurrent {
		p.indexCopy = indexCopyState{} // Its size is unknown if it ends with invalid slots.
	} else {
		p.noteIndexChange()
	}
	if isErased {
		p.skipErasure(holeBytes)
	}
}

// setContent requires mu, and fileMu and writeMu exclusively.
func (p *pack) setContent(content *packContent) {
	p.log, p.index, p.readErrors = content.log.recordLog, content.index, nil
	p.setSize(content.size)
	p.setHoleBytes(0)
	p.noteNewCopy()
	p.updateCopyCount(countExtents(p.entries...))
	p.discardWrites()
	p.fileEpoch++
}

var errUnsyncedRecords = errors.New("the page cache may have records that the disk lacks")

// recoverFile reads the pack. Records above the watermark count only as they are on the disk: a killed process may have
// left them in the page cache, and after a failed sync they stay readable there although no later sync writes them.
func (p *pack) recoverFile() (*packContent, error) {
	content, err := p.recoverContent(false)
	if !errors.Is(err, errUnsyncedRecords) {
		return content, err
	}
	if err := p.store.fileSystem.EvictCache(p.path); err != nil {
		return nil, err
	}
	return p.recoverContent(true)
}

// recoverContent syncs records above the watermark. Unless isEvicted is set, it then fails with errUnsyncedRecords.
func (p *pack) recoverContent(isEvicted bool) (*packContent, error) {
	file, err := p.store.fileSystem.Open(p.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := p.readContent(file, file)
	if err != nil {
		return nil, err
	}
	if err := p.checkFileSettled(content); err != nil {
		return nil, err
	}
	log := &content.log
	switch slotCount := uint64(log.nextSlot); {
	case slotCount > log.syncedSlotCount && !isEvicted:
		if err = file.Sync(); err == nil || IsDiskFull(err) {
			err = errUnsyncedRecords
		}
	case slotCount > log.syncedSlotCount:
		if err = errors.Join(log.writeRecords(file, nil, nil), file.Sync()); err == nil {
			_ = log.advance(file, 0)
		} else if IsDiskFull(err) {
			err = nil // The next commit erases the stale slots.
		}
	case slotCount < log.syncedSlotCount: // Damage removed the last records, and their slots will be reused.
		err = errors.Join(log.advance(file, 0), file.Sync())
	}
	return content, err
}

// checkFileSettled fails if a file that changed while the store was open is incomplete, unless it had the same size at
// the previous attempt. Another program may still be copying it into place.
func (p *pack) checkFileSettled(content *packContent) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A failed sync explains an incomplete file.
	isChangedByOther := p.failure != nil && !errors.Is(p.failure, errIndexNotLoaded) && p.syncEpoch == 0
	if !isChangedByOther || !content.isTruncated && !content.log.mayLackRecords() || p.incompleteFileSize == content.fileSize+1 {
		return nil
	}
	p.incompleteFileSize = content.fileSize + 1
	return fmt.Errorf("the file is incomplete at %d bytes, and may be growing", content.fileSize)
}

// readContent reads the bytes of file through reader, and writes nothing.
func (p *pack) readContent(file File, reader io.ReaderAt) (*packContent, error) {
	fileSize, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	log, err := readLog(reader, p.volumeID)
	if err != nil {
		return nil, err
	}
	content := &packContent{index: buildIndex(log.records), log: *log, fileSize: fileSize}
	content.size = max(alignUp(fileSize, slotSize), log.getEndOffset())
	if err := p.restoreIndex(content, reader); err != nil {
		return nil, err
	}
	for i := range content.entries {
		if entry := &content.entries[i]; hasExtent(*entry) && entry.getDataOffset()+entry.size > fileSize {
			entry.kind, content.isTruncated = kindDamaged, true
			content.size = max(content.size, entry.offset+entry.getExtentSize())
		}
	}
	return content, nil
}

// salvageIndex gives a failed pack the records that are readable. It requires fileMu and writeMu exclusively.
func (p *pack) salvageIndex() {
	file, err := p.store.fileSystem.Open(p.path)
	if err != nil {
		return
	}
	defer file.Close()
	content, err := p.readContent(file, zeroFillingReader{file, file.GetSize})
	if err != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := p.listGenerations()
	// Copies that reads have found damaged stay so, because a failed pack cannot record that.
	for _, entry := range p.selectEntries(kindDamaged) {
		if p.isSalvaged && p.size == content.size {
			content.applyRecord(entry)
		}
	}
	p.setContent(content)
	if p.isSalvaged = true; p.listGenerations() != previous {
		p.store.inventoryVersion.Add(1)
	}
}

// zeroFillingReader returns zeros for a range that meets an I/O error, so that the range looks damaged.
type zeroFillingReader struct {
	file    io.ReaderAt
	getSize func() (int64, error)
}

func (r zeroFillingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := r.file.ReadAt(buffer, offset)
	if err == nil || errors.Is(err, io.EOF) {
		return byteCount, err
	}
	clear(buffer[byteCount:])
	size, err := r.getSize()
	if err == nil && size < offset+int64(len(buffer)) {
		return int(max(size-offset, 0)), io.EOF
	}
	return len(buffer), err
}
