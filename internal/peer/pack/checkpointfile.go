package pack

import (
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"sync"
)

// checkpointFileName is that of a temporary file to every earlier release. Those delete it at their start, so no release
// that cannot invalidate a section changes a pack beside one.
const checkpointFileName = "ffffffffffffffff" + indexCopySuffix + temporarySuffix

// checkpointFile is a cache of the packs' indexes, which a start reads in one pass. Sections are only appended.
//
// Invariant: the sections of a volume are durably invalid before a record is written to its pack, or the pack is replaced.
type checkpointFile struct {
	store *Store
	// writeMu serializes changes of the file, and guards size. It is taken after a pack's commitLock.
	writeMu sync.Mutex
	size    int64
	// mu guards the rest, whose changes also need writeMu. It is taken last.
	mu            sync.Mutex
	headerOffsets map[uint64][]int64
	// isUntracked is set after an I/O error. The disk may then have valid sections that headerOffsets lacks.
	isUntracked bool
}

func (c *checkpointFile) getPath() string {
	return filepath.Join(c.store.directory, checkpointFileName)
}

// readSections returns the intact sections, even with an error. It precedes every other use of an existing file.
func (c *checkpointFile) readSections() (map[uint64]*section, error) {
	c.isUntracked = true
	file, err := c.store.fileSystem.Open(c.getPath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	syncErr := file.Sync() // A killed process may have left an invalidation in the page cache.
	content, err := readCheckpoint(io.NewSectionReader(file, 0, math.MaxInt64))
	err = errors.Join(err, syncErr)
	c.size, c.headerOffsets, c.isUntracked = content.size, content.headerOffsets, err != nil
	return content.sections, err
}

func (c *checkpointFile) findSections(volumeID uint64) (headerOffsets []int64, isUntracked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.headerOffsets[volumeID], c.isUntracked
}

// invalidate durably ends a volume's sections, or else the whole file. It needs no free space, and no I/O without a section.
func (c *checkpointFile) invalidate(volumeID uint64) error {
	if offsets, isUntracked := c.findSections(volumeID); len(offsets) == 0 && !isUntracked {
		return nil
	}
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	offsets, isUntracked := c.findSections(volumeID)
	if isUntracked || len(offsets) > 0 && c.eraseHeaders(offsets) != nil {
		return c.removeFile()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.headerOffsets, volumeID)
	return nil
}

func (c *checkpointFile) eraseHeaders(offsets []int64) error {
	if err := c.store.checkDirectory(); err != nil {
		return err
	}
	file, err := c.store.fileSystem.Open(c.getPath())
	if err != nil {
		return err
	}
	for _, offset := range offsets {
		err = errors.Join(err, writeAt(file, make([]byte, slotSize), offset))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// removeFile has every pack described again. It requires writeMu.
func (c *checkpointFile) removeFile() error {
	s := c.store
	err := s.checkDirectory()
	if err == nil {
		err = errors.Join(removeIfExists(s.fileSystem, c.getPath()), s.fileSystem.SyncDirectory(s.directory))
	}
	c.mu.Lock()
	c.size, c.headerOffsets, c.isUntracked = 0, nil, err != nil
	c.mu.Unlock()
	if err != nil {
		return fmt.Errorf("discard the checkpoint: %w", err)
	}
	for _, p := range s.listRegisteredPacks() {
		p.noteOutdatedSection()
	}
	return nil
}

// removeIfUnusable starts a new file if this one is untracked or longer than maxBytes.
func (c *checkpointFile) removeIfUnusable(maxBytes int64) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if c.isUntracked || c.size > maxBytes {
		return c.removeFile()
	}
	return nil
}

// appendSection does not sync. It requires the commitLock and the writeMu of the section's pack.
func (c *checkpointFile) appendSection(s section) error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if c.isUntracked {
		return errors.New("the earlier checkpoint could not be removed")
	}
	if err := c.store.checkDirectory(); err != nil {
		return err
	}
	file, err := c.store.openOrCreateFile(checkpointFileName)
	if err != nil {
		return err
	}
	offset, data := c.size, encodeSection(s, c.size)
	c.mu.Lock()
	if c.headerOffsets == nil {
		c.headerOffsets = map[uint64][]int64{}
	}
	// A failed write may have stored the whole section.
	c.headerOffsets[s.VolumeID], c.size = append(c.headerOffsets[s.VolumeID], offset), offset+int64(len(data))
	c.mu.Unlock()
	return errors.Join(writeAt(file, data, offset), file.Close())
}

// syncFile makes the appended sections durable.
func (c *checkpointFile) syncFile() error {
	c.writeMu.Lock()
	defer c.writeMu.Unlock()
	if c.size == 0 {
		return nil
	}
	return errors.Join(c.eraseHeaders(nil), c.store.fileSystem.SyncDirectory(c.store.directory))
}
