package locate

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/batch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/locationindex"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// watchTimeout exceeds the leader's one-second long poll.
	watchTimeout          = 2500 * time.Millisecond
	immediateWatchTimeout = time.Second
	watchRetryInterval    = 100 * time.Millisecond
)

// shard is a Resolver's state for one catalog shard.
type shard struct {
	resolver *Resolver
	index    uint32

	lease syncutil.Lease
	// cacheVersion increases when the shard's cached locations are all dropped.
	cacheVersion atomic.Uint64
	// isLeaderUnreachable is set while requests for a new lease fail, and hasRenewalFailed also after a failed renewal.
	isLeaderUnreachable, hasRenewalFailed atomic.Bool

	tombstones *tombstoneTable
	// renewed has an element after a renewal of the lease.
	renewed chan struct{}
	// isLoaded is set after the first load of the tombstones, and needsLoad when they may have become incomplete.
	isLoaded, needsLoad atomic.Bool
	// gapCount counts the renewals that omitted deletes. A load has followed the first loadedGapCount of them.
	gapCount, loadedGapCount atomic.Uint64

	indexAssignment atomic.Pointer[indexAssignment]
	// indexTable is nil unless this gateway indexes the shard.
	indexTable   atomic.Pointer[locationindex.Table]
	indexLookups batch.Batcher[crypt.FileID, indexAnswer]

	// mutex orders cache fills with deletes.
	mutex sync.Mutex
	// epoch, deleteCount and tombstoneVersion are those of the last wire.WatchDeletesResponse. epoch is zero before the first.
	epoch                         uint32
	deleteCount, tombstoneVersion uint64
	recentDeletes                 recentDeletes
	lookups                       map[lookupKey]*pendingLookup
}

func newShard(r *Resolver, index uint32) *shard {
	s := &shard{
		resolver: r, index: index, lookups: map[lookupKey]*pendingLookup{}, renewed: make(chan struct{}, 1),
		tombstones: newTombstoneTable(retainedTombstoneCount / uint64(r.registration.ShardCount)),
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
func (s *shard) isInOutage() bool { return s.hasRenewalFailed.Load() && !s.hasLease() }

// watchDeletes applies the shard's deletes and renews the lease until the Resolver closes.
func (s *shard) watchDeletes() {
	r, gatewayID := s.resolver, rand.Uint64()
	for r.ctx.Err() == nil {
		// Only this goroutine writes epoch and deleteCount.
		request := &wire.WatchDeletesRequest{
			Shard: s.index, GatewayId: gatewayID, Epoch: s.epoch, DeleteCount: s.deleteCount, Immediate: !s.hasLease(),
		}
		timeout := watchTimeout
		if request.Immediate {
			timeout = immediateWatchTimeout
		}
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		sentAt := time.Now()
		answer, err := wire.WatchDeletes.Call(ctx, s.getLeader(), request)
		cancel()
		if err == nil {
			err = r.checkEpoch(answer.Epoch)
		}
		if s.hasRenewalFailed.Store(err != nil); err == nil {
			s.applyDeletes(answer)
			if s.lease.Renew(sentAt.Add(time.Duration(answer.LeaseMs) * time.Millisecond)) {
				r.config.Metrics.LeaseLapses.Inc()
			}
			syncutil.Notify(s.renewed)
			if s.isLeaderUnreachable.Swap(false) {
				r.config.Logger.Info("shard leader is reachable", "shard", s.index)
			}
		} else if request.Immediate && r.ctx.Err() == nil && !s.isLeaderUnreachable.Swap(true) {
			r.config.Logger.Warn("shard leader is unreachable", "shard", s.index, "error", err)
		}
		if err != nil || (answer.LeaseMs <= 0 && len(answer.Files) == 0) {
			syncutil.Sleep(r.ctx, watchRetryInterval)
		}
	}
}

func (s *shard) applyDeletes(answer *wire.WatchDeletesResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shouldDropAll := answer.DropAll || answer.Epoch != s.epoch || answer.DeleteCount < s.deleteCount
	for _, deleted := range answer.Files {
		id, err := crypt.ParseFileID(deleted.File.GetFileId())
		if err != nil {
			shouldDropAll = true
			continue
		}
		s.tombstones.add(id, tombstone{volumeID: deleted.VolumeId, generation: deleted.File.GetGeneration()})
		s.recentDeletes.addDelete(id, answer.DeleteCount)
		s.resolver.dropFile(id)
	}
	if shouldDropAll {
		s.recentDeletes = recentDeletes{firstCount: answer.DeleteCount}
		s.gapCount.Add(1)
		s.cacheVersion.Add(1)
	}
	if shouldDropAll || answer.TombstoneVersion != s.tombstoneVersion {
		s.needsLoad.Store(true)
	}
	s.epoch, s.deleteCount, s.tombstoneVersion = answer.Epoch, answer.DeleteCount, answer.TombstoneVersion
}

// isDeleted reports whether a tombstone covers a location. It does not cover a later upload of the same content.
func (s *shard) isDeleted(file *Location) bool {
	return s.tombstones.covers(file.ID, file.VolumeID, file.Generation)
}

// getCachedLocation returns a location that no applied delete has invalidated, or nil.
func (s *shard) getCachedLocation(id crypt.FileID) *Location {
	if file := s.resolver.cache.getLocation(id); file != nil && file.cacheVersion == s.cacheVersion.Load() {
		return file
	}
	return nil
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
	return file.IsFromCatalog && file != s.getCachedLocation(file.ID) && (s.epoch == 0 || !s.reflectsDeletes(file))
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
