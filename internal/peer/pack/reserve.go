package pack

import (
	"crypto/rand"
	"errors"
	"path/filepath"
)

// The reserve file holds disk space back for the peer's settings, and for a tombstone of each copy.
const (
	reserveFileName = "reserve"
	// reserveStepBytes is the file's smallest size, and the unit by which it grows and is released.
	reserveStepBytes = 128 << 10
	// tombstoneReserveBytes is a slot in the pack, one in its index copy, and one for the unused part of a new index block.
	tombstoneReserveBytes = 3 * slotSize
	// packReserveBytes is the file system's blocks that the last tombstones fill only partly: in the pack, at both ends of a
	// new index block, and in the index copy.
	packReserveBytes = 4 * holeAlignment
)

// updateCopyCount follows a change of the index. It requires mu.
func (p *pack) updateCopyCount(copyCount int64) {
	p.store.tombstoneBytes.Add(computeTombstoneBytes(copyCount) - computeTombstoneBytes(p.copyCount))
	p.copyCount = copyCount
}

// computeTombstoneBytes returns the disk space that the removal of a pack's copies can need.
func computeTombstoneBytes(copyCount int64) int64 {
	return min(copyCount, 1)*packReserveBytes + copyCount*tombstoneReserveBytes
}

func countExtents(entries ...record) (count int64) {
	for index := range entries {
		if hasExtent(entries[index]) {
			count++
		}
	}
	return count
}

func (s *Store) computeReserveBytes() int64 {
	return (1 + s.tombstoneBytes.Load()/reserveStepBytes) * reserveStepBytes
}

// resizeReserve gives the reserve file the size that the copies need. It grows only while minKeptFreeBytes stay free.
func (s *Store) resizeReserve() error {
	if s.reserveFileBytes.Load() == s.computeReserveBytes() {
		return nil
	}
	s.reserveFileMu.Lock()
	defer s.reserveFileMu.Unlock()
	if err := s.checkDirectory(); err != nil || !s.canGrowReserve() {
		return err
	}
	file, err := s.openOrCreateFile(reserveFileName)
	if err != nil {
		return err
	}
	return errors.Join(s.resizeReserveFile(file), file.Close())
}

func (s *Store) canGrowReserve() bool {
	freeBytes, err := s.fileSystem.GetFreeBytes(s.directory)
	return err != nil || freeBytes >= minKeptFreeBytes+reserveStepBytes
}

func (s *Store) resizeReserveFile(file File) error {
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	// The number of copies is too low until every index is loaded.
	isLoading, expectedSize := s.isLoading(), s.computeReserveBytes()
	if size > expectedSize && !isLoading {
		size, err = expectedSize, file.Truncate(expectedSize)
	}
	for err == nil && size < expectedSize && s.canGrowReserve() {
		// Zeros would occupy nothing on a compressing file system.
		content := make([]byte, reserveStepBytes-size%reserveStepBytes)
		_, _ = rand.Read(content)
		size, err = size+int64(len(content)), writeAt(file, content, size)
	}
	if err == nil {
		s.reserveFileBytes.Store(size)
	}
	return err
}

// releaseReserve frees one step of the reserve file, and reports false if there is none.
func (s *Store) releaseReserve() bool {
	s.reserveFileMu.Lock()
	defer s.reserveFileMu.Unlock()
	s.reserveFileBytes.Store(0)
	s.isLowOnSpace.Store(true)
	return shrinkReserve(s.fileSystem, s.directory)
}

func shrinkReserve(fileSystem FileSystem, directory string) bool {
	path := filepath.Join(directory, reserveFileName)
	if file, err := fileSystem.Open(path); err == nil {
		size, err := file.GetSize()
		isShrunk := err == nil && size > reserveStepBytes && file.Truncate(size-reserveStepBytes) == nil
		if _ = file.Close(); isShrunk {
			return true
		}
	}
	return fileSystem.Remove(path) == nil
}

// WriteWithReserve calls write. If the disk is full, it releases a part of the reserve file of dataDirectory and calls
// write again. An open store restores the file once there is room.
func WriteWithReserve(dataDirectory string, write func() error) error {
	err := write()
	if IsDiskFull(err) && shrinkReserve(OSFileSystem{}, filepath.Join(dataDirectory, packDirectoryName)) {
		return write()
	}
	return err
}
