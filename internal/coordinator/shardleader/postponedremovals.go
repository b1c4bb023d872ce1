package shardleader

// A history that an accepted loss has passed over may have acknowledged content that the restored state has as deleted. Only a
// peer's position shows that, so the copies stay until every known peer has been inventoried, or the recovery has ended.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// postponementInterval is the time between the attempts of a postponed removal. It also delays the holder's other removals in the volume.
	postponementInterval = 2 * time.Second
	// positionReadTime is the longest that a reading of the peers' positions permits removals, so a later one follows the last inventory.
	positionReadTime = 3 * time.Second
)

var errRemovalPostponed = errors.New("copies that were deleted before the accepted loss stay until every peer has connected, or holdfast recover --finish")

// listPostponableGenerations returns those of a volume's dead generations whose copies may have to stay.
func (a *shardAccess) listPostponableGenerations(volumeID uint64, dead seqset.Set) (seqset.Set, error) {
	reopenable := a.Shard.ListReopenableGenerations(volumeID).Intersect(dead)
	if reopenable.IsEmpty() {
		return "", nil
	}
	if isAwaited, err := a.isPeerAwaited(); !isAwaited {
		return "", err
	}
	return reopenable, nil
}

// isPeerAwaited reports whether the shard is in a recovery, and has recently lacked the inventory of a known peer.
func (a *shardAccess) isPeerAwaited() (bool, error) {
	if isRecovering := a.Shard.GetMeta().History.GetMayLackFiles(); !isRecovering || a.awaitedPeers.IsValid() {
		return isRecovering, nil
	}
	count, err := a.countAwaitedPeers()
	if err != nil {
		return false, err
	}
	if count > 0 {
		a.inventoriedTime.Store(nil)
	} else if first := a.inventoriedTime.Load(); first == nil {
		a.inventoriedTime.Store(new(time.Now()))
	} else if time.Since(*first) > positionReadTime {
		return false, nil
	}
	a.awaitedPeers.Renew(time.Now().Add(postponementInterval))
	return true, nil
}

// reclassifyPostponedCopies implements wire.ClassifyCopiesRequest.PostponesRemovals.
func (a *shardAccess) reclassifyPostponedCopies(files []*wire.FileEntry, classes []wire.CopyClass) error {
	if isAwaited, err := a.isPeerAwaited(); !isAwaited {
		return err
	}
	return a.Group.View(func(reader pebble.Reader) error {
		for index, class := range classes {
			if class != wire.CopyClass_COPY_CLASS_DELETED {
				continue
			}
			if isPostponed, err := a.Shard.MayBeRecovered(reader, files[index].FileId); err != nil {
				return err
			} else if isPostponed {
				classes[index] = wire.CopyClass_COPY_CLASS_RECORDED
			}
		}
		return nil
	})
}

// omitPostponedFiles returns those of a volume's deadFiles that may be removed now, in place, and the generations of the others.
func (a *shardAccess) omitPostponedFiles(volumeID uint64, deadFiles []*wire.FileEntry) (removable []*wire.FileEntry, postponed seqset.Set, err error) {
	all := wire.ListGenerations(deadFiles)
	postponable, err := a.listPostponableGenerations(volumeID, all)
	if err != nil || postponable.IsEmpty() {
		return deadFiles, "", err
	}
	err = a.Group.View(func(reader pebble.Reader) (err error) {
		removable = slices.DeleteFunc(deadFiles, func(file *wire.FileEntry) (isPostponed bool) {
			if err == nil && postponable.Contains(file.Generation) {
				isPostponed, err = a.Shard.MayBeRecovered(reader, file.FileId)
			}
			return isPostponed
		})
		return err
	})
	return removable, all.Subtract(wire.ListGenerations(removable)), err
}

// removePostponedCopies frees the slots that online holders have of a dead generation, for an upload that has its content.
// After a failure, the upload is refused.
func (r *remover) removePostponedCopies(ctx context.Context, volume *catalog.Volume, generation uint64) {
	postponable, _ := r.listPostponableGenerations(volume.ID, seqset.Of(generation))
	files, _, err := r.readManifest(volume.ID, postponable, 1, unlimitedBytes)
	if err != nil || len(files) == 0 {
		return
	}
	var requests sync.WaitGroup
	for index := range volume.Holders {
		if holder := &volume.Holders[index]; holder.Unremoved.Contains(generation) && r.getClass(holder).includes(classOnline) {
			requests.Go(func() {
				if token, err := r.peerClient.fetchDeadRemovalToken(ctx, makeHolderKey(volume, holder)); err == nil {
					_ = r.sendRemoval(ctx, holder, &wire.RemoveRequest{VolumeId: volume.ID, Files: files, FencingToken: token})
				}
			})
		}
	}
	requests.Wait()
}
