package cache

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/fsutil"
)

const (
	// The cache shrinks while less than a twentieth of the disk, and less than maxLowSpaceBytes, is free.
	lowSpaceDivisor  = 20
	maxLowSpaceBytes = 8 << 30
	// Transfers leave a hundredth of the disk free, and at most maxReservedBytes.
	reservedDivisor  = 100
	maxReservedBytes = 1 << 30
	spaceLifetime    = 50 * time.Millisecond

	nameBytes = len(crypt.FileID{}) + 8 + 8
)

// segmentFiles is the cache's directory. A file's name is the hexadecimal file ID, segment index and serial, and
// its subdirectory is the name's last two digits. Its content is the segment's sealed chunks.
type segmentFiles struct {
	directory string
	// processID is the upper half of the serials of this process.
	processID   uint32
	serialCount atomic.Uint32
	space       atomic.Pointer[diskSpace]
}

func (f *segmentFiles) createDirectory() error {
	if err := os.MkdirAll(f.directory, 0o700); err != nil {
		return fmt.Errorf("create cache directory: %w", err)
	}
	return nil
}

func (f *segmentFiles) newSerial() uint64 {
	return uint64(f.processID)<<32 | uint64(f.serialCount.Add(1))
}

func formatName(key Key, serial uint64) string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key.ID[:], uint64(key.Index)), serial))
}

func parseName(name string) (key Key, serial uint64, ok bool) {
	raw, err := hex.DecodeString(name)
	if err != nil || len(raw) != nameBytes {
		return key, 0, false
	}
	key, serial = Key{crypt.FileID(raw), int64(binary.BigEndian.Uint64(raw[nameBytes-16:]))}, binary.BigEndian.Uint64(raw[nameBytes-8:])
	return key, serial, formatName(key, serial) == name
}

func (f *segmentFiles) getPath(key Key, serial uint64) string {
	name := formatName(key, serial)
	return filepath.Join(f.directory, name[len(name)-2:], name)
}

// writeFile does not truncate, because a concurrent writer of the file writes the same bytes.
func (f *segmentFiles) writeFile(key Key, serial uint64, sealed []byte) error {
	path := f.getPath(key, serial)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(sealed)
	return errors.Join(err, file.Close())
}

func (f *segmentFiles) readFile(key Key, serial uint64, sealed []byte) error {
	file, err := os.Open(f.getPath(key, serial))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.ReadFull(file, sealed)
	return err
}

func (f *segmentFiles) removeFile(key Key, serial uint64) {
	_ = os.Remove(f.getPath(key, serial)) // The next process adopts or removes a file that remains.
}

// scanDirectory passes the segments of earlier processes to adopt, until done is closed. It leaves other files alone.
func (f *segmentFiles) scanDirectory(done <-chan struct{}, adopt func(key Key, serial uint64, sealedBytes int64)) {
	_ = filepath.WalkDir(f.directory+string(filepath.Separator), func(path string, item fs.DirEntry, _ error) error {
		select {
		case <-done:
			return filepath.SkipAll
		default:
		}
		if key, serial, ok := parseName(filepath.Base(path)); ok && uint32(serial>>32) != f.processID && path == f.getPath(key, serial) {
			if info, err := item.Info(); err == nil && info.Mode().IsRegular() {
				adopt(key, serial, info.Size())
			}
		}
		return nil
	})
}

type diskSpace struct {
	freeBytes, totalBytes int64
	measuredAt            time.Time
}

func (s *diskSpace) isLow() bool {
	return s.freeBytes < min(s.totalBytes/lowSpaceDivisor, maxLowSpaceBytes)
}

func (s *diskSpace) getUsableBytes() int64 {
	return s.freeBytes - min(s.totalBytes/reservedDivisor, maxReservedBytes)
}

// getSpace reports no free space for a disk that cannot be measured.
func (f *segmentFiles) getSpace() *diskSpace {
	space := f.space.Load()
	if space == nil || time.Since(space.measuredAt) > spaceLifetime {
		space = &diskSpace{measuredAt: time.Now()}
		if f.createDirectory() == nil {
			space.freeBytes, space.totalBytes, _ = fsutil.GetDiskSpace(f.directory)
		}
		f.space.Store(space)
	}
	return space
}
