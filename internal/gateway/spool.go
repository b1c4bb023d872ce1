package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
)

const spoolFilePrefix = "spool-"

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
	f.size += int64(len(data))
	return nil
}

func (f *spoolFile) remove() {
	// The data is temporary, and the next start removes a file that remains.
	_ = f.file.Close()
	_ = os.Remove(f.file.Name())
	f.spool.space.release(f.reservedBytes)
}
