package locate

import (
	"github.com/maypok86/otter/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// locationEntryBytes estimates the heap cost of a cached location.
const locationEntryBytes = 576

// locationCache holds file IDs and locations. A nil cache is disabled.
type locationCache struct {
	fileIDs   *otter.Cache[[32]byte, crypt.FileID]
	locations *otter.Cache[crypt.FileID, *Location]
}

func newLocationCache(capacityBytes int64) *locationCache {
	if capacityBytes == 0 {
		return nil
	}
	count := int(max(capacityBytes/locationEntryBytes, 1))
	return &locationCache{
		fileIDs:   otter.Must(&otter.Options[[32]byte, crypt.FileID]{MaximumSize: count}),
		locations: otter.Must(&otter.Options[crypt.FileID, *Location]{MaximumSize: count}),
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

func (c *locationCache) getLocation(id crypt.FileID) *Location {
	if c == nil {
		return nil
	}
	found, _ := c.locations.GetIfPresent(id)
	return found
}

// putLocation requires the shard's mutex.
func (c *locationCache) putLocation(file *Location) {
	if c != nil {
		c.locations.Set(file.ID, file)
	}
}

// dropFile removes a file's location and its cached content.
func (r *Resolver) dropFile(id crypt.FileID) {
	var cached *Location
	if r.cache != nil {
		cached, _ = r.cache.locations.Invalidate(id)
	}
	r.config.OnDelete(id, cached)
}
