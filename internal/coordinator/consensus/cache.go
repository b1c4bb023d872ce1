package consensus

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
)

const (
	// CacheDivisor divides the memory budget into the default cache.
	CacheDivisor = 8
	// MinCacheBytes is the least Config.CacheBytes.
	MinCacheBytes = 16 << 20
	// A memory table is the cache over memTableDivisor, within limits, so that those of 80 replicas stay below the cache.
	memTableDivisor  = 256
	minMemTableBytes = 2 << 20
	maxMemTableBytes = 16 << 20
	// memTablesPerReplica are the current table, and one that is being flushed or kept for reuse.
	memTablesPerReplica = 2
)

// ChooseCacheBytes returns the default of Config.CacheBytes.
func ChooseCacheBytes(budget memorybudget.Budget) int64 {
	return max(budget.GetShare(CacheDivisor), MinCacheBytes)
}

// blockCache is the cache that a host's replicas share.
type blockCache struct {
	*pebble.Cache
	memTableBytes int64
	// extendedGroups has the IDs of the groups for which extend was called.
	extendedGroups sync.Map
}

func newBlockCache(cacheBytes int64) *blockCache {
	return &blockCache{Cache: pebble.NewCache(cacheBytes), memTableBytes: min(max(cacheBytes/memTableDivisor, minMemTableBytes), maxMemTableBytes)}
}

// extend adds room for a group's memory tables, which Pebble charges to the cache. Without it, enough replicas leave no
// room for blocks; see journal/large-catalog.md.
func (c *blockCache) extend(groupID uint32) {
	if _, isExtended := c.extendedGroups.LoadOrStore(groupID, true); !isExtended {
		c.Reserve(-memTablesPerReplica * int(c.memTableBytes))
	}
}
