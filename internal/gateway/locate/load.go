package locate

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// retainedTombstoneCount is the sum of the shards' tombstoneTable.retainedCount.
	retainedTombstoneCount = 1 << 17
	// reloadInterval covers aborted uploads, which are not among a shard's deletes.
	reloadInterval = 10 * time.Minute
	// loadPageTimeout bounds a call's time without progress, and outlasts a leader election.
	loadPageTimeout = 4500 * time.Millisecond
)

// isConfirmed reports whether the Resolver answers for the shard. It never becomes false again.
func (s *shard) isConfirmed() bool {
	return s.isLoaded.Load() || s.resolver.registration.SkipsConfirmation
}

// hasGap reports whether the tombstones lack deletes that the lease has omitted.
func (s *shard) hasGap() bool { return s.loadedGapCount.Load() != s.gapCount.Load() }

// waitForLoad reports whether the shard's first load ends soon.
func (s *shard) waitForLoad(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, loadWaitTimeout)
	defer cancel()
	for !s.isLoaded.Load() {
		if s.isInOutage() || !syncutil.Sleep(ctx, statePollInterval) {
			return false
		}
	}
	return true
}

// keepTombstonesLoaded runs until the Resolver closes. A load follows a renewal of the lease, so each delete is in the load or
// arrives with a later renewal.
func (s *shard) keepTombstonesLoaded() {
	var reloadTime time.Time
	// Only a load lets the table evict, so one also follows when its additionCount reaches reloadAdditionCount.
	var reloadAdditionCount uint64
	for {
		select {
		case <-s.renewed:
		case <-s.resolver.ctx.Done():
			return
		}
		additionCount, _ := s.tombstones.getCounts()
		if !s.needsLoad.Swap(false) && time.Now().Before(reloadTime) && additionCount < reloadAdditionCount {
			continue
		}
		if err := s.loadTombstones(); err != nil {
			s.needsLoad.Store(true)
			s.resolver.config.Logger.Debug("tombstones were not loaded", "shard", s.index, "error", err)
			continue
		}
		if !s.isLoaded.Swap(true) {
			s.resolver.loadedShardCount.Add(1)
		}
		additionCount, entryCount := s.tombstones.getCounts()
		// The random part keeps the gateways that a failover has made load together from doing so again.
		reloadTime, reloadAdditionCount = time.Now().Add(reloadInterval/2+rand.N(reloadInterval/2)), additionCount+max(entryCount, s.tombstones.retainedCount)
	}
}

// loadTombstones adds the dead generations that a holder has not removed and, after a gap, the latest deletes.
func (s *shard) loadTombstones() error {
	request, gapCount := &wire.ListDeadCopiesRequest{Shard: s.index}, s.gapCount.Load()
	followsGap := gapCount != s.loadedGapCount.Load()
	if followsGap {
		request.RecentDeleteCount = s.tombstones.retainedCount
	}
	loaded := deadCopies{}
	s.tombstones.beginLoad()
	for isFirst := true; isFirst || len(request.Cursor) > 0; isFirst = false {
		ctx, cancel := link.WithProgressTimeout(s.resolver.ctx, loadPageTimeout)
		page, err := wire.ListDeadCopies.Call(ctx, s.getLeader(), request)
		cancel()
		if err == nil {
			err = errors.Join(s.resolver.addTombstones(page.Tombstones), loaded.addPage(page))
		}
		if err != nil {
			return err
		}
		request.Cursor = page.NextCursor
	}
	s.tombstones.finishLoad(loaded)
	if s.loadCount.Add(1); followsGap {
		// A search during the gap may have found a deleted file that its holders have removed since, so that the load omits it.
		s.cacheVersion.Add(1)
		s.loadedGapCount.Store(gapCount)
	}
	return nil
}

func (r *Resolver) addTombstones(messages []*wire.Tombstone) error {
	for _, message := range messages {
		id, added, err := decodeTombstone(message)
		if err != nil {
			return link.Errorf(link.CodeInvalid, "%w", err)
		}
		r.getShard(id).addTombstone(id, added)
	}
	return nil
}

func (s *shard) addTombstone(id crypt.FileID, added tombstone) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tombstones.add(id, added) {
		s.resolver.dropFile(id)
	}
}
