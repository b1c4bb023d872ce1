package shardleader

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// addDamagedCopies returns the generations of which a peer has bytes. It ignores an invalid set, which names none.
func addDamagedCopies(intact map[uint64]seqset.Set, damaged []*wire.VolumeInventory) map[uint64]seqset.Set {
	stored := maps.Clone(intact)
	for _, inventory := range damaged {
		if generations, err := seqset.Parse(inventory.Generations); err == nil {
			stored[inventory.VolumeId] = stored[inventory.VolumeId].Union(generations)
		}
	}
	return stored
}

// removeDeadCopies asks a peer to remove the dead generations that it listed, and that no request on record covers.
// The request needs no command, and the peer's claim alone changes nothing in the catalog.
func (r *reconciler) removeDeadCopies(ctx context.Context, peerID uint64, listed map[uint64]seqset.Set) (failure error) {
	// Each attempt removes at least one page of files, and the next continues after it.
	ctx, cancel := context.WithTimeout(ctx, listPageTimeout+peerCallTimeout)
	defer cancel()
	for volumeID, dead := range listed {
		if volume := r.Shard.GetVolume(volumeID); volume != nil {
			dead = dead.Intersect(volume.ListDead())
			if holder := volume.FindPeer(peerID); holder != nil {
				dead = dead.Subtract(holder.Unremoved)
			}
		} else if !r.Shard.IsVolumePurged(volumeID) {
			continue
		}
		if dead.IsEmpty() {
			continue
		}
		if err := r.removeListedFiles(ctx, peerID, volumeID, dead, r.peerClient.selectRecordedFiles); err != nil {
			failure = fmt.Errorf("remove dead files of volume %016x on peer %016x: %w", volumeID, peerID, err)
		}
	}
	return failure
}

// removeListedFiles takes the file IDs from the peer, because the catalog may have purged them.
func (r *reconciler) removeListedFiles(ctx context.Context, peerID, volumeID uint64, generations seqset.Set,
	selectFiles func(holderKey, []*wire.FileEntry) ([]*wire.FileEntry, error),
) error {
	request := &wire.ListFilesRequest{VolumeId: volumeID, AfterGeneration: max(generations.GetMinimum(), 1) - 1, IncludesDamaged: true}
	return r.peerClient.visitRequestedPages(ctx, peerID, request, func(page *wire.ListFilesResponse) error {
		files := slices.DeleteFunc(page.Files, func(file *wire.FileEntry) bool { return !generations.Contains(file.Generation) })
		files, err := selectFiles(holderKey{volumeID, peerID}, files)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(files, maxRemovalFiles) {
			if err := r.removeUnneededFiles(ctx, holderKey{volumeID, peerID}, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

// removeUnneededFiles sends one request for those of a peer's unrecorded deadFiles whose bytes no live file needs.
func (r *reconciler) removeUnneededFiles(ctx context.Context, key holderKey, deadFiles []*wire.FileEntry) error {
	deadFiles, postponed, err := r.omitPostponedFiles(key.volumeID, deadFiles)
	if !postponed.IsEmpty() {
		r.peersWithKeptFiles.Store(key.peerID, struct{}{})
	}
	if err != nil || len(deadFiles) == 0 {
		return err
	}
	token, err := r.peerClient.fetchDeadRemovalToken(ctx, key)
	if err != nil {
		return err
	}
	if deadFiles, err = r.omitNeededDeadFiles(key.peerID, deadFiles); err != nil || len(deadFiles) == 0 {
		return err
	}
	_, err = wire.Remove.Call(ctx, r.Network.Route(key.peerID), &wire.RemoveRequest{VolumeId: key.volumeID, Files: deadFiles, FencingToken: token})
	return err
}
