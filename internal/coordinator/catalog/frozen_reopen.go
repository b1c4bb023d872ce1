package catalog

// A generation can be dead here although a lost history acknowledged it later: the restored backup may be from after a
// delete that an earlier restore undid, or recovery may have run while the marked peers were offline. Their marks then
// make the generation unknown again before its copies are removed, and recovery decides.

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mayPrecedeLostAcknowledgement reports whether a lost history may have acknowledged a file after its dead generation
// was deleted. entry is from the manifest, or has no acknowledgement.
func mayPrecedeLostAcknowledgement(meta *catalogpb.ShardMeta, volumeID uint64, entry *wire.FileEntry) bool {
	rollbackTimeMs := meta.History.GetRollbackTimeMs()
	return meta.CatalogVersion >= wire.CatalogVersion3 && rollbackTimeMs != 0 && isRecoverable(meta, volumeID) &&
		entry.Acknowledgement < computeGenerationBase(time.UnixMilli(rollbackTimeMs))
}

// getFinalAcknowledgement returns the number for a delete that this history decides, and that no lost one can outdate.
func (t *shardTransaction) getFinalAcknowledgement() uint64 {
	if t.meta.CatalogVersion != wire.CatalogVersion3 || t.meta.History.GetRollbackTimeMs() == 0 {
		return 0
	}
	return t.meta.GenerationBase
}

// protectMarkedCopies reopens the dead generations that were acknowledged after their delete.
func (t *shardTransaction) protectMarkedCopies(command *wire.RecoverVolumeRequest) Result {
	for _, marked := range command.MarkedCopies {
		volume := t.getVolume(command.VolumeId)
		isDead := volume == nil && t.shard.nextPurgedVolumes.Contains(truncateVolumeID(command.VolumeId)) ||
			volume != nil && volume.ListDead().Contains(marked.Generation)
		if isDead && t.isAcknowledgedAfterDelete(command.VolumeId, marked) {
			t.reopenGeneration(command.VolumeId, marked.Generation)
		}
	}
	return Result{}
}

func (t *shardTransaction) isAcknowledgedAfterDelete(volumeID uint64, marked *wire.FileEntry) bool {
	deleted, err := ReadManifestEntry(t.batch, volumeID, marked.Generation)
	if !errors.Is(err, pebble.ErrNotFound) {
		t.fail(err)
	}
	return marked.Generation <= t.meta.GenerationBase && deleted.Acknowledgement < marked.Acknowledgement &&
		mayPrecedeLostAcknowledgement(t.meta, volumeID, deleted) && !t.isDeletedByClient(marked)
}

// reopenGeneration makes a dead generation unknown, and cancels the orders to remove it.
func (t *shardTransaction) reopenGeneration(volumeID, generation uint64) {
	isPurged, reopened := t.getVolume(volumeID) == nil, seqset.Of(generation)
	volume := t.editVolume(volumeID)
	if isPurged {
		volume.LastGeneration, volume.Purged = t.meta.GenerationBase, seqset.Range(1, t.meta.GenerationBase+1)
		t.setPurgedVolumes(t.shard.nextPurgedVolumes.Subtract(seqset.Of(truncateVolumeID(volumeID))))
	}
	volume.reopenGenerations(reopened)
}

// A tombstone without a wire.TombstoneMAC is either forged, or from a delete that an earlier release ordered. Recovery
// cannot tell which, so such a tombstone never makes a generation dead, and no copy is removed because of it.

// applyUnauthenticatedTombstones reports the covered files as kept, except those of which no copy is known. Their records
// are deleted, but their generations become unknown, so that a later recovery records any copy that returns.
func (t *shardTransaction) applyUnauthenticatedTombstones(volume *Volume, command *wire.RecoverVolumeRequest) {
	for _, tombstone := range command.UnauthenticatedTombstones {
		file := t.readCoveredFile(volume, tombstone)
		if file == nil {
			continue
		}
		mayHaveCopy := len(command.CoveredCopyPeerIds) > 0 || slices.ContainsFunc(volume.Holders, func(holder Holder) bool {
			return (holder.HasFile(file.Generation) || holder.Corrupt.Contains(file.Generation)) && !slices.Contains(command.TombstonePeerIds, holder.PeerID)
		})
		if !mayHaveCopy && t.deleteInheritedFile(volume, tombstone, command) {
			t.reopenGeneration(volume.ID, file.Generation)
		}
	}
}
