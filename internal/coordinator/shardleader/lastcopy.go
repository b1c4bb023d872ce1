package shardleader

// This file is the guard that every request passes, each time that it is sent, if it can remove bytes of a live file.
// The guard does not depend on what the catalog records about the holder: bytes that are on record as missing or
// damaged can be the best that is left of a file.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// evidenceLifetime is how long a verification, or the decision of a release, permits a request.
	evidenceLifetime = 30 * time.Second
	// A holder that keeps failing its requests causes reads of rereadRate bytes per second from the others, and at least
	// one verification in each maxRereadDelay.
	rereadRate     = 64 << 10
	maxRereadDelay = time.Hour
	// probeWindow is the number of concurrent small requests to one peer.
	probeWindow = 32
)

// remainingCopies is files that one connection of a peer was verified to have.
type remainingCopies struct {
	peerID, connectionID uint64
	files                seqset.Set
	time                 time.Time
}

// removalEvidence is what permits removals from one holder.
type removalEvidence struct {
	copies []remainingCopies
	// releaseTime is when a release last found floor verified copies in three groups, or zero once a request has used that.
	releaseTime time.Time
	// failedRequestCount counts the requests since the last that succeeded. After two, each verification delays the next until nextReadTime.
	failedRequestCount     int
	nextReadTime, editTime time.Time
}

// evidenceTable is safe for concurrent use.
type evidenceTable struct {
	mutex   sync.Mutex
	entries map[holderKey]*removalEvidence
}

func (t *evidenceTable) editEntry(key holderKey, edit func(*removalEvidence)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[holderKey]*removalEvidence{}
	}
	if t.entries[key] == nil {
		t.entries[key] = &removalEvidence{}
	}
	entry := t.entries[key]
	entry.editTime = time.Now()
	entry.copies = slices.DeleteFunc(entry.copies, func(copies remainingCopies) bool { return time.Since(copies.time) > evidenceLifetime })
	edit(entry)
}

// noteRequestResult follows each request that has passed the guard.
func (t *evidenceTable) noteRequestResult(key holderKey, err error) {
	t.editEntry(key, func(entry *removalEvidence) {
		if entry.failedRequestCount++; err == nil {
			entry.failedRequestCount, entry.nextReadTime = 0, time.Time{}
		}
	})
}

// deleteUnusedEntries keeps those of requests that are still being repeated.
func (t *evidenceTable) deleteUnusedEntries() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ holderKey, entry *removalEvidence) bool {
		return time.Since(entry.editTime) > 10*evidenceLifetime
	})
}

// removalGuard decides which live bytes a request may remove. It is safe for concurrent use.
type removalGuard struct {
	*shardAccess
	peerClient *peerClient
	copier     *copier

	evidence evidenceTable
}

// noteRemainingCopies records that remainingPeerID's copies of files were just verified for a removal from the holder key.
func (g *removalGuard) noteRemainingCopies(key holderKey, remainingPeerID uint64, files seqset.Set) {
	copies := remainingCopies{remainingPeerID, g.PeerTable.GetPeer(remainingPeerID).ConnectionID, files, time.Now()}
	g.evidence.editEntry(key, func(entry *removalEvidence) { entry.copies = append(entry.copies, copies) })
}

// listRedundantFiles returns the files that have a freshly verified copy on a holder other than key, which is still on
// record and has stayed connected.
func (g *removalGuard) listRedundantFiles(key holderKey) (files seqset.Set) {
	var verified []remainingCopies
	g.evidence.editEntry(key, func(entry *removalEvidence) { verified = slices.Clone(entry.copies) })
	volume := g.getVolume(key.volumeID)
	for _, copies := range verified {
		holder, peer := volume.FindPeer(copies.peerID), g.PeerTable.GetPeer(copies.peerID)
		if holder != nil && holder.IsWritable() && peer.IsOnline() && peer.ConnectionID == copies.connectionID {
			files = files.Union(copies.files.Intersect(volume.ListCopies(holder)))
		}
	}
	return files
}

// removalVerdict divides the live files of a request. A file that is in none of the sets has no bytes on the holder.
type removalVerdict struct {
	// redundant has a freshly verified copy on another holder.
	redundant seqset.Set
	// needed has no such copy, and the holder has bytes of it. They must not be removed.
	needed seqset.Set
	// listed is the files that the holder reported as intact, if it was asked.
	listed seqset.Set
	// fencingToken makes the peer refuse a request that arrives long after the verdict.
	fencingToken int64
}

// guardRemoval decides which of files the holder key may be asked to remove now.
func (g *removalGuard) guardRemoval(ctx context.Context, key holderKey, files seqset.Set) (verdict removalVerdict, err error) {
	// stored is the files of which the holder may have bytes.
	stored := files.Intersect(g.getVolume(key.volumeID).Live)
	if !stored.Subtract(g.listRedundantFiles(key)).IsEmpty() {
		intact, damaged, err := g.peerClient.listStoredFiles(ctx, key)
		if err != nil {
			return verdict, err
		}
		verdict.listed, stored = intact, stored.Intersect(intact.Union(damaged))
		g.verifyRemainingCopies(ctx, key, stored.Subtract(g.listRedundantFiles(key)))
	}
	if verdict.fencingToken, err = g.peerClient.fetchFencingToken(ctx, key); err != nil {
		return verdict, err
	}
	// The evidence is assessed after the token was issued, so that no pause of this process lets it age unnoticed.
	verdict.redundant = g.listRedundantFiles(key)
	verdict.needed, err = g.peerClient.subtractAbsentFiles(ctx, key, stored.Subtract(verdict.redundant).Intersect(g.getVolume(key.volumeID).Live))
	return verdict, err
}

func newNeededBytesError(key holderKey, needed seqset.Set) error {
	return fmt.Errorf("peer %016x keeps %d files of volume %016x, because no other holder returned an intact copy: %w",
		key.peerID, needed.Count(), key.volumeID, errPeerRequestFailed)
}

// verifyRemainingCopies reads one complete copy of each of files back from the holders other than key, and notes those that pass.
func (g *removalGuard) verifyRemainingCopies(ctx context.Context, key holderKey, files seqset.Set) {
	var initial removalEvidence
	g.evidence.editEntry(key, func(entry *removalEvidence) {
		initial = *entry
		initial.copies = slices.Clone(entry.copies)
	})
	if files.IsEmpty() || time.Now().Before(initial.nextReadTime) {
		return
	}
	verified, readBytes := map[uint64]seqset.Set{}, int64(0)
	volume := g.getVolume(key.volumeID)
	for _, peerID := range g.orderSources(volume, g.getClass, files, key.peerID) {
		holder := volume.FindPeer(peerID)
		job := &copyJob{volumeID: key.volumeID, files: files.Intersect(volume.ListCopies(holder)), sourcePeerIDs: []uint64{peerID}}
		if !g.getClass(holder).includes(classWritable) || job.files.IsEmpty() {
			continue
		}
		if err := g.copier.verifyStoredCopies(ctx, job); err != nil {
			g.Logger.Debug("a remaining copy failed verification", "error", err)
		}
		verified[peerID], files, readBytes = job.copied, files.Subtract(job.copied), readBytes+job.transferredBytes
	}
	if readBytes == 0 {
		return
	}
	g.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: readBytes})
	for peerID, copies := range verified {
		g.noteRemainingCopies(key, peerID, copies)
	}
	g.evidence.editEntry(key, func(entry *removalEvidence) {
		if !files.IsEmpty() {
			return
		}
		// This verification completes the earlier ones, which must not have expired during it.
		for _, copies := range initial.copies {
			copies.time = time.Now()
			entry.copies = append(entry.copies, copies)
		}
		if entry.failedRequestCount > 1 {
			entry.nextReadTime = time.Now().Add(time.Duration(min(readBytes/rereadRate, int64(maxRereadDelay/time.Second))) * time.Second)
		}
	})
}

// selectFilesConcurrently returns the generations of the files that satisfy isSelected.
func selectFilesConcurrently(files []*wire.FileEntry, isSelected func(*wire.FileEntry) bool) seqset.Set {
	generations := make([]uint64, len(files))
	var calls sync.WaitGroup
	for index, file := range files {
		calls.Go(func() {
			if isSelected(file) {
				generations[index] = file.Generation
			}
		})
	}
	calls.Wait()
	return seqset.Of(slices.DeleteFunc(generations, func(generation uint64) bool { return generation == 0 })...)
}

func makeHolderKey(volume *catalog.Volume, holder *catalog.Holder) holderKey {
	return holderKey{volume.ID, holder.PeerID}
}
