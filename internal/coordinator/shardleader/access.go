package shardleader

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// shardAccess reads and changes the catalog and the peer table for the parts of a leader. It has no mutable state.
type shardAccess struct {
	Config

	random        *rand.Rand
	deferredParts deferredParts
	// awaitedPeers caches a true result of isPeerAwaited. inventoriedTime is when that first found every peer inventoried.
	awaitedPeers    syncutil.Lease
	inventoriedTime atomic.Pointer[time.Time]
}

// getVolume returns the current version of a volume. One whose records were purged has no files and no holders.
func (a *shardAccess) getVolume(volumeID uint64) *catalog.Volume {
	if volume := a.Shard.GetVolume(volumeID); volume != nil {
		return volume
	}
	return &catalog.Volume{ID: volumeID}
}

func (a *shardAccess) changeHolder(ctx context.Context, volume *catalog.Volume, placement uint32, change catalogpb.ChangeHolder_Change) error {
	_, err := catalog.Propose(ctx, a.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_ChangeHolder{
		ChangeHolder: &catalogpb.ChangeHolder{VolumeId: volume.ID, Placement: placement, Change: change, ExpectedVersion: volume.Version},
	}})
	return err
}

func (a *shardAccess) updateCopies(ctx context.Context, command *catalogpb.UpdateCopies) error {
	_, err := catalog.Propose(ctx, a.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_UpdateCopies{UpdateCopies: command}})
	return err
}

func (a *shardAccess) updateHolder(ctx context.Context, update *catalogpb.CopyUpdate) error {
	return a.updateCopies(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{update}})
}

func (a *shardAccess) readFile(fileID []byte) (file *catalogpb.FileRecord, err error) {
	err = a.Group.View(func(reader pebble.Reader) (err error) {
		file, err = catalog.ReadFile(reader, fileID)
		return err
	})
	return file, err
}

func (a *shardAccess) purgeRecords(ctx context.Context, volumeID uint64) error {
	command := &catalogpb.PurgeRecords{VolumeId: volumeID}
	_, err := catalog.Propose(ctx, a.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_PurgeRecords{PurgeRecords: command}})
	return err
}

// abortUpload has no effect unless the generation is pending.
func (a *shardAccess) abortUpload(ctx context.Context, key uploadKey) error {
	command := &catalogpb.AbortUpload{VolumeId: key.volumeID, Generation: key.generation}
	_, err := catalog.Propose(ctx, a.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AbortUpload{AbortUpload: command}})
	return err
}

// orderSources returns the online holders other than excludedID that have some of the files, in random order. Distrusted
// and slow ones come last, because a source that never answers blocks the sources after it.
func (a *shardAccess) orderSources(volume *catalog.Volume, getClass classifier, files seqset.Set, excludedID uint64) (peerIDs []uint64) {
	var lastIDs []uint64
	for _, index := range a.random.Perm(len(volume.Holders)) {
		holder := &volume.Holders[index]
		switch class := getClass(holder); {
		case holder.PeerID == excludedID || !class.includes(classOnline) || volume.ListCopies(holder).Intersect(files).IsEmpty():
		case !class.includes(classServing):
			lastIDs = append(lastIDs, holder.PeerID)
		default:
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	return append(peerIDs, lastIDs...)
}

// listUnrecorded returns those of a volume's listed generations that only a lost history can have issued.
func (a *shardAccess) listUnrecorded(volumeID uint64, listed seqset.Set) seqset.Set {
	unknown := a.Shard.ListUnknownGenerations(volumeID)
	return listed.Intersect(unknown)
}

// readManifest returns the entries of the lowest generations of a set, at least one and within the limits.
// It omits generations that were deleted and purged since the caller read the volume.
func (a *shardAccess) readManifest(volumeID uint64, generations seqset.Set, maxFiles int, maxBytes int64) ([]*wire.FileEntry, seqset.Set, error) {
	var files []*wire.FileEntry
	var included []uint64
	err := a.Group.View(func(reader pebble.Reader) error {
		for generation := range generations.All() {
			file, err := catalog.ReadManifestEntry(reader, volumeID, generation)
			if errors.Is(err, pebble.ErrNotFound) && !a.getVolume(volumeID).ListFiles().Contains(generation) {
				continue
			}
			if err != nil {
				return err
			}
			if maxBytes -= file.SealedSize; len(files) > 0 && (len(files) == maxFiles || maxBytes < 0) {
				break
			}
			files, included = append(files, file), append(included, generation)
		}
		return nil
	})
	return files, seqset.Of(included...), err
}

// recordTransfer commits what a transfer did, even if the transfer was cancelled. If the command is lost, the peer's
// next inventory restores the copies; the byte counts are statistics.
func (a *shardAccess) recordTransfer(ctx context.Context, command *catalogpb.UpdateCopies) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	if err := a.updateCopies(ctx, command); err != nil {
		a.Logger.Debug("transfer was not recorded", "error", err)
	}
}

func (a *shardAccess) proposeHistory(ctx context.Context, command *wire.HistoryCommand) error {
	command.TimeMs = time.Now().UnixMilli()
	_, err := catalog.Propose(ctx, a.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_History{History: command}})
	return err
}

// getClass classifies a holder by the peer table's current row.
func (a *shardAccess) getClass(holder *catalog.Holder) holderClass {
	peer := a.PeerTable.GetPeer(holder.PeerID)
	return classifyHolder(holder, &peer)
}

func (a *shardAccess) isOutdated(peerID uint64) bool {
	return a.PeerTable.GetPeer(peerID).Spec.GetIsOutdated()
}

// sampleFiles returns up to count random members of a set.
func (a *shardAccess) sampleFiles(files seqset.Set, count int) seqset.Set {
	generations := slices.Collect(files.All())
	a.random.Shuffle(len(generations), func(i, j int) { generations[i], generations[j] = generations[j], generations[i] })
	return seqset.Of(generations[:min(count, len(generations))]...)
}

// listExcess returns the files that have more slots than the copy limit.
func (a *shardAccess) listExcess(volume *catalog.Volume) seqset.Set {
	return volume.ListExcess(a.Settings.GetCopyLimit(), volume.ListSlots)
}

func (a *shardAccess) newLimitError(volumeID uint64) error {
	return link.Errorf(link.CodeFull, "volume %016x is at the copy limit of %d", volumeID, a.Settings.GetCopyLimit())
}

// isPublished reports whether the volume in memory is as new as a record read from disk, which can be a batch ahead.
func (a *shardAccess) isPublished(file *catalogpb.FileRecord) bool {
	volume := a.Shard.GetVolume(file.VolumeId)
	if volume == nil {
		return false
	}
	if file.State == catalogpb.FileRecord_STATE_COMMITTED {
		return volume.Live.Contains(file.Generation)
	}
	return volume.Pending.Contains(file.Generation)
}
