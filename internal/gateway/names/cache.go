package names

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// entryOverheadBytes estimates the heap cost of a cached object beyond its name and encoding.
	entryOverheadBytes = 512
	// watchTimeout exceeds the leader's long poll.
	watchTimeout       = time.Second
	watchRetryInterval = 100 * time.Millisecond
)

// objectCache has only objects that exist, so that a new name needs no revocation.
type objectCache = otter.Cache[Name, cachedObject]

type cachedObject struct {
	object *Object
	// The entry is usable while lease is valid and has this version.
	lease   *nameLease
	version uint64
}

// nameLease is this gateway's permission to use one shard's cached objects. While it is valid, the shard's leader
// changes none of them before applyRevocations has dropped it.
type nameLease struct {
	syncutil.Lease
	// version increases when all of the shard's objects are dropped.
	version    atomic.Uint64
	watchStart sync.Once

	// mutex orders cache fills with revocations.
	mutex  sync.Mutex
	cursor *wire.NameCursor
}

func newObjectCache(capacity int64) *objectCache {
	return otter.Must(&otter.Options[Name, cachedObject]{
		MaximumWeight: uint64(capacity),
		Weigher: func(name Name, entry cachedObject) uint32 {
			return uint32(len(name.Bucket) + len(name.Key) + 2*proto.Size(entry.object) + entryOverheadBytes)
		},
	})
}

// getCachedObject returns nil, or an object that was current at some time during the call.
func (s *Store) getCachedObject(name Name) *Object {
	if s.cache == nil {
		return nil
	}
	entry, isCached := s.cache.GetIfPresent(name)
	if !isCached || !entry.lease.IsValid() || entry.version != entry.lease.version.Load() {
		return nil
	}
	// A renewal since the first lookup could have come with this entry's revocation.
	if current, _ := s.cache.GetEntryQuietly(name); current.Value != entry {
		return nil
	}
	return entry.object
}

// cacheObject stores an object that was read at cursor, unless its revocation may have overtaken it.
func (s *Store) cacheObject(shard *shard, name Name, object *Object, cursor *wire.NameCursor) {
	if s.cache == nil || cursor == nil {
		return
	}
	lease := &shard.lease
	// A gateway that reads no names takes no lease, so no overwrite waits for it.
	lease.watchStart.Do(func() { close(shard.hasReads) })
	// The name is part of a request, which the cache must not retain.
	name = Name{strings.Clone(name.Bucket), strings.Clone(name.Key)}
	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	if cursor.TermId == lease.cursor.GetTermId() && cursor.RevocationCount >= lease.cursor.GetRevocationCount() {
		s.cache.Set(name, cachedObject{object, lease, lease.version.Load()})
	}
}

// watchNames applies a shard's revocations and renews its lease, from the first read until the Store closes.
func (s *Store) watchNames(shard *shard) {
	select {
	case <-shard.hasReads:
	case <-s.ctx.Done():
	}
	lease, gatewayID := &shard.lease, rand.Uint64()
	for s.ctx.Err() == nil {
		// Only this goroutine writes lease.cursor.
		request := &wire.WatchNamesRequest{Shard: shard.index, GatewayId: gatewayID, Cursor: lease.cursor, Immediate: !lease.IsValid()}
		ctx, cancel := context.WithTimeout(s.ctx, watchTimeout)
		sentAt := time.Now()
		answer, err := wire.WatchNames.Call(ctx, shard.leader, request)
		cancel()
		if err != nil {
			syncutil.Sleep(s.ctx, watchRetryInterval)
			continue
		}
		s.applyRevocations(lease, answer)
		if lease.Renew(sentAt.Add(time.Duration(answer.LeaseMs) * time.Millisecond)) {
			s.leaseLapses.Inc()
		}
	}
}

func (s *Store) applyRevocations(lease *nameLease, answer *wire.WatchNamesResponse) {
	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	if answer.DropAll {
		lease.version.Add(1)
	}
	for _, name := range answer.Names {
		s.cache.Invalidate(Name{name.Bucket, name.Key})
	}
	lease.cursor = answer.Cursor
}
