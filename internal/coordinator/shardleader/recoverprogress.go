package shardleader

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxSampledVolumes bounds the memory of one peer's claims. The lowest IDs are kept, so that holders' samples overlap.
	maxSampledVolumes = 16
	// maxSampledBytes exceeds the generation set of any real volume.
	maxSampledBytes = 4 * maxVolumeFiles
)

// historyMonitor tracks the peers' inventories after an accepted loss.
type historyMonitor struct {
	*Leader

	evidenceMutex sync.Mutex
	// unrecorded has, by peer and volume, a sample of the listed generations of which the catalog had no record.
	unrecorded map[uint64]map[uint64]seqset.Set
	// cleanPeerIDs listed no such generation, and are not yet recorded as inventoried.
	cleanPeerIDs map[uint64]bool
}

func newHistoryMonitor(leader *Leader) *historyMonitor {
	return &historyMonitor{Leader: leader, unrecorded: map[uint64]map[uint64]seqset.Set{}, cleanPeerIDs: map[uint64]bool{}}
}

func (h *historyMonitor) run(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(sweepInterval)) {
		if err := h.assessPeerEvidence(ctx); err != nil {
			h.Logger.Debug("the progress of the recovery was not recorded", "error", err)
		}
	}
}

// noteInventory keeps the generations, of those that a peer listed by volume, of which the catalog has no record.
func (h *historyMonitor) noteInventory(peerID uint64, listed map[uint64]seqset.Set, isComplete bool) {
	sample := map[uint64]seqset.Set{}
	for _, volumeID := range slices.Sorted(maps.Keys(listed)) {
		if generations := h.listUnrecorded(volumeID, listed[volumeID]); !generations.IsEmpty() && len(generations) <= maxSampledBytes {
			if sample[volumeID] = generations; len(sample) == maxSampledVolumes {
				break
			}
		}
	}
	h.evidenceMutex.Lock()
	defer h.evidenceMutex.Unlock()
	if len(sample) > 0 {
		h.unrecorded[peerID] = sample
		return
	}
	delete(h.unrecorded, peerID)
	if isComplete && h.Shard.GetMeta().History.GetMayLackFiles() {
		h.cleanPeerIDs[peerID] = true
	}
}

// countUnrecordedCopies returns, by peer, the number of sampled generations that are still unrecorded.
func (h *historyMonitor) countUnrecordedCopies() map[uint64]int64 {
	h.evidenceMutex.Lock()
	defer h.evidenceMutex.Unlock()
	counts := map[uint64]int64{}
	for peerID, sample := range h.unrecorded {
		for volumeID, listed := range sample {
			if count := h.listUnrecorded(volumeID, listed).Count(); count > 0 {
				counts[peerID] += min(count, maxVolumeFiles)
			}
		}
	}
	return counts
}

// assessPeerEvidence records the progress of the inventories after an accepted loss.
func (h *historyMonitor) assessPeerEvidence(ctx context.Context) error {
	history := h.Shard.GetMeta().History
	if !history.GetMayLackFiles() {
		return nil
	}
	h.evidenceMutex.Lock()
	progress := &wire.RecoveryProgress{RollbackTimeMs: history.RollbackTimeMs, InventoriedPeerIds: slices.Sorted(maps.Keys(h.cleanPeerIDs))}
	clear(h.cleanPeerIDs)
	h.evidenceMutex.Unlock()
	if len(progress.InventoriedPeerIds) > 0 {
		// After a change of the shard count, this shard's files can be in volumes that its inventories do not cover.
		counts := map[uint64]int64{}
		if err := h.countWrongShardCopies(counts); err != nil || len(counts) > 0 {
			progress.InventoriedPeerIds = nil
		}
	}
	// Before holdfast recover, the roster may lack the peers that joined in the lost history.
	if !history.MayLackNames {
		awaitedCount, err := h.countAwaitedPeers(progress.InventoriedPeerIds)
		if err != nil {
			return err
		}
		progress.AreFilesRecovered = awaitedCount == 0
	}
	if len(progress.InventoriedPeerIds) == 0 && !progress.AreFilesRecovered {
		return nil
	}
	return h.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}})
}

// countAwaitedPeers returns the number of peers that may have a forgotten file, and are neither recorded as inventoried
// nor in peerIDs. Expired peers count too, because even one can return with the last copy of a file.
func (l *Leader) countAwaitedPeers(peerIDs []uint64) (int64, error) {
	count, expiredPeerIDs, err := l.findUninventoriedPeers(peerIDs)
	return count + int64(len(expiredPeerIDs)), err
}

func (l *Leader) findUninventoriedPeers(peerIDs []uint64) (unexpiredCount int64, expiredPeerIDs []uint64, err error) {
	var isInventoried map[uint64]bool
	var seenPeerIDs []uint64
	err = l.Group.View(func(reader pebble.Reader) (err error) {
		if isInventoried, err = catalog.ReadInventoriedPeers(reader); err == nil {
			seenPeerIDs, err = catalog.ListSeenPeers(reader)
		}
		return err
	})
	if err != nil {
		return 0, nil, err
	}
	for _, peerID := range peerIDs {
		isInventoried[peerID] = true
	}
	l.Roster.Read(func(table *roster.Table) {
		for _, peer := range table.Peers {
			switch {
			case isInventoried[peer.ID]:
			case peer.State == policy.StateExpired:
				expiredPeerIDs = append(expiredPeerIDs, peer.ID)
			default:
				unexpiredCount++
			}
		}
		// A peer that the roster lacks would never expire.
		for _, peerID := range seenPeerIDs {
			if !isInventoried[peerID] && table.Find(peerID).Index < 0 {
				expiredPeerIDs = append(expiredPeerIDs, peerID)
			}
		}
	})
	return unexpiredCount, expiredPeerIDs, nil
}
