package gateway

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	spoolFilePrefix = "spool-"
	// spoolBlockBytes is the unit of a spool file's checksums and copies. It divides segmentBytes.
	spoolBlockBytes = 256 << 10
)

var errDamagedSpool = errors.New("the spool file is damaged")

// budget is a bounded counter that never blocks.
type budget struct {
	limit int64
	used  atomic.Int64
}

func (b *budget) tryAcquire(amount int64) bool {
	for {
		used := b.used.Load()
		if amount > b.limit-used {
			return false
		}
		if b.used.CompareAndSwap(used, used+amount) {
			return true
		}
	}
}

func (b *budget) release(amount int64) { b.used.Add(-amount) }

// spool creates temporary files within a total size.
type spool struct {
	directory string
	space     budget
}

func openSpool(directory string, limit int64) (*spool, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create spool directory: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list spool directory: %w", err)
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), spoolFilePrefix) {
			continue
		}
		if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
			return nil, fmt.Errorf("clean spool directory: %w", err)
		}
	}
	return &spool{directory: directory, space: budget{limit: limit}}, nil
}

// spoolFile is written once, sequentially, and then read concurrently.
type spoolFile struct {
	spool         *spool
	file          *os.File
	size          int64
	reservedBytes int64
	// checksums has the CRC-32C of each block, so that damage on disk is neither acknowledged nor served.
	checksums []uint32
}

// createFile reserves expectedSize at once, so that concurrent transfers do not all fail halfway.
func (s *spool) createFile(expectedSize int64) (*spoolFile, error) {
	f := &spoolFile{spool: s}
	if err := f.reserveSpace(expectedSize); err != nil {
		return nil, err
	}
	var err error
	if f.file, err = os.CreateTemp(s.directory, spoolFilePrefix); err != nil {
		s.space.release(f.reservedBytes)
		return nil, fmt.Errorf("%w: create spool file: %w", ErrOverloaded, err)
	}
	return f, nil
}

func (f *spoolFile) reserveSpace(size int64) error {
	if size <= f.reservedBytes {
		return nil
	}
	if space := &f.spool.space; !space.tryAcquire(size - f.reservedBytes) {
		return fmt.Errorf("%w: the request needs %d bytes of spool space, and %d of %d are in use",
			ErrOverloaded, size, space.used.Load(), space.limit)
	}
	f.reservedBytes = size
	return nil
}

func (f *spoolFile) appendBytes(data []byte) error {
	if err := f.reserveSpace(f.size + int64(len(data))); err != nil {
		return err
	}
	if _, err := f.file.Write(data); err != nil {
		return fmt.Errorf("%w: write spool file: %w", ErrOverloaded, err)
	}
	for len(data) > 0 {
		if f.size%spoolBlockBytes == 0 {
			f.checksums = append(f.checksums, 0)
		}
		length, last := min(int64(len(data)), spoolBlockBytes-f.size%spoolBlockBytes), &f.checksums[len(f.checksums)-1]
		*last = crc32.Update(*last, castagnoliTable, data[:length])
		f.size, data = f.size+length, data[length:]
	}
	return nil
}

// readBlocks fills buffer with whole, verified blocks that start at offset.
func (f *spoolFile) readBlocks(buffer []byte, offset int64) error {
	if _, err := f.file.ReadAt(buffer, offset); err != nil {
		return fmt.Errorf("%w: read at offset %d: %v", errDamagedSpool, offset, err)
	}
	for block := range slices.Chunk(buffer, spoolBlockBytes) {
		if crc32.Checksum(block, castagnoliTable) != f.checksums[offset/spoolBlockBytes] {
			return fmt.Errorf("%w: the block at offset %d failed its checksum", errDamagedSpool, offset)
		}
		offset += spoolBlockBytes
	}
	return nil
}

// WriteTo writes the file up to its first damaged block.
func (f *spoolFile) WriteTo(writer io.Writer) (writtenBytes int64, err error) {
	buffer := make([]byte, min(f.size, spoolBlockBytes))
	for err == nil && writtenBytes < f.size {
		block := buffer[:min(f.size-writtenBytes, spoolBlockBytes)]
		if err = f.readBlocks(block, writtenBytes); err == nil {
			var count int
			count, err = writer.Write(block)
			writtenBytes += int64(count)
		}
	}
	return writtenBytes, err
}

func (f *spoolFile) remove() {
	// The data is temporary, and the next start removes a file that remains.
	_ = f.file.Close()
	_ = os.Remove(f.file.Name())
	f.spool.space.release(f.reservedBytes)
}
