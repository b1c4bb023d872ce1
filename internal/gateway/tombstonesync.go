package gateway

// The tombstones follow the catalog. Deletes arrive with the lease. Whenever some may have been missed or undone, as at a
// start and in each term, the gateway loads the dead generations that holders still have, and revokes the tombstones
// of live ones. A rollback may go undetected, but it always begins a term.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// minTombstoneSyncInterval lets successive deletes share a sync and a lookup.
	minTombstoneSyncInterval = 100 * time.Millisecond
	// tombstoneReloadInterval covers aborted uploads, which are not among a shard's deletes.
	tombstoneReloadInterval = 10 * time.Minute
	// replicaLoadDelay lets the running peers reconnect first, whose records may show a delete that a replica has missed.
	replicaLoadDelay   = 6 * time.Second
	replicaPageTimeout = 5 * time.Second
)

// syncTombstoneFile makes new records durable until the gateway closes, and once more then.
func (g *Gateway) syncTombstoneFile() {
	for hasFailed, isClosed := false, false; !isClosed; syncutil.Sleep(g.ctx, minTombstoneSyncInterval) {
		select {
		case <-g.tombstonesChanged:
		case <-g.ctx.Done():
			isClosed = true
		}
		err := g.tombstones.syncFile()
		if err != nil && !hasFailed {
			g.logger.Warn("the latest tombstones are only in memory", "error", err)
		}
		hasFailed = err != nil
	}
}

// syncTombstones runs until the gateway closes. A pass follows each renewal of the lease, and each registration.
func (s *shard) syncTombstones(shardCount uint32) {
	g, log := s.gateway, s.gateway.tombstones
	// The records from reloadIndex on arrived after the last change of reloadCount.
	var reloadCount, reloadIndex, uncheckedIndex, loadReceipt uint64
	var loadedAt time.Time
	for ; ; syncutil.Sleep(g.ctx, minTombstoneSyncInterval) {
		select {
		case <-s.renewed:
		case <-g.ctx.Done():
			return
		}
		if current := s.reloadCount.Load(); current != reloadCount {
			_, reloadIndex = log.listRecords(0, math.MaxInt)
			reloadCount, uncheckedIndex, loadedAt = current, 0, time.Time{}
		}
		// Only a load lets the log evict.
		if s.needsLoad() || time.Since(loadedAt) > tombstoneReloadInterval || log.getReceiptCount()-loadReceipt > uint64(max(log.retainedCount, log.countRecords())) {
			if err := s.loadTombstones(shardCount); err != nil {
				g.logger.Debug("tombstones were not loaded", "shard", s.index, "error", err)
			} else {
				loadedAt, loadReceipt = time.Now(), log.getReceiptCount()
			}
		}
		records, nextIndex := log.listRecords(uncheckedIndex, math.MaxInt)
		if err := s.revokeLiveTombstones(records, shardCount, uncheckedIndex < reloadIndex); err != nil {
			g.logger.Debug("tombstones were not compared with the catalog", "shard", s.index, "error", err)
		} else {
			uncheckedIndex = nextIndex
		}
	}
}

// loadTombstones adds the tombstones that the shard needs. A leader of an earlier release lists none.
func (s *shard) loadTombstones(shardCount uint32) error {
	g := s.gateway
	start, startReceipt := g.beginLoad(), g.tombstones.getReceiptCount()
	for request := (&wire.ListDeadCopiesRequest{Shard: s.index}); ; {
		page, err := callLeader(g.ctx, s, wire.ListDeadCopies, request)
		if err == nil {
			err = g.addTombstones(page.Tombstones, true)
		}
		if err != nil && link.GetCode(err) != link.CodeInvalid {
			return err
		}
		if len(page.GetNextCursor()) == 0 {
			g.tombstones.finishLoad(s.index, shardCount, startReceipt)
			g.markLoaded(s.index, start)
			return nil
		}
		request = &wire.ListDeadCopiesRequest{Shard: s.index, Cursor: page.NextCursor}
	}
}

// supplementFromReplicas adds the tombstones of the running replicas to a disk that may be old, so that the reads which those
// permit continue after they stop. It returns once the shard is loaded or supplemented, or the gateway closes.
func (s *shard) supplementFromReplicas() {
	g, supplementTime := s.gateway, time.Now().Add(replicaLoadDelay)
	finishRound := sync.OnceFunc(func() { close(s.hasAskedReplicas) })
	defer finishRound()
	for hasCopied := false; syncutil.Sleep(g.ctx, tombstoneRetryInterval); finishRound() {
		state, isDue := s.getTombstoneState(), !time.Now().Before(supplementTime)
		if state == tombstonesLoaded || hasCopied && state > tombstonesUnconfirmed {
			return
		}
		// The first copy does not await supplementTime, because public reads and a confirmed disk do not.
		if state < tombstonesUnconfirmed || hasCopied && !isDue {
			continue
		}
		start := g.beginLoad()
		if s.copyFromReplicas() {
			if hasCopied = true; isDue {
				g.supplementMark(s.index, start)
			}
		}
	}
}

// copyFromReplicas reports whether some replica has sent all of its tombstones.
func (s *shard) copyFromReplicas() bool {
	var hasSource atomic.Bool
	var copies sync.WaitGroup
	for _, replica := range s.gateway.cluster.ListReplicas(wire.GetShardGroup(s.index)) {
		copies.Go(func() {
			if s.copyReplicaTombstones(replica) == nil {
				hasSource.Store(true)
			}
		})
	}
	copies.Wait()
	return hasSource.Load()
}

// copyReplicaTombstones fails for a coordinator of an earlier release.
func (s *shard) copyReplicaTombstones(replica link.Caller) error {
	for cursor := []byte(nil); ; {
		ctx, cancel := context.WithTimeout(s.gateway.ctx, replicaPageTimeout)
		page, err := wire.ListReplicaDeadCopies.Call(ctx, replica, &wire.ListDeadCopiesRequest{Shard: s.index, Cursor: cursor})
		cancel()
		if err == nil {
			err = s.gateway.addTombstones(page.Tombstones, false)
		}
		if cursor = page.GetNextCursor(); err != nil || len(cursor) == 0 {
			return err
		}
	}
}

// revokeLiveTombstones checks the shard's records, and those from its leader only if mayBeOutdated. It starts with the
// latest, which a rollback undoes first.
func (s *shard) revokeLiveTombstones(records []tombstoneRecord, shardCount uint32, mayBeOutdated bool) error {
	var keys []tombstoneKey
	for _, record := range slices.Backward(records) {
		if wire.GetFileShard(record.Key.FileID, shardCount) != s.index {
			continue
		}
		if entry := s.gateway.tombstones.getEntry(record.Key); entry.Generation != 0 && (mayBeOutdated || !entry.isFromLeader) {
			keys = append(keys, record.Key)
		}
	}
	for batch := range slices.Chunk(keys, wire.MaxLookupBatchSize) {
		ids := make([]crypt.FileID, len(batch))
		for index, key := range batch {
			ids[index] = key.FileID
		}
		answer, err := callLeader(s.gateway.ctx, s, wire.LookupBatch, wire.NewLookupBatchRequest(ids, shardCount))
		if err != nil {
			return err
		}
		for index, found := range answer.ListLocations(len(ids)) {
			if entry := s.gateway.tombstones.getEntry(batch[index]); found.IsFound() && entry.coversGeneration(found.VolumeID, found.Generation) {
				if err := s.revokeIfLive(s.gateway.ctx, entry); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// revokeIfLive makes a linearizable lookup, because the answer to a batch may predate the delete.
func (s *shard) revokeIfLive(ctx context.Context, entry tombstoneEntry) error {
	answer, err := callLeader(ctx, s, wire.Lookup, &wire.LookupRequest{Shard: s.index, FileId: entry.Key.FileID[:], Linearizable: true})
	if err != nil || !answer.Found || !entry.coversGeneration(answer.VolumeId, answer.File.GetGeneration()) {
		return err
	}
	if !s.gateway.tombstones.revokeEntry(entry, answer.File.GetGeneration()) {
		return fmt.Errorf("the tombstone of file %s arrived again during its lookup", entry.Key.FileID)
	}
	syncutil.Notify(s.gateway.tombstonesChanged)
	return nil
}
