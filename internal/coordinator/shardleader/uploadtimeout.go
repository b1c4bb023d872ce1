package shardleader

import (
	"cmp"
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadTimeout is the time without a renewal after which a pending generation is aborted.
const uploadTimeout = 6 * wire.UploadRenewInterval

type uploadKey struct{ volumeID, generation uint64 }

// RenewUpload postpones the abort of a pending generation. It fails with link.CodeAborted if the generation is dead.
func (l *Leader) RenewUpload(_ context.Context, request *wire.GenerationRequest) (*wire.Empty, error) {
	if !l.getVolume(request.VolumeId).ListFiles().Contains(request.Generation) {
		return nil, newDeadGenerationError(request.VolumeId, request.Generation)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.uploads[uploadKey{request.VolumeId, request.Generation}] = time.Now()
	return &wire.Empty{}, nil
}

func newDeadGenerationError(volumeID, generation uint64) error {
	return link.Errorf(link.CodeAborted, "generation %d of volume %016x was aborted or deleted", generation, volumeID)
}

// trackUploads starts the timeout of pending generations that no request of this term has named.
func (l *Leader) trackUploads(volumeID uint64, generations seqset.Set) {
	if generations.IsEmpty() {
		return
	}
	// The caller's version of the volume can be older than a commit, which has ended the generation's timeout.
	for generation := range generations.Intersect(l.getVolume(volumeID).Pending).All() {
		if key := (uploadKey{volumeID, generation}); l.uploads[key].IsZero() {
			l.uploads[key] = time.Now()
		}
	}
}

// listWrittenFiles returns those of a volume's files for which an upload has asked for targets or a renewal within maxAge,
// or is getting slots.
func (l *Leader) listWrittenFiles(volumeID uint64, files seqset.Set, maxAge time.Duration) seqset.Set {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.growingVolumes[volumeID] > 0 {
		return files
	}
	var written []uint64
	for generation := range files.All() {
		if renewal, isFound := l.uploads[uploadKey{volumeID, generation}]; isFound && time.Since(renewal) < maxAge {
			written = append(written, generation)
		}
	}
	return seqset.Of(written...)
}

// closeIdleVolume closes a volume, and reports false if an upload to it is still in progress.
func (l *Leader) closeIdleVolume(volume *catalog.Volume) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeVolume(volume.ID)
	for key := range l.uploads {
		if key.volumeID == volume.ID && (volume.Live.Contains(key.generation) || key.generation > volume.LastGeneration) {
			return false
		}
	}
	return l.growingVolumes[volume.ID] == 0
}

// abortStaleUploads aborts the pending generations that were not renewed in time. An abandoned upload of known content
// may have left copies, so its targets are inventoried.
func (l *Leader) abortStaleUploads(ctx context.Context) error {
	var stale []uploadKey
	var targetPeerIDs []uint64
	l.mutex.Lock()
	for key, renewal := range l.uploads {
		if time.Since(renewal) < uploadTimeout {
			continue
		}
		if volume := l.getVolume(key.volumeID); volume.Pending.Contains(key.generation) {
			stale = append(stale, key)
			l.closeVolume(key.volumeID)
		} else {
			delete(l.uploads, key)
			for _, holder := range volume.Holders {
				if holder.CanStore(key.generation) && holder.Missing.Contains(key.generation) {
					targetPeerIDs = append(targetPeerIDs, holder.PeerID)
				}
			}
		}
	}
	l.mutex.Unlock()
	if err := l.maintenance.inspectState(ctx, func() {
		for _, peerID := range targetPeerIDs {
			l.maintenance.queueInventory(l.maintenance.getPeer(peerID))
		}
	}); err != nil {
		return err
	}
	var failure error
	for _, key := range stale {
		failure = cmp.Or(failure, l.abortUpload(ctx, key))
	}
	return failure
}

// abortUpload has no effect unless the generation is pending.
func (l *Leader) abortUpload(ctx context.Context, key uploadKey) error {
	command := &catalogpb.AbortUpload{VolumeId: key.volumeID, Generation: key.generation}
	_, err := catalog.Propose(ctx, l.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AbortUpload{AbortUpload: command}})
	return err
}
