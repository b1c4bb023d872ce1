package shardleader

// What the state machine needs to know about peers when a file moves to another volume after a rollback.

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// refusalListTimeout leaves most of an upload's call for the choice of other targets.
const refusalListTimeout = time.Second

// findRefusedGeneration returns the committed generation of an upload's file if that is from before a rollback, and one
// of the failed targets has its tombstone. Otherwise it returns nil. A peer that lies causes one replacement.
func (l *Leader) findRefusedGeneration(ctx context.Context, request *wire.BeginUploadRequest) (*wire.FileVersion, error) {
	if len(request.FailedPeerIds) == 0 || l.Shard.GetMeta().CatalogVersion < wire.CatalogVersion3 {
		return nil, nil
	}
	file, err := l.readFile(request.FileId)
	if err != nil || file.State != catalogpb.FileRecord_STATE_COMMITTED || !l.getVolume(file.VolumeId).Inherited.Contains(file.Generation) ||
		catalog.GetPendingReplacement(file, l.Shard.GetVolume) != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, refusalListTimeout)
	defer cancel()
	var refused atomic.Pointer[wire.FileVersion]
	var calls sync.WaitGroup
	for _, peerID := range request.FailedPeerIds {
		calls.Go(func() {
			// A peer that fails shows no tombstone.
			_ = l.visitListedPages(ctx, holderKey{file.VolumeId, peerID}, func(page *wire.ListFilesResponse) error {
				if slices.ContainsFunc(page.RemovedFiles, func(entry *wire.FileEntry) bool {
					return entry.Generation >= file.Generation && bytes.Equal(entry.FileId, request.FileId)
				}) {
					refused.Store(&wire.FileVersion{VolumeId: file.VolumeId, Generation: file.Generation})
					cancel()
				}
				return nil
			})
		})
	}
	calls.Wait()
	return refused.Load(), nil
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
