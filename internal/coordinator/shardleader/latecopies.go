package shardleader

// A peer can bring unrecorded copies after a recovery has ended. Their files are not absent, so gateways search the peers for them
// as during the recovery, until holdfast recover records them.

import (
	"context"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxLatePeerCopies bounds the copies of one peer in a lateCopyTable, and maxLateCopies those of all.
const (
	maxLatePeerCopies = 1 << 14
	maxLateCopies     = 1 << 18
)

// lateCopyTable has, by peer, the unrecorded copies of its last inventory.
type lateCopyTable struct {
	mutex     sync.RWMutex
	byPeer    map[uint64]map[crypt.FileID]uploadKey
	copyCount int
}

func (t *lateCopyTable) replaceCopies(peerID uint64, copies map[crypt.FileID]uploadKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.copyCount -= len(t.byPeer[peerID])
	if delete(t.byPeer, peerID); len(copies) == 0 || t.copyCount+len(copies) > maxLateCopies {
		return
	}
	if t.byPeer == nil {
		t.byPeer = map[uint64]map[crypt.FileID]uploadKey{}
	}
	t.byPeer[peerID], t.copyCount = copies, t.copyCount+len(copies)
}

func (t *lateCopyTable) findCopies(fileID crypt.FileID) (found []uploadKey) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, copies := range t.byPeer {
		if key, isListed := copies[fileID]; isListed {
			found = append(found, key)
		}
	}
	return found
}

// listLateCopies reads the file IDs of the unrecorded generations that a peer has listed by volume. After an error the table is unchanged.
func (r *reconciler) listLateCopies(ctx context.Context, peerID uint64, listed map[uint64]seqset.Set) error {
	history, copies := r.Shard.GetMeta().History, map[crypt.FileID]uploadKey{}
	if history.GetRollbackTimeMs() == 0 || history.MayLackFiles {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listPageTimeout+peerCallTimeout)
	defer cancel()
	for volumeID, generations := range listed {
		unrecorded := r.listUnrecorded(volumeID, generations)
		if unrecorded.IsEmpty() || len(copies) == maxLatePeerCopies {
			continue
		}
		request := &wire.ListFilesRequest{VolumeId: volumeID, AfterGeneration: max(unrecorded.GetMinimum(), 1) - 1}
		if err := r.peerClient.visitRequestedPages(ctx, peerID, request, func(page *wire.ListFilesResponse) error {
			for _, file := range page.Files {
				if id, err := crypt.ParseFileID(file.FileId); err == nil && unrecorded.Contains(file.Generation) && len(copies) < maxLatePeerCopies {
					copies[id] = uploadKey{volumeID, file.Generation}
				}
			}
			return nil
		}); err != nil {
			return fmt.Errorf("list the unrecorded files of volume %016x on peer %016x: %w", volumeID, peerID, err)
		}
	}
	r.lateCopies.replaceCopies(peerID, copies)
	return nil
}

// CheckLateCopies fails with CodeUnavailable if a peer has listed a copy that holdfast recover would record, of a file that the shard lacks.
func (l *Leader) CheckLateCopies(fileID []byte) error {
	id, err := crypt.ParseFileID(fileID)
	if err != nil {
		return link.Errorf(link.CodeInvalid, "%v", err)
	}
	for _, key := range l.reconciler.lateCopies.findCopies(id) {
		var classes []wire.CopyClass
		if err := l.Group.View(func(reader pebble.Reader) (err error) {
			classes, err = l.Shard.ClassifyCopies(reader, key.volumeID, []*wire.FileEntry{{FileId: fileID, Generation: key.generation}})
			return err
		}); err != nil {
			return err
		}
		if classes[0] == wire.CopyClass_COPY_CLASS_ADOPTABLE {
			return link.Errorf(link.CodeUnavailable, "a peer has a copy of the file from before an accepted loss; run holdfast recover")
		}
	}
	return nil
}
