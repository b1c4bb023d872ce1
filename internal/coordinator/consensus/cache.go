package consensus

import (
	"math"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// The default cache is the memory over memoryDivisor. It is on the garbage-collected heap, so it can take twice that.
	memoryDivisor = 8
	// MinCacheBytes is the least Config.CacheBytes.
	MinCacheBytes = 16 << 20
	// unknownMemoryBytes stands for the memory of a system that does not report it.
	unknownMemoryBytes = 4 << 30
	// A memory table is the cache over memTableDivisor, within limits, so that those of 80 replicas stay below the cache.
	memTableDivisor  = 256
	minMemTableBytes = 2 << 20
	maxMemTableBytes = 16 << 20
	// memTablesPerReplica are the current table, and one that is being flushed or kept for reuse.
	memTablesPerReplica = 2
)

// GetMemoryBytes returns the memory of the machine, or the limit of the process's cgroup if that is lower.
func GetMemoryBytes() int64 {
	memoryBytes, err := memlimit.FromSystem()
	if err != nil {
		memoryBytes = unknownMemoryBytes
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, limit)
	}
	// The last bound is for an address space of 32 bits.
	return int64(min(memoryBytes, math.MaxInt))
}

// chooseCacheBytes returns the default of Config.CacheBytes.
func chooseCacheBytes() int64 { return max(GetMemoryBytes()/memoryDivisor, MinCacheBytes) }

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
