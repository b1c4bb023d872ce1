// Package cache stores verified segments of files: plaintext in memory, and ciphertext on disk.
//
// A segment is a function of its file's content, so it never becomes wrong. The caller establishes that a file exists
// before it uses one. The disk is not trusted: every read from it is authenticated, and nothing is synced.
// All methods are safe for concurrent use.
package cache

import (
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// A segment is an aligned part of a file, and the unit of caching.
const (
	SegmentChunks = 4
	SegmentBytes  = SegmentChunks * crypt.ChunkSize
)

// Key names a whole segment.
type Key struct {
	ID    crypt.FileID
	Index int64
}

// GetKey returns the key of the segment that has the first of chunks.
func GetKey(id crypt.FileID, chunks crypt.ChunkRange) Key {
	return Key{id, chunks.First / SegmentChunks}
}

// Buffer is the authenticated plaintext of consecutive chunks. Data is immutable once shared, and is recycled when the
// last reference is released. A reference that is never released is left to the garbage collector.
type Buffer struct {
	Chunks crypt.ChunkRange
	Data   []byte
	// IsHashed is set once Data was part of a whole read that had the expected SHA-256.
	IsHashed       atomic.Bool
	referenceCount atomic.Int32
}

// NewBuffer takes over data, which may go to bufferpool.Put, and returns the first reference.
func NewBuffer(chunks crypt.ChunkRange, data []byte) *Buffer {
	buffer := &Buffer{Chunks: chunks, Data: data}
	buffer.referenceCount.Store(1)
	return buffer
}

// TryRetain adds a reference, unless the last one was released.
func (b *Buffer) TryRetain() bool {
	for {
		count := b.referenceCount.Load()
		if count == 0 || b.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// Release ends one reference.
func (b *Buffer) Release() {
	if b.referenceCount.Add(-1) == 0 {
		bufferpool.Put(b.Data)
	}
}

// SliceBytes returns the part of the buffer that lies in a byte range of the file, which must overlap it.
func (b *Buffer) SliceBytes(offset, length int64) []byte {
	start := b.Chunks.GetPlainOffset()
	return b.Data[max(offset-start, 0):min(offset+length-start, int64(len(b.Data)))]
}
