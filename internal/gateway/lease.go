package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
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

// shard is a gateway's state for one catalog shard.
type shard struct {
	gateway *Gateway
	index   uint32
	reports *reportQueue
	writes  *writeQueue

	lease syncutil.Lease
	// cacheVersion increases when the shard's cached locations are all dropped.
	cacheVersion atomic.Uint64
	// isLeaderUnreachable is set while requests for a new lease fail.
	isLeaderUnreachable atomic.Bool

	// renewed has an element after a renewal of the lease. reloadCount increases when the tombstones may have become
	// incomplete or wrong.
	renewed     chan struct{}
	reloadCount atomic.Uint64
	// hasAskedReplicas is closed after the first round of supplementFromReplicas.
	hasAskedReplicas chan struct{}

	// mutex orders cache fills with deletes.
	mutex       sync.Mutex
	epoch       uint32
	deleteCount uint64
	// hasDeleteCount is false until the first lease.
	hasDeleteCount bool
	// tombstoneVersion is that of the last wire.WatchDeletesResponse.
	tombstoneVersion uint64
	lookups          map[lookupKey]*pendingLookup
}

func newShard(g *Gateway, index uint32) *shard {
	s := &shard{gateway: g, index: index, lookups: map[lookupKey]*pendingLookup{}, renewed: make(chan struct{}, 1), hasAskedReplicas: make(chan struct{})}
	s.reports, s.writes = newReportQueue(s), newWriteQueue(s)
	return s
}

func (s *shard) getLeader() link.Caller {
	return s.gateway.cluster.GetLeader(wire.GetShardGroup(s.index))
}

// hasLease reports whether this gateway has applied every delete that the shard has acknowledged so far.
func (s *shard) hasLease() bool { return s.hasLeaseAt(time.Now()) }

func (s *shard) hasLeaseAt(now time.Time) bool { return s.lease.IsValidAt(now) }

func (g *Gateway) countLeases() (count int64) {
	if shards := g.shards.Load(); shards != nil {
		for _, shard := range *shards {
			if shard.hasLease() {
				count++
			}
		}
	}
	return count
}

// watchDeletes applies the shard's deletes and renews the lease until the gateway closes.
func (s *shard) watchDeletes() {
	g, gatewayID := s.gateway, rand.Uint64()
	for g.ctx.Err() == nil {
		// Only this goroutine writes epoch and deleteCount.
		request := &wire.WatchDeletesRequest{
			Shard: s.index, GatewayId: gatewayID, Epoch: s.epoch, DeleteCount: s.deleteCount, Immediate: !s.hasLease(),
		}
		timeout := watchTimeout
		if request.Immediate {
			timeout = immediateWatchTimeout
		}
		ctx, cancel := context.WithTimeout(g.ctx, timeout)
		sentAt := time.Now()
		answer, err := wire.WatchDeletes.Call(ctx, s.getLeader(), request)
		cancel()
		if err == nil {
			s.applyDeletes(answer)
			s.lease.Renew(sentAt.Add(time.Duration(answer.LeaseMs) * time.Millisecond))
			syncutil.Notify(s.renewed)
			if s.isLeaderUnreachable.Swap(false) {
				g.logger.Info("shard leader is reachable", "shard", s.index)
			}
		} else if request.Immediate && g.ctx.Err() == nil && !s.isLeaderUnreachable.Swap(true) {
			g.logger.Warn("shard leader is unreachable; reads bypass the cache", "shard", s.index, "error", err)
		}
		if err != nil || (answer.LeaseMs <= 0 && len(answer.Files) == 0) {
			syncutil.Sleep(g.ctx, watchRetryInterval)
		}
	}
}

func (s *shard) applyDeletes(answer *wire.WatchDeletesResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shouldDropAll := answer.DropAll || answer.Epoch != s.epoch || answer.DeleteCount < s.deleteCount
	directoryEpoch := s.gateway.cluster.GetDirectory().GetEpoch()
	for _, deleted := range answer.Files {
		id, err := crypt.ParseFileID(deleted.File.GetFileId())
		if err != nil {
			shouldDropAll = true
			continue
		}
		s.gateway.dropFile(id)
		s.gateway.tombstones.addRecord(tombstoneRecord{tombstoneKey{directoryEpoch, id, deleted.VolumeId}, deleted.File.GetGeneration()}, true)
	}
	if shouldDropAll {
		s.cacheVersion.Add(1)
	}
	if len(answer.Files) > 0 {
		syncutil.Notify(s.gateway.tombstonesChanged)
	}
	if shouldDropAll || answer.TombstoneVersion != s.tombstoneVersion {
		s.reloadCount.Add(1)
	}
	s.epoch, s.deleteCount, s.tombstoneVersion = answer.Epoch, answer.DeleteCount, answer.TombstoneVersion
	s.hasDeleteCount = true
}

// isDeleted reports whether a tombstone covers a location. It does not cover a later upload of the same content.
func (s *shard) isDeleted(file *location) bool {
	return s.gateway.tombstones.coversGeneration(file.ID, file.VolumeID, file.Generation)
}

// getCachedLocation returns a location that no applied delete has invalidated, or nil.
func (s *shard) getCachedLocation(id crypt.FileID) *location {
	if file := s.gateway.cache.getLocation(id); file != nil && file.cacheVersion == s.cacheVersion.Load() {
		return file
	}
	return nil
}

// reflectsDeletes reports whether a catalog answer reflects every delete that this gateway has applied.
// The caller holds s.mutex.
func (s *shard) reflectsDeletes(file *location) bool {
	return file.IsFromCatalog && file.deleteCount >= s.deleteCount && file.cacheVersion == s.cacheVersion.Load()
}

// mayPredateDelete reports whether a replica's answer is not known to reflect the deletes that this gateway has seen. A load
// omits the tombstones of files that no peer has any more, so only a holder can show that such a file exists.
func (s *shard) mayPredateDelete(file *location) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return file.IsFromCatalog && file != s.getCachedLocation(file.ID) && (!s.hasDeleteCount || !s.reflectsDeletes(file))
}

// isCurrent reports whether a catalog answer reflects every delete that has been acknowledged so far.
func (s *shard) isCurrent(file *location) bool {
	if !s.hasLease() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reflectsDeletes(file)
}

// recordIfCurrent keeps a catalog answer that isCurrent, and reports whether it is. now is a time after its arrival.
func (s *shard) recordIfCurrent(file *location, now time.Time) bool {
	if !s.hasLeaseAt(now) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.reflectsDeletes(file) {
		return false
	}
	s.gateway.cache.putLocation(file)
	return true
}

// cacheLocation stores a location unless a delete may have overtaken it.
func (s *shard) cacheLocation(file *location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cacheLocationLocked(file)
}

func (s *shard) cacheLocationLocked(file *location) {
	if !file.IsFromCatalog || s.reflectsDeletes(file) {
		s.gateway.cache.putLocation(file)
	}
}
