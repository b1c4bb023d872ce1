package cache

import (
	"github.com/maypok86/otter/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// bufferOverheadBytes estimates the heap cost of an entry beside its data.
const bufferOverheadBytes = 192

type memoryKey struct {
	id     crypt.FileID
	chunks crypt.ChunkRange
}

// Memory holds whole and partial segments. A nil Memory is empty.
type Memory struct {
	buffers *otter.Cache[memoryKey, *Buffer]
}

// NewMemory returns a cache of capacityBytes, or nil if that is 0.
func NewMemory(capacityBytes int64) *Memory {
	if capacityBytes == 0 {
		return nil
	}
	return &Memory{otter.Must(&otter.Options[memoryKey, *Buffer]{
		MaximumWeight:    uint64(capacityBytes),
		Weigher:          func(_ memoryKey, buffer *Buffer) uint32 { return uint32(cap(buffer.Data)) + bufferOverheadBytes },
		OnAtomicDeletion: func(event otter.DeletionEvent[memoryKey, *Buffer]) { event.Value.Release() },
	})}
}

// Get returns a reference to a buffer that includes chunks, which lie within one segment, or nil.
func (m *Memory) Get(id crypt.FileID, fileSize int64, chunks crypt.ChunkRange) *Buffer {
	if m == nil {
		return nil
	}
	whole := chunks.ExtendTo(SegmentChunks, fileSize)
	buffer, ok := m.buffers.GetIfPresent(memoryKey{id, whole})
	if !ok && chunks != whole {
		buffer, ok = m.buffers.GetIfPresent(memoryKey{id, chunks})
	}
	if !ok || !buffer.TryRetain() {
		return nil
	}
	return buffer
}

// Contains reports whether Get would find chunks. It counts as no access.
func (m *Memory) Contains(id crypt.FileID, fileSize int64, chunks crypt.ChunkRange) bool {
	if m == nil {
		return false
	}
	whole := chunks.ExtendTo(SegmentChunks, fileSize)
	_, ok := m.buffers.GetEntryQuietly(memoryKey{id, whole})
	if !ok && chunks != whole {
		_, ok = m.buffers.GetEntryQuietly(memoryKey{id, chunks})
	}
	return ok
}

// Put adds a buffer within one segment. The caller keeps its own reference.
func (m *Memory) Put(id crypt.FileID, buffer *Buffer) {
	if m != nil && buffer.TryRetain() {
		m.buffers.Set(memoryKey{id, buffer.Chunks}, buffer)
	}
}

// DropFile removes a file's whole segments. Partial ones wait for eviction.
func (m *Memory) DropFile(id crypt.FileID, fileSize int64) {
	if m != nil {
		for chunks := range crypt.CoverBytes(0, fileSize).SplitAt(SegmentChunks) {
			m.buffers.Invalidate(memoryKey{id, chunks})
		}
	}
}

// GetBytes returns the size of the cached buffers.
func (m *Memory) GetBytes() int64 {
	if m == nil {
		return 0
	}
	return int64(m.buffers.WeightedSize())
}

// Close stops the cache's goroutines.
func (m *Memory) Close() {
	if m != nil {
		m.buffers.StopAllGoroutines()
	}
}
