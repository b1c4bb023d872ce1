package read

import (
	"io"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// A response holds at most unbudgetedBytes outside every budget, which is about what its request costs anyway.
	unbudgetedBytes = 16 << 10
	// Segments from the disk leave half of sendMemoryBytes to the responses of one chunk.
	sendMemoryBytes = 256 << 20
	// readAheadClient holds the memory of all read-ahead, which waits for no client.
	readAheadClient fairshare.Client = 1
)

// tryAcquireMemory reserves size bytes for a response that waits in memory, until it is closed.
func (c *Content) tryAcquireMemory(size int64) bool {
	switch {
	case size <= unbudgetedBytes:
	case size <= crypt.ChunkSize && c.reader.SendMemory.TryAcquire(c.client, size):
		c.sendBytes = size
	default:
		return c.tryAcquireResponseMemory(size)
	}
	return true
}

// writePiece writes the response's bytes of p. A write blocks for as long as its client takes, so a segment is loaded
// from the disk only if the send memory has room for it.
func (c *Content) writePiece(writer io.Writer, p piece) (writtenBytes int, err error) {
	if p.buffer != nil {
		return writer.Write(p.buffer.SliceBytes(c.Offset, c.Length))
	}
	memory := &c.reader.SendMemory
	if !memory.TryAcquireWithin(c.client, cache.SegmentBytes, memory.Limit/2) {
		return c.writeSlices(writer, p)
	}
	defer memory.Release(c.client, cache.SegmentBytes)
	buffer, err := c.readPinned(p)
	if err != nil {
		return 0, err
	}
	defer buffer.Release()
	return writer.Write(buffer.SliceBytes(c.Offset, c.Length))
}

// writeSlices is writePiece with unbudgetedBytes of memory. It reads each chunk again for each slice of that size.
func (c *Content) writeSlices(writer io.Writer, p piece) (writtenBytes int, err error) {
	slice := bufferpool.Get(unbudgetedBytes)
	defer bufferpool.Put(slice)
	start, end := max(c.Offset, p.chunks.GetPlainOffset()), min(c.Offset+c.Length, p.chunks.End*crypt.ChunkSize)
	for offset := start; offset < end; offset = start + int64(writtenBytes) {
		p.chunks = crypt.CoverBytes(offset, 1)
		buffer, err := c.readPinned(p)
		if err != nil {
			return writtenBytes, err
		}
		length := copy(slice, buffer.SliceBytes(offset, end-offset))
		buffer.Release()
		count, err := writer.Write(slice[:length])
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
