package read

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
)

const (
	// A range that a gateway is asked for popularRequestCount times within a second is kept in its memory.
	popularRequestCount = 4
	// One player sends several requests for a block within a second.
	popularPlayerRequestCount = 48
	// So is a range that its owner is asked for popularForwardedCount times, which bounds that load for any number of gateways.
	popularForwardedCount = 16
)

// popularityTable counts the requests of the current second. A slot has a range's tag, the second and the count.
type popularityTable [1 << 12]atomic.Uint64

// addRequest reports whether the range that starts at offset is popular. It may lose a concurrent request.
func (t *popularityTable) addRequest(file *File, offset int64, threshold uint64) bool {
	key := (binary.BigEndian.Uint64(file.ID[8:]) + uint64(offset)) * 0x9e3779b97f4a7c15
	slot, tag := &t[key>>52], (key+uint64(time.Now().Unix()))<<8
	count := slot.Load() - tag
	if count > threshold {
		count = 0
	}
	slot.Store(tag + min(count+1, threshold))
	return count+1 >= threshold
}

// keepInMemory caches copies of the segments that an owner has sent.
func (r *Reader) keepInMemory(file *File, buffer *cache.Buffer) {
	for chunks := range buffer.Chunks.SplitAt(cache.SegmentChunks) {
		segment := copySegment(buffer, chunks)
		r.Memory.Put(file.ID, segment)
		segment.Release()
	}
}
