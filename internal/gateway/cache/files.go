package cache

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// The cache shrinks while less than a twentieth of the disk, and less than maxLowSpaceBytes, is free.
	lowSpaceDivisor  = 20
	maxLowSpaceBytes = 8 << 30
	// Transfers leave a hundredth of the disk free, and at most maxReservedBytes.
	reservedDivisor  = 100
	maxReservedBytes = 1 << 30
	spaceLifetime    = 50 * time.Millisecond
	// After stallTimeout in one operation, responses do without the disk until that operation ends.
	stallTimeout = 5 * time.Second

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
	// guard runs every operation that a request can wait for.
	guard fsutil.StallGuard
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

// writeFile does not truncate, because a concurrent writer of the file writes the same bytes. It takes over sealed,
// which is from bufferpool.
func (f *segmentFiles) writeFile(key Key, serial uint64, sealed []byte) error {
	return f.guard.Run(func() error {
		defer bufferpool.Put(sealed)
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
	})
}

func (f *segmentFiles) openFile(key Key, serial uint64) (*os.File, error) {
	var file *os.File
	if err := f.guard.Run(func() (err error) {
		file, err = os.Open(f.getPath(key, serial))
		return err
	}); err != nil {
		return nil, err
	}
	return file, nil
}

// readFile returns length bytes from bufferpool. It opens the segment's file if file is nil.
func (f *segmentFiles) readFile(key Key, serial uint64, file *os.File, length int64) ([]byte, error) {
	sealed := bufferpool.Get(int(length))
	if err := f.guard.Run(func() (err error) {
		if file == nil {
			if file, err = os.Open(f.getPath(key, serial)); err != nil {
				return err
			}
			defer file.Close()
		}
		_, err = file.ReadAt(sealed, 0)
		return err
	}); err != nil {
		return nil, err
	}
	return sealed, nil
}

// closeFile returns false if the disk has stalled.
func (f *segmentFiles) closeFile(file *os.File) bool {
	return !errors.Is(f.guard.Run(file.Close), fsutil.ErrStalled)
}

// removeFile returns false if the disk has stalled. The next process adopts or removes a file that remains otherwise.
func (f *segmentFiles) removeFile(key Key, serial uint64) bool {
	return !errors.Is(f.guard.Run(func() error { return os.Remove(f.getPath(key, serial)) }), fsutil.ErrStalled)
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

// getShortageBytes is positive while the space is low.
func (s *diskSpace) getShortageBytes() int64 {
	return min(s.totalBytes/lowSpaceDivisor, maxLowSpaceBytes) - s.freeBytes
}

func (s *diskSpace) isLow() bool { return s.getShortageBytes() > 0 }

func (s *diskSpace) getUsableBytes() int64 {
	return s.freeBytes - min(s.totalBytes/reservedDivisor, maxReservedBytes)
}

// getSpace reports no free space for a disk that cannot be measured, and the last measurement for a stalled one.
func (f *segmentFiles) getSpace() *diskSpace {
	space := f.space.Load()
	if space == nil || time.Since(space.measuredAt) > spaceLifetime {
		measured := &diskSpace{measuredAt: time.Now()}
		if errors.Is(f.guard.Run(func() (err error) {
			if err = f.createDirectory(); err == nil {
				measured.freeBytes, measured.totalBytes, err = fsutil.GetDiskSpace(f.directory)
			}
			return err
		}), fsutil.ErrStalled) {
			return cmp.Or(space, &diskSpace{})
		}
		space = measured
		f.space.Store(space)
	}
	return space
}

// IsSpaceLow reports whether the disk of directory has too little free space for a cache to grow.
func IsSpaceLow(directory string) bool {
	files := segmentFiles{directory: directory, guard: fsutil.StallGuard{Timeout: stallTimeout}}
	return files.getSpace().isLow()
}
