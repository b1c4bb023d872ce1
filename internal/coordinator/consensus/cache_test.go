package consensus

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestMemoryTablesLeaveCacheToBlocks(t *testing.T) {
	host := &Host{ctx: t.Context(), cache: newBlockCache(MinCacheBytes), config: Config{filesystem: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}}
	defer host.cache.Unref()
	value := make([]byte, 4096)
	var db *database
	// Together the replicas' memory tables exceed the cache.
	for groupID := range uint32(2 * MinCacheBytes / minMemTableBytes) {
		opened, err := host.openDatabase(groupID, databaseSuffix)
		testutil.RequireNoError(t, err)
		defer opened.Close()
		for index := range 2 * minMemTableBytes / len(value) {
			_, _ = rand.Read(value) // It never fails.
			testutil.RequireNoError(t, opened.Set(fmt.Append([]byte{firstStatePrefix}, index), value, pebble.NoSync))
		}
		testutil.RequireNoError(t, opened.Flush())
		db = opened
	}
	iterator, err := pebbleutil.NewIterator(db, nil)
	testutil.RequireNoError(t, err)
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		_, err := iterator.ValueAndErr()
		testutil.RequireNoError(t, err)
	}
	if size := host.cache.Size(); size < minMemTableBytes {
		t.Errorf("the cache has %d bytes of blocks after a scan of %d bytes; expected at least half of them", size, 2*minMemTableBytes)
	}
}
