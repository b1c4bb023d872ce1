package names

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Package shardleader tests the whole protocol.
func TestOnlyAnswersAtCurrentCursorsAreCached(t *testing.T) {
	cache := newObjectCache(Config{CacheBytes: 1 << 20}, 1, nil)
	defer cache.entries.StopAllGoroutines()
	cache.applyRevocations(&wire.LeaseUpdate{CursorId: 7, CursorCount: 3, DropAll: true})
	for cursor, isExpected := range map[*wire.NameCursor]bool{
		{SequenceId: 7, RevocationCount: 3}: true, {SequenceId: 7, RevocationCount: 4}: true,
		{SequenceId: 7, RevocationCount: 2}: false, {SequenceId: 5, RevocationCount: 4}: false, nil: false,
	} {
		name := Name{"bucket", cursor.String()}
		cache.putObject(0, name, &Object{}, cursor)
		if _, isCached := cache.entries.GetIfPresent(name); isCached != isExpected {
			t.Errorf("an object read at cursor %v is cached: %v; expected %v", cursor, isCached, isExpected)
		}
	}
}
