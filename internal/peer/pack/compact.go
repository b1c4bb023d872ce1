package pack

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxRelocatedBytes bounds the parts of unfinished files that a compaction copies while appends wait.
	maxRelocatedBytes = 32 << 20
	// compactionSyncBytes bounds a compaction's unsynced data.
	compactionSyncBytes = 16 << 20
)

var errFileReplaced = errors.New("pack file was replaced during compaction")

// compaction copies a pack's live data to a temporary file, which then replaces the pack.
// A crash before the rename leaves the old pack, and the next start deletes the temporary file.
type compaction struct {
	pack          *pack
	fileEpoch     uint64
	output        File
	log           recordLog
	size          int64
	unsyncedBytes int64
	newOffsets    map[int64]int64 // by old extent offset
	buffer        []byte
	// tombstones take effect with the new file.
	tombstones []record
}

// computeUnfinishedBytes estimates the received bytes of unfinished files. It requires mu.
func (p *pack) computeUnfinishedBytes() (byteCount int64) {
	for _, w := range p.writes {
		byteCount += (countParts(w.target.size) - w.missingCount) * wire.PartSize
	}
	return byteCount
}

// compact rewrites the pack. It commits tombstones by that, for a pack whose index cannot be read or written in place.
func (p *pack) compact(ctx context.Context, tombstones ...record) error {
	p.compactMu.Lock()
	defer p.compactMu.Unlock()
	path, fileSystem := p.path+temporarySuffix, p.store.fileSystem
	if err := errors.Join(p.store.checkDirectory(), removeIfExists(fileSystem, path)); err != nil {
		return err
	}
	output, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	c := &compaction{pack: p, output: output, newOffsets: map[int64]int64{}, buffer: make([]byte, scanSize), tombstones: tombstones}
	p.mu.Lock()
	c.fileEpoch = p.fileEpoch
	p.mu.Unlock()
	if err = c.run(ctx, path); err != nil {
		_ = output.Close()
		_ = fileSystem.Remove(path)
	}
	return err
}

// run copies most data while appends continue, and the remainder with appends paused. Reads pause only for the rename.
func (c *compaction) run(ctx context.Context, path string) (err error) {
	p := c.pack
	if c.log, err = initializeLog(c.output, p.volumeID); err != nil {
		return err
	}
	c.size = c.log.getEndOffset()
	if err := c.copyEntries(ctx); err != nil {
		return err
	}
	if c.unsyncedBytes > scanSize {
		if err := c.output.Sync(); err != nil {
			return err
		}
	}
	p.writeMu.Lock()
	defer p.writeMu.Unlock()
	if err := c.checkReplaceable(); err != nil {
		return err
	}
	if err := c.copyEntries(ctx); err != nil {
		return err
	}
	if err := c.copyUnfinishedFiles(ctx); err != nil {
		return err
	}
	if err := c.writeIndex(); err != nil {
		return err
	}
	if err := p.replaceFile(path, c.updatePack); err != nil {
		return err
	}
	return p.syncDirectory()
}

// checkReplaceable does without the watermark if the compaction replaces an unreadable index.
func (c *compaction) checkReplaceable() error {
	p := c.pack
	err := p.checkReplaceable()
	if _, failure := p.checkFile(); len(c.tombstones) > 0 && failure == nil && isMediaError(err) {
		return p.withFile(func(file File) error { return errors.Join(file.CheckLinked(), p.checkFileSize(file)) })
	}
	return err
}

// listEntries returns the entries of the output. It requires mu.
func (c *compaction) listEntries() []record {
	result := index{entries: slices.Clone(c.pack.entries)}
	for _, tombstone := range c.tombstones {
		result.applyRecord(tombstone)
	}
	return result.entries
}

func (c *compaction) allocate(size int64) int64 {
	c.size += size
	return c.size - size
}

// copyEntries copies the extents that are not yet in the output. It keeps their checksums, so damage stays detectable.
func (c *compaction) copyEntries(ctx context.Context) error {
	p := c.pack
	p.mu.Lock()
	entries, fileEpoch := c.listEntries(), p.fileEpoch
	p.mu.Unlock()
	if fileEpoch != c.fileEpoch {
		return errFileReplaced
	}
	slices.SortFunc(entries, func(left, right record) int {
		// Damaged copies go first, so that one that stays unreadable ends the compaction early.
		return cmp.Or(cmp.Compare(right.kind, left.kind), cmp.Compare(left.offset, right.offset))
	})
	for _, entry := range entries {
		if !hasExtent(entry) || c.newOffsets[entry.offset] != 0 {
			continue
		}
		c.newOffsets[entry.offset] = c.allocate(entry.getExtentSize())
		if err := c.copyRange(ctx, entry, entry.offset, entry.getDataOffset()-entry.offset+entry.size); err != nil {
			return err
		}
	}
	return nil
}

// copyUnfinishedFiles requires writeMu exclusively, which keeps the writes unchanged.
func (c *compaction) copyUnfinishedFiles(ctx context.Context) error {
	// Only the old file can report that it has lost a part. A failure ends the writes at their commit.
	if len(c.pack.writes) > 0 {
		_ = c.pack.withFile(c.pack.syncFile)
	}
	for _, w := range c.pack.writes {
		target := w.target
		if target.offset == 0 {
			continue
		}
		c.newOffsets[target.offset] = c.allocate(target.getExtentSize())
		err := c.copyRange(ctx, target, target.offset, target.getDataOffset()-target.offset)
		for offset := int64(0); offset < target.size && err == nil; offset += wire.PartSize {
			if w.written.contains(offset / wire.PartSize) {
				err = c.copyRange(ctx, target, target.getDataOffset()+offset, min(wire.PartSize, target.size-offset))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyRange copies bytes of an extent. Any read error ends the compaction, because the bytes may be readable later.
func (c *compaction) copyRange(ctx context.Context, extent record, offset, length int64) error {
	p, shift := c.pack, c.newOffsets[extent.offset]-extent.offset
	for end := offset + length; offset < end; offset += scanSize {
		buffer := c.buffer[:min(scanSize, end-offset)]
		p.fileMu.RLock()
		err := p.withFile(func(file File) error { return readPadded(file, buffer, offset) })
		p.fileMu.RUnlock()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := writeAt(c.output, buffer, offset+shift); err != nil {
			return err
		}
		if c.unsyncedBytes += int64(len(buffer)); c.unsyncedBytes >= compactionSyncBytes {
			c.unsyncedBytes = 0
			if err := c.output.Sync(); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeIndex completes, syncs and closes the output.
func (c *compaction) writeIndex() error {
	p := c.pack
	p.mu.Lock()
	records := []record{p.makeFenceRecord()}
	for _, entry := range c.listEntries() {
		entry.offset = c.newOffsets[entry.offset]
		if entry.kind == kindDamaged {
			stored := entry
			stored.kind = kindCopy
			records = append(records, stored)
		}
		records = append(records, entry)
	}
	p.mu.Unlock()
	if err := c.log.writeRecords(c.output, records, c.allocate); err != nil {
		return err
	}
	if err := c.log.advance(c.output, len(records)); err != nil {
		return err
	}
	if err := c.output.Sync(); err != nil {
		return err
	}
	return c.output.Close()
}

func (c *compaction) updatePack() {
	p := c.pack
	_ = p.applyRecords(c.tombstones) // Only copies can be obsolete.
	for i := range p.entries {
		p.entries[i].offset = c.newOffsets[p.entries[i].offset]
	}
	for _, w := range p.writes {
		w.target.offset = c.newOffsets[w.target.offset]
	}
	p.entries, p.log = slices.Clone(p.entries), c.log
	p.setSize(c.size)
	p.setHoleBytes(0)
	p.noteIndexChange()
	p.pendingWork = pendingWork{hasUnsavedDamage: p.pendingWork.hasUnsavedDamage}
	if p.size > p.computeLiveBytes() { // Files were removed after they were copied.
		p.noteGarbage()
	}
}
