package gateway

import (
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/selwyn-commons/holdfast/internal/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// segmentChunks is the unit of caching and of streaming: 1 MiB of a file, aligned.
	segmentChunks = wire.PartSize / crypt.SealedChunkSize
	segmentBytes  = segmentChunks * crypt.ChunkSize

	// Locations take one part in locationShare of the cache. The sizes estimate the heap cost of an entry.
	locationShare        = 8
	locationEntryBytes   = 576
	segmentOverheadBytes = 192
	// A response above one part in cacheableShare of the cache is not cached.
	cacheableShare = 4
)

// chunkRange is the chunks from first up to, and excluding, end.
type chunkRange struct{ first, end int64 }

// coverBytes returns the chunks that hold a byte range. The empty file's range is its one chunk.
func coverBytes(offset, length int64) chunkRange {
	return chunkRange{offset / crypt.ChunkSize, (offset+max(length, 1)-1)/crypt.ChunkSize + 1}
}

// getPrefix returns the start of r up to the next multiple of alignment.
func (r chunkRange) getPrefix(alignment int64) chunkRange {
	return chunkRange{r.first, min(r.end, (r.first/alignment+1)*alignment)}
}

func (r chunkRange) countChunks() int64 { return r.end - r.first }

func (r chunkRange) getPlainOffset() int64 { return r.first * crypt.ChunkSize }

func (r chunkRange) getPlainLength(fileSize int64) int64 {
	return min(fileSize, r.end*crypt.ChunkSize) - r.getPlainOffset()
}

func (r chunkRange) getSealedOffset() int64 { return r.first * crypt.SealedChunkSize }

func (r chunkRange) getSealedLength(fileSize int64) int64 {
	return r.getPlainLength(fileSize) + r.countChunks()*(crypt.SealedChunkSize-crypt.ChunkSize)
}

// getSegmentChunks returns the chunks of a file's segment, which are also those of its part with that index.
func getSegmentChunks(index, fileSize int64) chunkRange {
	return chunkRange{index * segmentChunks, crypt.CountChunks(fileSize)}.getPrefix(segmentChunks)
}

func countSegments(fileSize int64) int64 {
	return (crypt.CountChunks(fileSize) + segmentChunks - 1) / segmentChunks
}

// segment is decrypted, authenticated chunks within one aligned segment. Its data is immutable.
type segment struct {
	chunks chunkRange
	data   []byte
	// isHashed is set once data was part of a whole read whose SHA-256 matched.
	isHashed atomic.Bool
	// isPooled marks a segment that one response owns, because it is not cached.
	isPooled bool
}

func newSegment(file *location, chunks chunkRange) *segment {
	return &segment{chunks: chunks, data: make([]byte, chunks.getPlainLength(file.size))}
}

func newPooledSegment(file *location, chunks chunkRange) *segment {
	return &segment{chunks: chunks, data: bufferpool.Get(int(chunks.getPlainLength(file.size))), isPooled: true}
}

// recycleData ends the use of a pooled segment. It does nothing for any other.
func (s *segment) recycleData() {
	if s.isPooled {
		bufferpool.Put(s.data)
		s.data = nil
	}
}

// sliceBytes returns the part of the segment that lies in a byte range of the file.
func (s *segment) sliceBytes(offset, length int64) []byte {
	start := s.chunks.getPlainOffset()
	return s.data[max(offset-start, 0):min(offset+length-start, int64(len(s.data)))]
}

type segmentKey struct {
	id     crypt.FileID
	chunks chunkRange
}

// cache holds file IDs, locations and segments. Only a location can become wrong: the others are functions of the
// content. A nil cache is disabled.
type cache struct {
	fileIDs          *otter.Cache[[32]byte, crypt.FileID]
	locations        *otter.Cache[crypt.FileID, *location]
	segments         *otter.Cache[segmentKey, *segment]
	maxResponseBytes int64
}

func newCache(capacity int64) *cache {
	if capacity == 0 {
		return nil
	}
	locationCount := int(max(capacity/locationShare/locationEntryBytes, 1))
	return &cache{
		fileIDs:   otter.Must(&otter.Options[[32]byte, crypt.FileID]{MaximumSize: locationCount}),
		locations: otter.Must(&otter.Options[crypt.FileID, *location]{MaximumSize: locationCount}),
		segments: otter.Must(&otter.Options[segmentKey, *segment]{
			MaximumWeight: uint64(capacity - capacity/locationShare),
			Weigher:       func(_ segmentKey, s *segment) uint32 { return uint32(len(s.data)) + segmentOverheadBytes },
		}),
		maxResponseBytes: capacity / cacheableShare,
	}
}

func (c *cache) close() {
	if c != nil {
		c.fileIDs.StopAllGoroutines()
		c.locations.StopAllGoroutines()
		c.segments.StopAllGoroutines()
	}
}

func (c *cache) getBodyBytes() int64 {
	if c == nil {
		return 0
	}
	return int64(c.segments.WeightedSize())
}

// getFileID memoizes the HMAC of a content hash.
func (c *cache) getFileID(key *crypt.Key, sha256 [32]byte) crypt.FileID {
	if c == nil {
		return key.ComputeFileID(sha256)
	}
	id, ok := c.fileIDs.GetIfPresent(sha256)
	if !ok {
		id = key.ComputeFileID(sha256)
		c.fileIDs.Set(sha256, id)
	}
	return id
}

func (c *cache) getLocation(id crypt.FileID) *location {
	if c == nil {
		return nil
	}
	found, _ := c.locations.GetIfPresent(id)
	return found
}

func (c *cache) putLocation(file *location) {
	if c != nil {
		c.locations.Set(file.id, file)
	}
}

// getSegment returns a cached segment that includes chunks, which lie within one aligned segment, or nil.
func (c *cache) getSegment(file *location, chunks chunkRange) *segment {
	if c == nil {
		return nil
	}
	whole := getSegmentChunks(chunks.first/segmentChunks, file.size)
	found, ok := c.segments.GetIfPresent(segmentKey{file.id, whole})
	if !ok && chunks != whole {
		found, _ = c.segments.GetIfPresent(segmentKey{file.id, chunks})
	}
	return found
}

func (c *cache) acceptsResponse(length int64) bool { return c != nil && length <= c.maxResponseBytes }

func (c *cache) putSegment(id crypt.FileID, s *segment) { c.segments.Set(segmentKey{id, s.chunks}, s) }

// dropFile removes a file's location and whole segments. Other segments are unreachable without the location,
// and wait for eviction.
func (c *cache) dropFile(id crypt.FileID) {
	if c == nil {
		return
	}
	if file, ok := c.locations.Invalidate(id); ok {
		for index := range countSegments(file.size) {
			c.segments.Invalidate(segmentKey{id, getSegmentChunks(index, file.size)})
		}
	}
}
