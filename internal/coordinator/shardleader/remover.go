package shardleader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// remover sends the removal, fence and drop requests that the catalog has on record.
type remover struct {
	*shardAccess
	peerClient *peerClient
	slots      *slotManager
	placer     *placer
	reconciler *reconciler
	guard      *removalGuard
}

// dropOneEmptyHolder stops when the volume changes, because a drop is valid for one version of it.
func (r *remover) dropOneEmptyHolder(ctx context.Context, volume *catalog.Volume, holders []*catalog.Holder) (err error) {
	for _, index := range r.random.Perm(len(holders)) {
		if r.Shard.GetVolume(volume.ID) != volume {
			break
		}
		dropErr := r.beginDrop(ctx, volume, holders[index])
		if dropErr == nil {
			return nil
		}
		err = errors.Join(err, dropErr)
	}
	return err
}

// sendRemovals asks a holder to remove its evicted copies and its dead generations. Neither waits for the other.
// kept is the dead generations whose bytes a live file needs, or whose removal is postponed.
func (r *remover) sendRemovals(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) (kept seqset.Set, err error) {
	var evictions errgroup.Group
	evictions.Go(func() error { return r.removeEvictedCopies(ctx, volume, holder) })
	kept, err = r.removeDeadGenerations(ctx, volume, holder, holder.Unremoved.Subtract(volume.ListFiles()))
	return kept, errors.Join(err, evictions.Wait())
}

// removeFiles is sendRemovals for a caller that needs the evicted slots, or the tombstones of deleted files.
func (r *remover) removeFiles(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	_, err := r.sendRemovals(ctx, volume, holder)
	return err
}

// removeFilesInBackground is sendRemovals for maintenance, which repeats it while it fails. The holders of a deleted file then confirm their removals in one entry.
func (r *remover) removeFilesInBackground(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	// A repair may be waiting for the slot of an evicted copy, and a long list takes one commit for each request.
	if holder.Unremoved.Intersect(volume.ListFiles()).IsEmpty() && holder.Unremoved.Count() <= maxRemovalFiles {
		ctx = consensus.WithBackground(ctx)
	}
	kept, err := r.sendRemovals(ctx, volume, holder)
	switch {
	case err != nil, kept.IsEmpty():
		return err
	case kept.Subtract(r.Shard.ListReopenableGenerations(volume.ID)).IsEmpty():
		return errRemovalPostponed
	}
	return newNeededBytesError(makeHolderKey(volume, holder), kept)
}

// removeEvictedCopies sends requests for those of a holder's evicted files that pass the guard, which decides each request by itself.
// The others keep their slots, and are a source for a reconstruction.
func (r *remover) removeEvictedCopies(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	key, evicted := makeHolderKey(volume, holder), holder.Unremoved.Intersect(volume.ListFiles())
	var needed seqset.Set
	for generations := range slices.Chunk(slices.Collect(evicted.All()), maxRemovalFiles) {
		batch := seqset.Of(generations...)
		verdict, err := r.guard.guardRemoval(ctx, key, batch)
		if permitted := batch.Subtract(verdict.needed); err == nil && !permitted.IsEmpty() {
			request := &wire.RemoveRequest{VolumeId: volume.ID, Surplus: true, FencingToken: verdict.fencingToken}
			if request.Files, _, err = r.readManifest(volume.ID, permitted, maxRemovalFiles, unlimitedBytes); err == nil {
				err = r.sendRemoval(ctx, holder, request)
			}
			r.guard.evidence.noteRequestResult(key, err)
		}
		if err != nil {
			return err
		}
		needed = needed.Union(verdict.needed)
	}
	if !needed.IsEmpty() {
		return newNeededBytesError(key, needed)
	}
	return nil
}

// removeDeadGenerations sends requests for dead generations. One whose content is live again stays while its bytes are needed.
func (r *remover) removeDeadGenerations(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, dead seqset.Set) (kept seqset.Set, failure error) {
	var superseded []*wire.FileEntry
	for generations := range slices.Chunk(slices.Collect(dead.All()), maxRemovalFiles) {
		files, _, err := r.readManifest(volume.ID, seqset.Of(generations...), maxRemovalFiles, unlimitedBytes)
		if err != nil {
			return "", err
		}
		files, postponed, err := r.omitPostponedFiles(volume.ID, files)
		if err != nil {
			return "", err
		}
		if kept = kept.Union(postponed); len(files) == 0 {
			continue
		}
		var token int64
		if token, failure = r.peerClient.fetchDeadRemovalToken(ctx, makeHolderKey(volume, holder)); failure != nil {
			break
		}
		found, err := r.findSuccessors(files)
		if err != nil {
			return "", err
		}
		var deleted []*wire.FileEntry
		for _, file := range files {
			if _, isLive := found[file.Generation]; isLive {
				superseded = append(superseded, file)
			} else {
				deleted = append(deleted, file)
			}
		}
		if failure = r.sendRemoval(ctx, holder, &wire.RemoveRequest{VolumeId: volume.ID, Files: deleted, FencingToken: token}); failure != nil {
			break
		}
	}
	for files := range slices.Chunk(superseded, maxRemovalFiles) {
		remaining, err := r.removeSupersededFiles(ctx, makeHolderKey(volume, holder), holder, files)
		if kept = kept.Union(remaining); err != nil {
			return kept, errors.Join(failure, err)
		}
	}
	return kept, failure
}

// removeSupersededFiles sends one request for those of the dead files whose bytes the live generations do not need, and returns the others.
func (r *remover) removeSupersededFiles(ctx context.Context, key holderKey, holder *catalog.Holder, files []*wire.FileEntry) (seqset.Set, error) {
	token, err := r.peerClient.fetchDeadRemovalToken(ctx, key)
	if err != nil {
		return "", err
	}
	found, err := r.findSuccessors(files)
	if err != nil {
		return "", err
	}
	volume, live := r.getVolume(key.volumeID), found.listLiveFiles(key.volumeID)
	// Below floor, the bytes stay readable until a repair replaces them in their slot.
	belowFloor := countComputers(volume, r.getCurrentPeer, classServing).listBelow(int(r.Settings.Floor))
	kept, err := r.peerClient.subtractAbsentFiles(ctx, key, holder.SelectReserved(holder.Missing).Intersect(live).Intersect(belowFloor))
	if err != nil {
		return "", err
	}
	verdict := removalVerdict{fencingToken: token}
	if guarded := live.Subtract(kept); !guarded.IsEmpty() {
		if verdict, err = r.guard.guardBytes(ctx, key, guarded, guarded); err != nil {
			return "", err
		}
	}
	kept, all := kept.Union(verdict.needed), wire.ListGenerations(files)
	files = slices.DeleteFunc(files, func(file *wire.FileEntry) bool {
		successor := found[file.Generation]
		if successor.volumeID != key.volumeID {
			return r.isUnreachable(successor)
		}
		return kept.Contains(successor.generation)
	})
	if len(files) > 0 {
		err = r.sendRemoval(ctx, holder, &wire.RemoveRequest{VolumeId: key.volumeID, Files: files, FencingToken: verdict.fencingToken})
		r.guard.evidence.noteRequestResult(key, err)
	}
	return all.Subtract(wire.ListGenerations(files)), err
}

// sendRemoval sends request under holder's placement number, unless it has no files, and records the confirmation.
func (r *remover) sendRemoval(ctx context.Context, holder *catalog.Holder, request *wire.RemoveRequest) error {
	if len(request.Files) == 0 {
		return nil
	}
	request.Placement = holder.Placement
	callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
	_, err := wire.Remove.Call(callContext, r.Network.Route(holder.PeerID), request)
	if cancel(); err != nil {
		return fmt.Errorf("remove %d files of volume %016x on peer %016x: %w: %w", len(request.Files), request.VolumeId, holder.PeerID, errPeerRequestFailed, err)
	}
	removed := wire.ListGenerations(request.Files)
	return r.updateHolder(ctx, &catalogpb.CopyUpdate{VolumeId: request.VolumeId, PeerId: holder.PeerID, Placement: holder.Placement, Removed: []byte(removed)})
}
