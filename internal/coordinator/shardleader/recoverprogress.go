package shardleader

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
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
	*shardAccess

	evidenceMutex sync.Mutex
	// unrecorded has, by peer and volume, a sample of the listed generations of which the catalog had no record.
	unrecorded map[uint64]map[uint64]seqset.Set
	// cleanPeerIDs listed no such generation, and are not yet recorded as inventoried.
	cleanPeerIDs map[uint64]bool
}

func newHistoryMonitor(access *shardAccess) *historyMonitor {
	return &historyMonitor{shardAccess: access, unrecorded: map[uint64]map[uint64]seqset.Set{}, cleanPeerIDs: map[uint64]bool{}}
}

func (h *historyMonitor) run(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTimeToTick(sweepInterval)) {
		if err := h.recordCleanPeers(ctx); err != nil {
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

// hasUnrecordedCopy reports whether the catalog lacks one of the generations that a peer listed by volume.
func (h *historyMonitor) hasUnrecordedCopy(listed map[uint64]seqset.Set) bool {
	for volumeID, generations := range listed {
		if !h.listUnrecorded(volumeID, generations).IsEmpty() {
			return true
		}
	}
	return false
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

func (h *historyMonitor) forgetPeers(peerIDs []uint64) {
	h.evidenceMutex.Lock()
	defer h.evidenceMutex.Unlock()
	for _, peerID := range peerIDs {
		delete(h.unrecorded, peerID)
	}
}

// recordCleanPeers records as inventoried the peers whose inventories had no unrecorded copy.
func (h *historyMonitor) recordCleanPeers(ctx context.Context) error {
	h.evidenceMutex.Lock()
	progress := &wire.RecoveryProgress{RollbackTimeMs: h.Shard.GetMeta().History.GetRollbackTimeMs(), InventoriedPeerIds: slices.Sorted(maps.Keys(h.cleanPeerIDs))}
	clear(h.cleanPeerIDs)
	h.evidenceMutex.Unlock()
	if len(progress.InventoriedPeerIds) == 0 {
		return nil
	}
	return h.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: progress}})
}

// FinishRecovery records the end of a run of holdfast recover. Only such a call ends a recovery.
func (l *Leader) FinishRecovery(ctx context.Context, request *wire.RecoveryProgress) (*wire.RecoveryStatus, error) {
	if err := l.proposeHistory(ctx, &wire.HistoryCommand{Command: &wire.HistoryCommand_RecordProgress{RecordProgress: request}}); err != nil {
		return nil, err
	}
	// The run may have removed unrecorded copies, so their peers need a new inventory.
	counts := l.history.countUnrecordedCopies()
	l.history.forgetPeers(request.InventoriedPeerIds)
	if err := l.maintenance.requestInventories(ctx, slices.Collect(maps.Keys(counts))); err != nil {
		return nil, err
	}
	return l.GetRecoveryStatus(ctx, nil)
}

// GetRecoveryStatus returns the state of the shard's last accepted loss.
func (l *Leader) GetRecoveryStatus(ctx context.Context, _ *wire.ShardRequest) (status *wire.RecoveryStatus, err error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	status = &wire.RecoveryStatus{History: l.Shard.GetMeta().History, UnrecordedCopyCounts: l.history.countUnrecordedCopies()}
	if status.History.GetMayLackFiles() {
		status.AwaitedPeerCount, err = l.countAwaitedPeers()
	}
	return status, err
}

// countAwaitedPeers returns the number of known peers that are not inventoried. Expired peers count too, because even one
// can return with the last copy of a file.
func (a *shardAccess) countAwaitedPeers() (count int64, err error) {
	var isInventoried map[uint64]bool
	err = a.Group.View(func(reader pebble.Reader) (err error) {
		isInventoried, err = catalog.ReadInventoriedPeers(reader)
		return err
	})
	a.PeerTable.Read(func(table *peertable.Table) {
		for _, peer := range table.Peers {
			if !isInventoried[peer.ID] {
				count++
			}
		}
	})
	return count, err
}
