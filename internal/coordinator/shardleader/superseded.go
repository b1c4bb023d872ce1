package shardleader

// Content that is uploaded again has the same sealed bytes, and a read names no generation. So a dead generation is
// superseded, and its bytes are those of a live file, while the same file ID is committed.

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// keptFileInventoryInterval is the time between the inventories of a peer that keeps an unrecorded dead generation.
const keptFileInventoryInterval = time.Minute

// successors maps dead generations of one volume to the live generations of their content.
type successors map[uint64]uploadKey

// findSuccessors omits those of deadFiles whose content is not committed.
func (a *shardAccess) findSuccessors(deadFiles []*wire.FileEntry) (successors, error) {
	found := successors{}
	err := a.Group.View(func(reader pebble.Reader) error {
		for _, entry := range deadFiles {
			file, err := catalog.ReadFile(reader, entry.FileId)
			if err != nil {
				return err
			}
			if file.State == catalogpb.FileRecord_STATE_COMMITTED {
				found[entry.Generation] = uploadKey{file.VolumeId, file.Generation}
			}
		}
		return nil
	})
	return found, err
}

// listLiveFiles returns the successors in one volume.
func (s successors) listLiveFiles(volumeID uint64) seqset.Set {
	var generations []uint64
	for _, successor := range s {
		if successor.volumeID == volumeID {
			generations = append(generations, successor.generation)
		}
	}
	return seqset.Of(generations...)
}

// isUnreachable reports whether a live file has no copy on record on an online holder.
func (a *shardAccess) isUnreachable(file uploadKey) bool {
	volume := a.getVolume(file.volumeID)
	return volume.Live.Contains(file.generation) && !slices.ContainsFunc(volume.Holders, func(holder catalog.Holder) bool {
		return holder.HasFile(file.generation) && a.getClass(&holder).includes(classOnline)
	})
}

// omitNeededDeadFiles omits those of a peer's unrecorded deadFiles whose content is live and unreachable. They have no slot, so the
// guard cannot decide them, and only the peer's next inventory finds them again.
func (r *reconciler) omitNeededDeadFiles(peerID uint64, deadFiles []*wire.FileEntry) ([]*wire.FileEntry, error) {
	found, err := r.findSuccessors(deadFiles)
	removable := slices.DeleteFunc(deadFiles, func(file *wire.FileEntry) bool {
		successor, isLive := found[file.Generation]
		return isLive && r.isUnreachable(successor)
	})
	if len(removable) < len(deadFiles) {
		r.peersWithKeptFiles.Store(peerID, struct{}{})
	}
	return removable, err
}

// chooseInventoryDelay follows a peer's inventory, and returns the time until its next.
func (r *reconciler) chooseInventoryDelay(peerID uint64) time.Duration {
	if _, hasKeptFiles := r.peersWithKeptFiles.LoadAndDelete(peerID); hasKeptFiles {
		return keptFileInventoryInterval
	}
	return inventoryInterval/2 + time.Duration(r.random.Int64N(int64(inventoryInterval)))
}

// listPossibleSuccessors returns the live files of which a holder may have bytes under a dead generation that it has yet to remove.
func listPossibleSuccessors(volume *catalog.Volume, holder *catalog.Holder) seqset.Set {
	dead := holder.Unremoved.Subtract(volume.ListFiles())
	if dead.IsEmpty() {
		return ""
	}
	return volume.ListFiles().Subtract(holder.Unreserved).Subtract(seqset.Range(0, dead.GetMinimum()))
}

// listStoredSuccessors returns the live files whose bytes the holder key has under a dead one of the generations in stored.
// It takes the file IDs from the peer, because the catalog may have purged them.
func (c *peerClient) listStoredSuccessors(ctx context.Context, key holderKey, stored seqset.Set) (files seqset.Set, err error) {
	dead := stored.Intersect(c.getVolume(key.volumeID).ListDead())
	if dead.IsEmpty() {
		return "", nil
	}
	request := &wire.ListFilesRequest{VolumeId: key.volumeID, AfterGeneration: dead.GetMinimum() - 1, IncludesDamaged: true}
	err = c.visitRequestedPages(ctx, key.peerID, request, func(page *wire.ListFilesResponse) error {
		found, err := c.findSuccessors(slices.DeleteFunc(slices.Clone(page.Files), func(file *wire.FileEntry) bool { return !dead.Contains(file.Generation) }))
		files = files.Union(found.listLiveFiles(key.volumeID))
		return err
	})
	return files, err
}
