package gateway

import (
	"github.com/maypok86/otter/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// Locations take one part in locationShare of Config.CacheBytes. locationEntryBytes estimates the heap cost of one.
const (
	locationShare      = 8
	locationEntryBytes = 576
)

// locationCache holds file IDs and locations. A nil cache is disabled.
type locationCache struct {
	fileIDs   *otter.Cache[[32]byte, crypt.FileID]
	locations *otter.Cache[crypt.FileID, *location]
}

func newLocationCache(capacityBytes int64) *locationCache {
	if capacityBytes == 0 {
		return nil
	}
	count := int(max(capacityBytes/locationEntryBytes, 1))
	return &locationCache{
		fileIDs:   otter.Must(&otter.Options[[32]byte, crypt.FileID]{MaximumSize: count}),
		locations: otter.Must(&otter.Options[crypt.FileID, *location]{MaximumSize: count}),
	}
}

func (c *locationCache) close() {
	if c != nil {
		c.fileIDs.StopAllGoroutines()
		c.locations.StopAllGoroutines()
	}
}

// getFileID memoizes the HMAC of a content hash.
func (c *locationCache) getFileID(key *crypt.Key, sha256 [32]byte) crypt.FileID {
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

func (c *locationCache) getLocation(id crypt.FileID) *location {
	if c == nil {
		return nil
	}
	found, _ := c.locations.GetIfPresent(id)
	return found
}

// putLocation requires the shard's mutex. A delete removes the catalog's previous answer or outdates its cacheVersion, so
// isStored is never inherited across one.
func (c *locationCache) putLocation(file *location) {
	if c == nil {
		return
	}
	if entry, ok := c.locations.GetEntryQuietly(file.ID); ok {
		if previous := entry.Value; previous.IsFromCatalog && previous.cacheVersion == file.cacheVersion && previous.isStored.Load() {
			file.isStored.Store(true)
		}
	}
	c.locations.Set(file.ID, file)
}

// dropSegments removes all cached bytes of files whose tombstones were evicted, and so no longer restrict their use.
func (g *Gateway) dropSegments(ids map[crypt.FileID]bool) {
	g.reader.Memory.DropFiles(ids)
	g.reader.Disk.DropFiles(ids)
}

// dropFile removes a file's location and its segments.
func (g *Gateway) dropFile(id crypt.FileID) {
	g.reader.Disk.DropFile(id)
	if g.cache == nil {
		return
	}
	if file, ok := g.cache.locations.Invalidate(id); ok {
		g.reader.Memory.DropFile(id, file.Size)
	}
}
