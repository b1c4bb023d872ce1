package shardleader

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxSampledVolumes bounds the memory of one peer's claims. The lowest IDs are kept, so that holders' samples overlap.
	maxSampledVolumes = 16
	// maxSampledBytes exceeds the generation set of any real volume.
	maxSampledBytes     = 4 * maxVolumeFiles
	evidenceRetryDelay  = 10 * time.Second
	evidenceListTimeout = 2 * time.Second
)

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

// assessPeerEvidence records a rollback that the peers show or, after one, the progress of their inventories.
func (h *historyMonitor) assessPeerEvidence(ctx context.Context) error {
	history := h.Shard.GetMeta().History
	if !history.GetMayLackFiles() {
		if h.hasUnrecordedFile(ctx) && h.Shard.GetMeta().History.GetRollbackTimeMs() == history.GetRollbackTimeMs() {
			return h.recordRollback(ctx, nil)
		}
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
		progress.AreFilesRecovered = awaitedCount == 0 && !h.hasUnrecordedFile(ctx)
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

// hasUnrecordedFile reports whether wire.MinWitnesses peers each return an intact copy of a file that the catalog never
// recorded. One peer is not enough, because it can list a deleted file that it kept under any volume ID.
func (h *historyMonitor) hasUnrecordedFile(ctx context.Context) bool {
	for volumeID, peerIDs := range h.listWitnesses() {
		if len(peerIDs) < wire.MinWitnesses {
			continue
		}
		if slices.ContainsFunc(peerIDs, func(peerID uint64) bool { return h.verifyListing(ctx, volumeID, peerID, peerIDs) }) {
			return true
		}
		h.evidenceMutex.Lock()
		h.retryTimes[volumeID] = time.Now().Add(evidenceRetryDelay)
		h.evidenceMutex.Unlock()
	}
	return false
}

// listWitnesses returns, by volume, the online peers that list generations which are still unrecorded.
func (h *historyMonitor) listWitnesses() map[uint64][]uint64 {
	h.evidenceMutex.Lock()
	defer h.evidenceMutex.Unlock()
	maps.DeleteFunc(h.retryTimes, func(_ uint64, retryTime time.Time) bool { return time.Now().After(retryTime) })
	witnesses := map[uint64][]uint64{}
	for peerID, sample := range h.unrecorded {
		maps.DeleteFunc(sample, func(volumeID uint64, listed seqset.Set) bool { return h.listUnrecorded(volumeID, listed).IsEmpty() })
		if len(sample) == 0 {
			delete(h.unrecorded, peerID)
		}
		peer := h.Roster.GetPeer(peerID)
		for volumeID := range sample {
			if peer.IsOnline() && h.retryTimes[volumeID].IsZero() {
				witnesses[volumeID] = append(witnesses[volumeID], peerID)
			}
		}
	}
	return witnesses
}

// verifyListing reports whether enough of witnessIDs have the smallest unrecorded file that one of them lists.
func (h *historyMonitor) verifyListing(ctx context.Context, volumeID, peerID uint64, witnessIDs []uint64) bool {
	file := h.findUnrecordedFile(ctx, volumeID, peerID)
	if file == nil {
		return false
	}
	verifiedCount := 0
	for _, witnessID := range witnessIDs {
		if h.copyBatch(ctx, &copyJob{volumeID: volumeID, sourcePeerIDs: []uint64{witnessID}}, []*wire.FileEntry{file}) == nil {
			verifiedCount++
		}
		if verifiedCount == wire.MinWitnesses {
			return !h.listUnrecorded(volumeID, seqset.Of(file.Generation)).IsEmpty()
		}
	}
	return false
}

// findUnrecordedFile returns nil if the peer does not answer, or lists only content that the shard has or cannot have.
func (h *historyMonitor) findUnrecordedFile(ctx context.Context, volumeID, peerID uint64) *wire.FileEntry {
	h.evidenceMutex.Lock()
	generations := h.listUnrecorded(volumeID, h.unrecorded[peerID][volumeID])
	h.evidenceMutex.Unlock()
	request := &wire.ListFilesRequest{VolumeId: volumeID}
	for first := range generations.All() {
		request.AfterGeneration = first - 1
		break
	}
	ctx, cancel := context.WithTimeout(ctx, evidenceListTimeout)
	defer cancel()
	page, err := wire.ListFiles.Call(ctx, h.Network.Route(peerID), request)
	if err != nil {
		return nil
	}
	slices.SortFunc(page.Files, func(left, right *wire.FileEntry) int { return cmp.Compare(left.SealedSize, right.SealedSize) })
	for _, entry := range page.Files {
		fileID, err := crypt.ParseFileID(entry.FileId)
		if err != nil || !generations.Contains(entry.Generation) || wire.GetFileShard(fileID, h.Settings.ShardCount) != wire.GetVolumeShard(volumeID) {
			continue
		}
		if file, err := h.readFile(entry.FileId); err == nil && !catalog.HasGeneration(file) {
			return entry
		}
	}
	return nil
}
