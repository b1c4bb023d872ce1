package upload

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
)

const (
	spoolFilePrefix = "spool-"
	// spoolBlockBytes is the unit of a spool file's checksums and copies. It divides peerwrite.PartBytes.
	spoolBlockBytes = cache.SegmentBytes
	// After spoolStallTimeout in one operation, uploads that need the spool are refused until that operation ends.
	spoolStallTimeout = 20 * time.Second
)

var errDamagedSpool = errors.New("the spool file is damaged")

// spool holds the bodies of uploads, whose keys are unknown until their last byte. It uses the disk's free space as
// the bytes arrive, so a declared length reserves nothing.
type spool struct {
	directory string
	disk      *cache.Disk
	usedBytes atomic.Int64
	guard     fsutil.StallGuard
}

func openSpool(directory string, disk *cache.Disk) (*spool, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create spool directory: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list spool directory: %w", err)
	}
	for _, entry := range entries {
		if entry.IsDir() || !strings.HasPrefix(entry.Name(), spoolFilePrefix) {
			continue
		}
		if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
			return nil, fmt.Errorf("clean spool directory: %w", err)
		}
	}
	return &spool{directory: directory, disk: disk, guard: fsutil.StallGuard{Timeout: spoolStallTimeout}}, nil
}

// spoolFile is written once, sequentially, and then read concurrently.
type spoolFile struct {
	spool *spool
	file  *os.File
	size  int64
	// block encrypts the file in counter mode. Its key is only in memory, so the bytes that remain on a disk are unreadable.
	block cipher.Block
	// checksums has the CRC-32C of each block, so that damage on disk is not acknowledged.
	checksums []uint32
}

// createFile fails at once if expectedSize cannot fit.
func (s *spool) createFile(expectedSize int64) (*spoolFile, error) {
	if err := s.disk.CheckSpace(expectedSize); err != nil {
		return nil, fmt.Errorf("%w: %w", fetch.ErrOverloaded, err)
	}
	var file *os.File
	if err := s.guard.Run(func() (err error) {
		file, err = os.CreateTemp(s.directory, spoolFilePrefix)
		return err
	}); err != nil {
		return nil, fmt.Errorf("%w: create spool file: %w", fetch.ErrOverloaded, err)
	}
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	block, err := aes.NewCipher(key)
	return &spoolFile{spool: s, file: file, block: block}, err
}

// applyKeyStream encrypts or decrypts the bytes that start at offset in the file.
func (f *spoolFile) applyKeyStream(destination, source []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(destination, source)
}

func (f *spoolFile) appendBytes(data []byte) error {
	err := f.spool.disk.WriteWithinSpace(int64(len(data)), func() error {
		sealed := bufferpool.Get(len(data))
		f.applyKeyStream(sealed, data, f.size)
		return f.spool.guard.Run(func() error {
			// A write that has stalled must not find other bytes in its buffer later.
			defer bufferpool.Put(sealed)
			_, err := f.file.Write(sealed)
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("%w: write spool file: %w", fetch.ErrOverloaded, err)
	}
	f.spool.usedBytes.Add(int64(len(data)))
	for len(data) > 0 {
		if f.size%spoolBlockBytes == 0 {
			f.checksums = append(f.checksums, 0)
		}
		length, last := min(int64(len(data)), spoolBlockBytes-f.size%spoolBlockBytes), &f.checksums[len(f.checksums)-1]
		*last = crc32.Update(*last, peerwrite.CastagnoliTable, data[:length])
		f.size, data = f.size+length, data[length:]
	}
	return nil
}

// readBlocks fills buffer with whole, verified blocks that start at offset.
func (f *spoolFile) readBlocks(buffer []byte, offset int64) error {
	// A read that has stalled must not write to the caller's buffer later.
	blocks, firstOffset := bufferpool.Get(len(buffer)), offset
	if err := f.spool.guard.Run(func() error {
		_, err := f.file.ReadAt(blocks, firstOffset)
		return err
	}); err != nil {
		return fmt.Errorf("%w: read at offset %d: %v", errDamagedSpool, offset, err)
	}
	f.applyKeyStream(buffer, blocks, offset)
	bufferpool.Put(blocks)
	for block := range slices.Chunk(buffer, spoolBlockBytes) {
		if crc32.Checksum(block, peerwrite.CastagnoliTable) != f.checksums[offset/spoolBlockBytes] {
			return fmt.Errorf("%w: the block at offset %d failed its checksum", errDamagedSpool, offset)
		}
		offset += spoolBlockBytes
	}
	return nil
}

func (f *spoolFile) remove() {
	// The data is temporary, and the next start removes a file that remains.
	removeFile := func() error { return errors.Join(f.file.Close(), os.Remove(f.file.Name())) }
	if errors.Is(f.spool.guard.Run(removeFile), fsutil.ErrStalled) {
		go removeFile() //nolint:errcheck // It ends with the stall.
	}
	f.spool.usedBytes.Add(-f.size)
}
