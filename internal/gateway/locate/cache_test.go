package locate

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
)

func TestFullLocationCacheStaysWithinItsCapacity(t *testing.T) {
	const capacityBytes, maxHolderCount = 16 << 20, 12
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	before, cache := measureHeap(), newLocationCache(capacityBytes)
	defer cache.close()
	for index := range uint64(2 * capacityBytes / locationEntryBytes) {
		cache.putLocation(&Location{File: fetch.File{ID: sha256.Sum256(binary.AppendUvarint(nil, index)), Holders: make([]uint64, maxHolderCount)}})
	}
	if usedBytes := measureHeap() - before; usedBytes > capacityBytes || usedBytes < capacityBytes*3/4 {
		t.Errorf("%d locations take %d bytes; expected 75 to 100%% of %d", cache.locations.EstimatedSize(), usedBytes, capacityBytes)
	}
}
