package names

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// entryOverheadBytes estimates the heap cost of a cached object beyond its name and encoding.
	entryOverheadBytes = 512
	// The leases are no longer renewed after a leaseIdleTimeout without a read.
	leaseIdleTimeout = time.Minute
)

// objectCache has only objects that exist, so that a new name needs no revocation. A nil cache is disabled.
type objectCache struct {
	entries *otter.Cache[Name, cachedObject]
	leases  *lease.Client
	shards  []cachedShard
	// hasReads is set by each read. readsResumed has an element after it was.
	hasReads     atomic.Bool
	readsResumed chan struct{}
}

type cachedObject struct {
	object *Object
	// The entry is usable while the lease of shard is valid, and shard has this version.
	shard   *cachedShard
	version uint64
}

// cachedShard is the state of one shard's cached objects. While lease is valid, the shard's leader changes none of them before
// applyRevocations has dropped it.
type cachedShard struct {
	lease *lease.Holding
	// version increases when all of the shard's objects are dropped.
	version atomic.Uint64

	// mutex orders cache fills with revocations.
	mutex  sync.Mutex
	cursor lease.Cursor
}

func newObjectCache(config Config, shardCount uint32, lapses prometheus.Counter) *objectCache {
	c := &objectCache{shards: make([]cachedShard, shardCount), readsResumed: make(chan struct{}, 1)}
	c.entries = otter.Must(&otter.Options[Name, cachedObject]{
		MaximumWeight: uint64(config.CacheBytes),
		Weigher: func(name Name, entry cachedObject) uint32 {
			return uint32(len(name.Bucket) + len(name.Key) + 2*proto.Size(entry.object) + entryOverheadBytes)
		},
		// An eviction costs less than the start of a goroutine for it.
		Executor: func(run func()) { run() },
	})
	c.leases = lease.NewClient(lease.ClientConfig{
		Kind: lease.Names, Cluster: config.Cluster, ShardCount: shardCount, CacheCapacity: uint64(config.CacheBytes) / entryOverheadBytes / uint64(shardCount),
		// The leases of files report the same failures.
		ApplyUpdate: c.applyRevocations, Lapses: lapses, Logger: slog.New(slog.DiscardHandler),
	})
	for index := range shardCount {
		c.shards[index].lease = c.leases.GetHolding(index)
	}
	return c
}

// run renews the leases while names are being read, until ctx ends. An idle gateway so costs the coordinators nothing.
func (c *objectCache) run(ctx context.Context) {
	defer c.entries.StopAllGoroutines()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.readsResumed:
		}
		if !c.hasReads.Load() {
			continue
		}
		renewalContext, cancel := context.WithCancel(ctx)
		var renewals sync.WaitGroup
		renewals.Go(func() { c.leases.Run(renewalContext) })
		for c.hasReads.Swap(false) && syncutil.Sleep(ctx, leaseIdleTimeout) {
			continue
		}
		cancel()
		renewals.Wait()
	}
}

func (c *objectCache) noteRead() {
	if c != nil && !c.hasReads.Load() && !c.hasReads.Swap(true) {
		syncutil.Notify(c.readsResumed)
	}
}

// getObject returns nil, or an object that was current at some time during the call.
func (c *objectCache) getObject(name Name) *Object {
	if c == nil {
		return nil
	}
	c.noteRead()
	entry, isCached := c.entries.GetIfPresent(name)
	if !isCached || !entry.shard.lease.IsValid() || entry.version != entry.shard.version.Load() {
		return nil
	}
	// A renewal since the first lookup could have come with this entry's revocation.
	if current, _ := c.entries.GetEntryQuietly(name); current.Value != entry {
		return nil
	}
	return entry.object
}

// putObject stores an object that was read at cursor, unless its revocation may have overtaken it. It reports whether the
// object is stored under a valid lease, and so is current.
func (c *objectCache) putObject(shardIndex uint32, name Name, object *Object, cursor *wire.NameCursor) (isCurrent bool) {
	if c.noteRead(); c == nil || cursor == nil {
		return false
	}
	shard := &c.shards[shardIndex]
	// The name is part of a request, which the cache must not retain.
	name = Name{strings.Clone(name.Bucket), strings.Clone(name.Key)}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if cursor.SequenceId != shard.cursor.ID || cursor.RevocationCount < shard.cursor.Count {
		return false
	}
	c.entries.Set(name, cachedObject{object, shard, shard.version.Load()})
	// The mutex excludes a renewal that comes with the object's revocation, or with another sequence.
	return shard.lease.IsValid()
}

func (c *objectCache) applyRevocations(update *wire.LeaseUpdate) {
	shard := &c.shards[update.Shard]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if update.DropAll {
		shard.version.Add(1)
	}
	for _, name := range update.Names {
		c.entries.Invalidate(Name{name.Bucket, name.Key})
	}
	shard.cursor = lease.Cursor{ID: update.CursorId, Count: update.CursorCount}
}
