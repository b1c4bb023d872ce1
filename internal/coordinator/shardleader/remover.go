package shardleader

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// removeFiles asks a holder to remove its evicted copies and its dead generations. Neither order waits for the other's success.
func (r *remover) removeFiles(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	evicted := holder.Unremoved.Intersect(volume.ListFiles())
	deadErr := r.sendRemoval(ctx, volume, holder, holder.Unremoved.Subtract(evicted), nil)
	return errors.Join(deadErr, r.removeEvictedCopies(ctx, volume, holder, evicted))
}

// removeFilesInBackground is removeFiles for maintenance. The holders of a deleted file then confirm their removals in one entry.
func (r *remover) removeFilesInBackground(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder) error {
	// A repair may be waiting for the slot of an evicted copy, and a long list takes one commit for each request.
	if holder.Unremoved.Intersect(volume.ListFiles()).IsEmpty() && holder.Unremoved.Count() <= maxRemovalFiles {
		ctx = consensus.WithBackground(ctx)
	}
	return r.removeFiles(ctx, volume, holder)
}

// removeEvictedCopies sends requests for those of the evicted files that pass the guard, which decides each request by itself.
// The others keep their slots, and are a source for a reconstruction.
func (r *remover) removeEvictedCopies(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, evicted seqset.Set) error {
	key := makeHolderKey(volume, holder)
	var needed seqset.Set
	for generations := range slices.Chunk(slices.Collect(evicted.All()), maxRemovalFiles) {
		batch := seqset.Of(generations...)
		verdict, err := r.guard.guardRemoval(ctx, key, batch)
		if permitted := batch.Subtract(verdict.needed); err == nil && !permitted.IsEmpty() {
			err = r.sendRemoval(ctx, volume, holder, permitted, &verdict)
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

// sendRemoval requests the removal of evicted copies that have passed the guard with verdict or, if that is nil, of dead generations.
func (r *remover) sendRemoval(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, generations seqset.Set, verdict *removalVerdict) error {
	for !generations.IsEmpty() {
		files, batch, err := r.readManifest(volume.ID, generations, maxRemovalFiles, unlimitedBytes)
		if err != nil || len(files) == 0 {
			return err
		}
		request := &wire.RemoveRequest{VolumeId: volume.ID, Files: files, Placement: holder.Placement}
		if verdict != nil {
			request.Surplus, request.FencingToken = true, verdict.fencingToken
		}
		callContext, cancel := context.WithTimeout(ctx, peerCallTimeout)
		_, err = wire.Remove.Call(callContext, r.Network.Route(holder.PeerID), request)
		if cancel(); err != nil {
			return fmt.Errorf("remove %d files of volume %016x on peer %016x: %w: %w", len(files), volume.ID, holder.PeerID, errPeerRequestFailed, err)
		}
		update := &catalogpb.CopyUpdate{VolumeId: volume.ID, PeerId: holder.PeerID, Placement: holder.Placement, Removed: []byte(batch)}
		if err := r.updateHolder(ctx, update); err != nil {
			return err
		}
		generations = generations.Subtract(batch)
	}
	return nil
}
