package names

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Package shardleader tests the whole protocol.
func TestOnlyAnswersAtCurrentCursorsAreCached(t *testing.T) {
	store, shard := New(Config{CacheBytes: 1 << 20}), &shard{hasReads: make(chan struct{})}
	defer store.Close()
	store.applyRevocations(&shard.lease, &wire.WatchNamesResponse{Cursor: &wire.NameCursor{TermId: 7, RevocationCount: 3}, DropAll: true})
	shard.lease.Renew(time.Now().Add(time.Hour))
	for cursor, isExpected := range map[*wire.NameCursor]bool{
		{TermId: 7, RevocationCount: 3}: true, {TermId: 7, RevocationCount: 4}: true,
		{TermId: 7, RevocationCount: 2}: false, {TermId: 5, RevocationCount: 4}: false, nil: false,
	} {
		name := Name{"bucket", cursor.String()}
		store.cacheObject(shard, name, &Object{}, cursor)
		if isCached := store.getCachedObject(name) != nil; isCached != isExpected {
			t.Errorf("an object read at cursor %v is cached: %v; expected %v", cursor, isCached, isExpected)
		}
	}
}
