package shardleader

// Content that is uploaded again has the same sealed bytes, and a read names no generation. So a dead generation is
// superseded, and its bytes are those of a live file, while the same file ID is committed.

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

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

// listRecordedSuccessors returns the live files of which the catalog has an earlier generation on record for a holder.
func (a *shardAccess) listRecordedSuccessors(volume *catalog.Volume, holder *catalog.Holder) (seqset.Set, error) {
	deadFiles, _, err := a.readManifest(volume.ID, holder.Unremoved.Subtract(volume.ListFiles()), math.MaxInt, unlimitedBytes)
	if err != nil {
		return "", err
	}
	found, err := a.findSuccessors(deadFiles)
	return found.listLiveFiles(volume.ID), err
}

// predecessors maps live generations to the dead ones under which one peer has their bytes.
type predecessors map[uint64]uint64

// getStoredEntry returns file under the generation that the peer has, which a proof must name.
func (p predecessors) getStoredEntry(file *wire.FileEntry) *wire.FileEntry {
	if generation, isDead := p[file.Generation]; isDead {
		file = proto.CloneOf(file)
		file.Generation = generation
	}
	return file
}

// listStoredFiles returns stored, which is a listing of the peer, and the live files whose predecessors it has.
func (p predecessors) listStoredFiles(stored seqset.Set) seqset.Set {
	var generations []uint64
	for live, dead := range p {
		if stored.Contains(dead) {
			generations = append(generations, live)
		}
	}
	return stored.Union(seqset.Of(generations...))
}

// findStoredSuccessors returns the successors of the dead ones among stored, which is the generations of the holder key.
// It takes the file IDs from the peer, because the catalog may have purged them.
func (c *peerClient) findStoredSuccessors(ctx context.Context, key holderKey, stored seqset.Set) (successors, error) {
	dead := stored.Intersect(c.getVolume(key.volumeID).ListDead())
	if dead.IsEmpty() {
		return nil, nil
	}
	result := successors{}
	request := &wire.ListFilesRequest{VolumeId: key.volumeID, AfterGeneration: dead.GetMinimum() - 1, IncludesDamaged: true}
	err := c.visitRequestedPages(ctx, key.peerID, request, func(page *wire.ListFilesResponse) error {
		found, err := c.findSuccessors(slices.DeleteFunc(slices.Clone(page.Files), func(file *wire.FileEntry) bool { return !dead.Contains(file.Generation) }))
		maps.Copy(result, found)
		return err
	})
	return result, err
}

// provePredecessors returns the predecessors of files that the holder key has listed and proves, so that a false entry hides no true one.
func (c *peerClient) provePredecessors(ctx context.Context, key holderKey, listed, files seqset.Set) (predecessors, error) {
	found, err := c.findStoredSuccessors(ctx, key, listed)
	if err != nil {
		return nil, err
	}
	var entries []*wire.FileEntry
	for generation, successor := range found {
		if successor.volumeID == key.volumeID && files.Contains(successor.generation) {
			manifest, _, err := c.readManifest(key.volumeID, seqset.Of(successor.generation), 1, unlimitedBytes)
			if err != nil {
				return nil, err
			}
			for _, file := range manifest {
				entries = append(entries, predecessors{file.Generation: generation}.getStoredEntry(file))
			}
		}
	}
	result, nonce := predecessors{}, c.drawProofNonce()
	for batch := range slices.Chunk(entries, probeWindow) {
		proven := selectFilesConcurrently(batch, func(file *wire.FileEntry) bool {
			ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
			defer cancel()
			_, err := wire.Prove.Call(ctx, c.Network.Route(key.peerID), &wire.ProveRequest{VolumeId: key.volumeID, File: file, Length: 1, Nonce: nonce})
			return err == nil
		})
		for generation := range proven.All() {
			result[found[generation].generation] = generation
		}
	}
	return result, nil
}
