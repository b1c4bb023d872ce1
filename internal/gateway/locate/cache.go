package locate

import (
	"github.com/maypok86/otter/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// locationEntryBytes estimates the heap cost of a cached location.
const locationEntryBytes = 448

// locationCache is disabled if it is nil.
type locationCache struct {
	locations *otter.Cache[crypt.FileID, *Location]
}

func newLocationCache(capacityBytes int64) *locationCache {
	if capacityBytes == 0 {
		return nil
	}
	return &locationCache{otter.Must(&otter.Options[crypt.FileID, *Location]{
		MaximumSize: int(max(capacityBytes/locationEntryBytes, 1)),
		// An eviction costs less than the start of a goroutine for it.
		Executor: func(run func()) { run() },
	})}
}

func (c *locationCache) close() {
	if c != nil {
		c.locations.StopAllGoroutines()
	}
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
