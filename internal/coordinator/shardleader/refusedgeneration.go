package shardleader

// A peer refuses a generation for good once it has its tombstone, also after a rollback has undone the delete.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// refusalListTimeout leaves half of an upload's call for the choice of other targets.
const refusalListTimeout = 2 * time.Second

// findRefusedGeneration returns the committed generation of an upload's file if that is from before a rollback, and a
// holder or a failed target has its tombstone. Otherwise it returns nil. A peer that lies causes one replacement.
func (l *Leader) findRefusedGeneration(ctx context.Context, request *wire.BeginUploadRequest) (*wire.FileVersion, error) {
	file, err := l.readFile(request.FileId)
	if err != nil || file.State != catalogpb.FileRecord_STATE_COMMITTED || catalog.GetPendingReplacement(file, l.Shard.GetVolume) != nil {
		return nil, err
	}
	volume := l.getVolume(file.VolumeId)
	if slices.ContainsFunc(volume.Holders, func(holder catalog.Holder) bool { return holder.Refused.Contains(file.Generation) }) ||
		len(l.listRefusals(ctx, volume, seqset.Of(file.Generation), request.FailedPeerIds)) > 0 {
		return &wire.FileVersion{VolumeId: file.VolumeId, Generation: file.Generation}, nil
	}
	return nil, nil
}

// recordRefusals follows a job with a destination. If that failed, it frees the slots of the online holders that refuse its files.
func (l *Leader) recordRefusals(ctx context.Context, job *copyJob) {
	if !job.hasPeerFailed {
		return
	}
	volume, files := l.getVolume(job.volumeID), job.files.Subtract(job.copied)
	var peerIDs []uint64
	for _, holder := range volume.Holders {
		if !holder.Missing.Subtract(holder.Refused).Intersect(files).IsEmpty() && l.getClass(&holder).includes(classOnline) {
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	if updates := l.listRefusals(ctx, volume, files, peerIDs); len(updates) > 0 {
		l.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: updates})
	}
}

// listRefusals returns an update for each of peerIDs that lists a tombstone, or a later copy, of one of files from before a rollback.
func (l *Leader) listRefusals(ctx context.Context, volume *catalog.Volume, files seqset.Set, peerIDs []uint64) (updates []*catalogpb.CopyUpdate) {
	if files = files.Intersect(volume.Inherited); files.IsEmpty() || len(peerIDs) == 0 || l.Shard.GetMeta().CatalogVersion < wire.CatalogVersion3 {
		return nil
	}
	entries, _, err := l.readManifest(volume.ID, files, maxVolumeFiles, unlimitedBytes)
	if err != nil {
		l.Logger.Debug("the peers' tombstones were not listed", "error", err)
		return nil
	}
	generations := make(map[string]uint64, len(entries))
	for _, entry := range entries {
		generations[string(entry.FileId)] = entry.Generation
	}
	ctx, cancel := context.WithTimeout(ctx, refusalListTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, peerID := range peerIDs {
		calls.Go(func() {
			var refused []uint64
			// The pages before a failure remain true.
			_ = l.visitListedPages(ctx, holderKey{volume.ID, peerID}, func(page *wire.ListFilesResponse) error {
				for _, tombstone := range page.RemovedFiles {
					if generation, isFound := generations[string(tombstone.FileId)]; isFound && tombstone.Generation >= generation {
						refused = append(refused, generation)
					}
				}
				for _, stored := range page.Files {
					if generation, isFound := generations[string(stored.FileId)]; isFound && stored.Generation > generation {
						refused = append(refused, generation)
					}
				}
				return nil
			})
			mutex.Lock()
			defer mutex.Unlock()
			if len(refused) > 0 {
				updates = append(updates, &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: peerID, Refused: []byte(seqset.Of(refused...))})
			}
		})
	}
	calls.Wait()
	return updates
}

// appendOfflineHolders adds the peers that hold a volume, cannot be relied on now, and are not in peerIDs.
func (l *Leader) appendOfflineHolders(peerIDs []uint64, volumeID uint64) []uint64 {
	for _, holder := range l.getVolume(volumeID).Holders {
		if !slices.Contains(peerIDs, holder.PeerID) && !l.getClass(&holder).includes(classReliable) {
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	return peerIDs
}

// describePreviousHolders sets the fields of request with which recovery transfers slots.
func (l *Leader) describePreviousHolders(request *wire.RecoverVolumeRequest) error {
	request.TargetCount, request.OfflinePeerIds = 0, nil
	if l.Shard.GetMeta().CatalogVersion < wire.CatalogVersion3 {
		return nil
	}
	request.TargetCount = l.Settings.Target
	isDescribed := map[uint64]bool{}
	for _, entry := range slices.Concat(request.Files, request.UnconfirmedFiles) {
		file, err := l.readFile(entry.FileId)
		if err != nil {
			return err
		}
		if !isDescribed[file.VolumeId] {
			isDescribed[file.VolumeId], request.OfflinePeerIds = true, l.appendOfflineHolders(request.OfflinePeerIds, file.VolumeId)
		}
	}
	return nil
}
