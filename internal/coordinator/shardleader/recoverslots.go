package shardleader

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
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

// expireRestoredSlots frees the slots that absent peers have of a file in the volume from which it is excluded.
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
	return ctx.Err()
}

// loadInventoriedPeers omits the jobs of uploads and repairs, whose evictions make room for a new copy.
func (j *trimJob) loadInventoriedPeers() error {
	if j.isInventoried = nil; j.isForUpload || j.isForRepair || !j.Shard.GetMeta().History.GetMayLackFiles() {
		return nil
	}
	return j.Group.View(func(reader pebble.Reader) (err error) {
		j.isInventoried, err = catalog.ReadInventoriedPeers(reader)
		return err
	})
}
