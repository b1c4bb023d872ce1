package shardleader

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// findExcludedVolume returns the volume to which a file must not return since a rollback, or nil.
func (u *uploadService) findExcludedVolume(fileID []byte) (excluded *catalog.Volume, err error) {
	err = u.Group.View(func(reader pebble.Reader) error {
		file, err := catalog.ReadFile(reader, fileID)
		if err != nil {
			return err
		}
		volume := u.Shard.GetVolume(file.VolumeId)
		isExcluded, err := catalog.IsExcludedFromVolume(reader, u.Shard.GetMeta(), volume, fileID, file)
		if isExcluded && err == nil {
			excluded = volume
		}
		return err
	})
	return excluded, err
}

// expireRestoredSlots frees the slots that absent peers and postponed removals have of a file in the volume from which it is excluded.
func (u *uploadService) expireRestoredSlots(ctx context.Context, fileID []byte) error {
	volume, err := u.findExcludedVolume(fileID)
	if volume == nil {
		return err
	}
	for _, holder := range volume.Holders {
		if u.getClass(&holder).includes(classExpirable) && u.slots.confirmAbsence(ctx, holder.PeerID) {
			if err := u.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE); ignoreConflict(err) != nil {
				return err
			}
		}
	}
	file, err := u.readFile(fileID)
	if err != nil {
		return err
	}
	if file.VolumeId == volume.ID && !catalog.HasGeneration(file) {
		u.trimmer.remover.removePostponedCopies(ctx, u.getVolume(volume.ID), file.Generation)
	}
	return ctx.Err()
}

// replaceRefusedGeneration follows cause, the failure to find targets for file. Holders refuse a generation for good if an accepted
// loss has undone its delete. So a generation from before the loss gets a replacement, and the result makes the upload start again.
// No peer's claim is needed: the file keeps its generation until the replacement is acknowledged.
func (u *uploadService) replaceRefusedGeneration(ctx context.Context, request *wire.BeginUploadRequest, file *catalogpb.FileRecord, cause error) error {
	if link.GetCode(cause) != link.CodeUnavailable || len(request.FailedPeerIds) == 0 {
		return cause
	}
	if err := u.beginReplacement(ctx, request, file); err != nil {
		u.Logger.Debug("a refused generation was not replaced", "error", err)
		return cause
	}
	return newDeadGenerationError(file.VolumeId, file.Generation)
}

// BeginReplacement serves holdfast recover, which then uploads a file that too many peers refuse.
func (u *uploadService) BeginReplacement(ctx context.Context, request *wire.BeginReplacementRequest) (*wire.Empty, error) {
	u.term.waitForTerm()
	fileID, generation := request.File.GetFileId(), request.File.GetGeneration()
	file, err := u.readFile(fileID)
	if err != nil {
		return nil, err
	}
	if file.VolumeId != request.VolumeId || file.Generation != generation {
		return nil, link.Errorf(link.CodeNotFound, "generation %d of volume %016x is not that of file %x", generation, request.VolumeId, fileID)
	}
	return &wire.Empty{}, u.beginReplacement(ctx, &wire.BeginUploadRequest{Shard: request.Shard, FileId: fileID, SealedSize: file.SealedSize}, file)
}

// beginReplacement returns nil if file has a pending replacement afterwards.
func (u *uploadService) beginReplacement(ctx context.Context, request *wire.BeginUploadRequest, file *catalogpb.FileRecord) error {
	if file.State != catalogpb.FileRecord_STATE_COMMITTED || !catalog.ListRestoredFiles(u.Shard.GetMeta(), u.getVolume(file.VolumeId)).Contains(file.Generation) {
		return link.Errorf(link.CodeNotFound, "file %x has no committed generation from before an accepted loss", request.FileId)
	}
	refused := &wire.FileVersion{VolumeId: file.VolumeId, Generation: file.Generation}
	write, err := u.prepareGeneration(request, file, refused, func(next *catalogpb.FileRecord) (*wire.ShardWriteResult, error) {
		if next.VolumeId == file.VolumeId {
			return nil, link.Errorf(link.CodeConflict, "file %x got no new generation in another volume; its offline holders may fill the copy limit", request.FileId)
		}
		u.planIntent(next, nil) // It starts the generation's timeout.
		return nil, nil
	})
	if err != nil {
		return err
	}
	return u.executeWrite(ctx, write)
}

// expireLostHolders expires the holders that have been absent since an accepted loss, of those of files that have an excess. The lost
// history kept the copy limit, so the excess shows that it had moved the files away from the holders on record.
func (s *slotManager) expireLostHolders(ctx context.Context, volumeID uint64, files seqset.Set) error {
	volume := s.getVolume(volumeID)
	if files = files.Intersect(catalog.ListRestoredFiles(s.Shard.GetMeta(), volume)); files.IsEmpty() {
		return nil
	}
	excess := volume.ListExcess(s.Settings.GetCopyLimit(), volume.ListSlots).Intersect(files)
	for _, holder := range volume.Holders {
		if holder.State == catalog.HolderActive && !excess.Intersect(volume.ListSlots(&holder)).IsEmpty() && s.confirmAbsenceSinceLoss(ctx, holder.PeerID) {
			if err := s.changeHolder(ctx, volume, holder.Placement, catalogpb.ChangeHolder_CHANGE_EXPIRE); ignoreConflict(err) != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// confirmAbsenceSinceLoss reports whether no gateway has seen a peer since the last accepted loss.
func (s *slotManager) confirmAbsenceSinceLoss(ctx context.Context, peerID uint64) bool {
	lossTimeMs := s.Shard.GetMeta().History.GetRollbackTimeMs()
	absence := time.Since(time.UnixMilli(lossTimeMs))
	timeout := s.Settings.GetDepartureTimeout()
	return lossTimeMs != 0 && absence > 0 && absence < s.PeerTable.ConvertToRealTime(timeout, timeout) && s.confirmAbsenceFor(ctx, peerID, absence)
}
