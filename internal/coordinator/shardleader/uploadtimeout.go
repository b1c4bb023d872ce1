package shardleader

import (
	"cmp"
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadTimeout is the time without a renewal after which a pending generation is aborted.
const uploadTimeout = 6 * wire.UploadRenewInterval

type uploadKey struct{ volumeID, generation uint64 }

// RenewUpload postpones the abort of a pending generation. It fails with link.CodeAborted if the generation is dead.
func (u *uploadService) RenewUpload(_ context.Context, request *wire.GenerationRequest) (*wire.Empty, error) {
	if !u.getVolume(request.VolumeId).ListFiles().Contains(request.Generation) {
		return nil, newDeadGenerationError(request.VolumeId, request.Generation)
	}
	u.placer.mutex.Lock()
	defer u.placer.mutex.Unlock()
	u.placer.uploads[uploadKey{request.VolumeId, request.Generation}] = time.Now()
	return &wire.Empty{}, nil
}

func newDeadGenerationError(volumeID, generation uint64) error {
	return link.Errorf(link.CodeAborted, "generation %d of volume %016x was aborted or deleted", generation, volumeID)
}

// abortStaleUploads aborts the pending generations that were not renewed in time. An abandoned upload of known content
// may have left copies, so its targets are inventoried.
func (m *maintenance) abortStaleUploads(ctx context.Context) error {
	m.deferredParts.removeExpiredFiles()
	var stale []uploadKey
	var targetPeerIDs []uint64
	m.placer.mutex.Lock()
	for key, renewal := range m.placer.uploads {
		if time.Since(renewal) < uploadTimeout {
			continue
		}
		if volume := m.getVolume(key.volumeID); volume.Pending.Contains(key.generation) {
			stale = append(stale, key)
			m.placer.closeVolume(key.volumeID)
		} else {
			delete(m.placer.uploads, key)
			for _, holder := range volume.Holders {
				if holder.CanStore(key.generation) && holder.Missing.Contains(key.generation) {
					targetPeerIDs = append(targetPeerIDs, holder.PeerID)
				}
			}
		}
	}
	m.placer.mutex.Unlock()
	if err := m.requestInventories(ctx, targetPeerIDs); err != nil {
		return err
	}
	var failure error
	for _, key := range stale {
		failure = cmp.Or(failure, m.abortUpload(ctx, key))
	}
	return failure
}
