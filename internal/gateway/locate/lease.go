package locate

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/gateway/locationindex"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// shard is a Resolver's state for one catalog shard.
type shard struct {
	resolver *Resolver
	index    uint32

	lease *lease.Holding
	// cacheVersion increases when the shard's cached locations are all dropped.
	cacheVersion atomic.Uint64

	tombstones *tombstoneTable
	// renewed has an element after a renewal of the lease.
	renewed chan struct{}
	// isLoaded is set after the first load of the tombstones, and needsLoad when they may have become incomplete.
	isLoaded, needsLoad atomic.Bool
	// loadCount counts the loads that have ended.
	loadCount atomic.Uint64
	// gapCount counts the renewals that omitted deletes. A load has followed the first loadedGapCount of them.
	gapCount, loadedGapCount atomic.Uint64

	// indexTable is nil unless this gateway indexes the shard.
	indexTable   atomic.Pointer[locationindex.Table]
	indexLookups batch.Batcher[crypt.FileID, indexAnswer]

	// mutex orders cache fills with deletes.
	mutex sync.Mutex
	// cursorID and deleteCount are those of the last wire.LeaseUpdate. cursorID is zero before the first.
	cursorID, deleteCount uint64
	recentDeletes         recentDeletes
	lookups               map[lookupKey]*pendingLookup
	// waitingReadCounts has the number of reads that wait for a lookup of each file.
	waitingReadCounts map[crypt.FileID]int
}

func newShard(r *Resolver, index uint32) *shard {
	s := &shard{
		resolver: r, index: index, lease: r.leases.GetHolding(index), lookups: map[lookupKey]*pendingLookup{}, renewed: make(chan struct{}, 1),
		waitingReadCounts: map[crypt.FileID]int{}, tombstones: newTombstoneTable(retainedTombstoneCount / uint64(r.registration.ShardCount)),
	}
	b := &s.indexLookups
	b.Call, b.Go, b.MaxSize, b.MaxDelay = s.queryIndex, r.config.StartGoroutine, wire.MaxLookupBatchSize, lookupHedgeDelay
	return s
}

func (s *shard) getLeader() link.Caller {
	return s.resolver.config.Cluster.GetLeader(wire.GetShardGroup(s.index))
}

// hasLease reports whether this gateway has applied every delete that the shard has acknowledged so far.
func (s *shard) hasLease() bool { return s.hasLeaseAt(time.Now()) }

func (s *shard) hasLeaseAt(now time.Time) bool { return s.lease.IsValidAt(now) }

// isInOutage reports whether the lease has ended and cannot be renewed.
func (s *shard) isInOutage() bool { return s.lease.HasFailed() && !s.hasLease() }

func (r *Resolver) newLeaseClient() *lease.Client {
	return lease.NewClient(lease.ClientConfig{
		Kind: lease.Files, Cluster: r.config.Cluster, ShardCount: r.registration.ShardCount, Epoch: r.registration.Epoch,
		ApplyUpdate: func(update *wire.LeaseUpdate) { r.shards[update.Shard].applyDeletes(update) },
		OnRenewal:   func(index uint32) { syncutil.Notify(r.shards[index].renewed) },
		Lapses:      r.config.Metrics.LeaseLapses, Logger: r.config.Logger,
	})
}

func (s *shard) applyDeletes(answer *wire.LeaseUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shouldDropAll := answer.DropAll || s.cursorID == 0 || answer.CursorCount < s.deleteCount
	for _, deleted := range answer.Files {
		id, err := crypt.ParseFileID(deleted.File.GetFileId())
		if err != nil {
			shouldDropAll = true
			continue
		}
		s.tombstones.add(id, tombstone{volumeID: deleted.VolumeId, generation: deleted.File.GetGeneration()})
		s.recentDeletes.addDelete(id, answer.CursorCount)
		s.resolver.dropFile(id)
	}
	if shouldDropAll {
		s.recentDeletes = recentDeletes{firstCount: answer.CursorCount}
		s.gapCount.Add(1)
		s.cacheVersion.Add(1)
	}
	if shouldDropAll || answer.CursorId != s.cursorID {
		s.needsLoad.Store(true)
	}
	s.cursorID, s.deleteCount = answer.CursorId, answer.CursorCount
}

// isDeleted reports whether a tombstone covers a location. It does not cover a later upload of the same content.
func (s *shard) isDeleted(file *Location) bool {
	return s.tombstones.covers(file.ID, file.VolumeID, file.Generation)
}

// getCachedLocation returns a location that no applied delete has invalidated, or nil.
func (s *shard) getCachedLocation(id crypt.FileID) *Location {
	if file := s.resolver.cache.getLocation(id); file != nil && file.cacheVersion == s.cacheVersion.Load() && (file.IsFromCatalog || !s.predatesLoad(file)) {
		return file
	}
	return nil
}

// predatesLoad reports whether a load may have had a location's generation as dead. A load names no file, so it cannot drop the
// location, and a later one omits the generation once its holders have removed it.
func (s *shard) predatesLoad(file *Location) bool {
	return file.loadCount != s.loadCount.Load()
}

// reflectsDeletes reports whether a catalog answer reflects every delete that this gateway has applied.
// The caller holds s.mutex.
func (s *shard) reflectsDeletes(file *Location) bool {
	return file.IsFromCatalog && file.deleteCount >= s.deleteCount && file.cacheVersion == s.cacheVersion.Load()
}

// mayPredateDelete reports whether a replica's answer is not known to reflect the deletes that this gateway has seen. A load
// omits the tombstones of files that no peer has any more, so only a holder can show that such a file exists.
func (s *shard) mayPredateDelete(file *Location) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return file.IsFromCatalog && file != s.getCachedLocation(file.ID) && (s.cursorID == 0 || !s.reflectsDeletes(file))
}

// isCurrent reports whether a catalog answer reflects every delete that has been acknowledged so far.
func (s *shard) isCurrent(file *Location) bool {
	if !s.hasLease() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reflectsDeletes(file)
}

// recordIfCurrent keeps a catalog answer that isCurrent, and reports whether it is. now is a time after its arrival.
func (s *shard) recordIfCurrent(file *Location, now time.Time) bool {
	if !s.hasLeaseAt(now) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.reflectsDeletes(file) {
		return false
	}
	s.resolver.cache.putLocation(file)
	return true
}

// cacheLocation stores a location unless a delete may have overtaken it.
func (s *shard) cacheLocation(file *Location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cacheLocationLocked(file)
}

func (s *shard) cacheLocationLocked(file *Location) {
	if s.reflectsDeletes(file) || !file.IsFromCatalog && !s.isDeleted(file) {
		s.resolver.cache.putLocation(file)
	}
}
