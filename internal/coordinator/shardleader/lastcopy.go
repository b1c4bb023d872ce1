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

	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// evidenceLifetime is how long a verification, or the decision of a release, permits a request.
	evidenceLifetime = copyproof.EvidenceLifetime
	// A holder that keeps failing its requests causes reads of rereadRate bytes per second from the others, and at least
	// one verification in each maxRereadDelay.
	rereadRate     = 64 << 10
	maxRereadDelay = time.Hour
	// renewalAge leaves evidence the time for the request of a fencing token.
	renewalAge = evidenceLifetime - 5*time.Second
	// maxEvidenceRounds lets the guard read back the files whose earlier evidence it failed to renew.
	maxEvidenceRounds = 2
)

// removalEvidence is what permits removals from one holder.
type removalEvidence struct {
	// observations are of the other holders, and of any age.
	observations []observation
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

// noteVerification follows reads and proofs of checkedBytes that permit a request.
func (t *evidenceTable) noteVerification(key holderKey, checkedBytes int64) {
	t.editEntry(key, func(entry *removalEvidence) {
		if entry.failedRequestCount > 1 && checkedBytes > 0 {
			entry.nextReadTime = time.Now().Add(time.Duration(min(checkedBytes/rereadRate, int64(maxRereadDelay/time.Second))) * time.Second)
		}
	})
}

// isReadDelayed reports whether the holder key has failed too many requests to cause a verification now.
func (t *evidenceTable) isReadDelayed(key holderKey) (isDelayed bool) {
	t.editEntry(key, func(entry *removalEvidence) { isDelayed = time.Now().Before(entry.nextReadTime) })
	return isDelayed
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

// noteObservations offers observations of other holders for a removal from the holder key.
func (g *removalGuard) noteObservations(key holderKey, observations ...observation) {
	g.evidence.editEntry(key, func(entry *removalEvidence) {
		for _, added := range observations {
			entry.observations = addObservation(entry.observations, added)
		}
	})
}

// selectUsableObservations returns the intact copies among files that are still on record for active, online holders. Each file is
// in one result, and the latest observation comes first.
func (g *removalGuard) selectUsableObservations(key holderKey, observations []observation, files seqset.Set) (usable []observation) {
	volume := g.getVolume(key.volumeID)
	for _, result := range slices.Backward(observations) {
		holder := volume.FindPeer(result.peerID)
		if holder == nil || holder.PeerID == key.peerID || !g.getClass(holder).includes(classWritable|classOnline) {
			continue
		}
		if result.intact = result.intact.Intersect(files).Intersect(volume.ListCopies(holder)); !result.intact.IsEmpty() {
			usable, files = append(usable, result), files.Subtract(result.intact)
		}
	}
	return usable
}

// listRedundantFiles returns the files of which another holder's current connection had an intact copy within maxAge.
func (g *removalGuard) listRedundantFiles(key holderKey, maxAge time.Duration) seqset.Set {
	var observations []observation
	g.evidence.editEntry(key, func(entry *removalEvidence) { observations = slices.Clone(entry.observations) })
	observations = slices.DeleteFunc(observations, func(result observation) bool { return result.isExpired(maxAge) || !g.isConnected(result) })
	return listIntactFiles(g.selectUsableObservations(key, observations, g.getVolume(key.volumeID).Live))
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
func (g *removalGuard) guardRemoval(ctx context.Context, key holderKey, files seqset.Set) (removalVerdict, error) {
	return g.guardBytes(ctx, key, files, "")
}

// guardBytes is guardRemoval for a request that removes only the earlier generations of those of files that are in spared.
func (g *removalGuard) guardBytes(ctx context.Context, key holderKey, files, spared seqset.Set) (verdict removalVerdict, err error) {
	// stored is the files of which the holder may have bytes.
	stored := files.Intersect(g.getVolume(key.volumeID).Live)
	var uncounted []observation
	if !stored.Subtract(g.listRedundantFiles(key, renewalAge)).IsEmpty() {
		intact, damaged, err := g.peerClient.listStoredFiles(ctx, key)
		if err != nil {
			return verdict, err
		}
		superseded, err := g.peerClient.findStoredSuccessors(ctx, key, intact.Union(damaged))
		if err != nil {
			return verdict, fmt.Errorf("list the dead files of volume %016x on peer %016x: %w: %w", key.volumeID, key.peerID, errPeerRequestFailed, err)
		}
		verdict.listed, stored = intact, stored.Intersect(intact.Union(damaged).Subtract(spared).Union(superseded.listLiveFiles(key.volumeID)))
		g.verifyRemainingCopies(ctx, key, stored)
		uncounted = g.observeUncountedBytes(ctx, key, stored.Subtract(g.listRedundantFiles(key, evidenceLifetime)))
	}
	if verdict.fencingToken, err = g.peerClient.fetchFencingToken(ctx, key); err != nil {
		return verdict, err
	}
	// The evidence is assessed after the token was issued, so that no pause of this process lets it age unnoticed.
	preceded := g.listPrecededFiles(ctx, key, uncounted)
	verdict.redundant = g.listRedundantFiles(key, evidenceLifetime).Union(preceded)
	verdict.needed, err = g.peerClient.subtractAbsentFiles(ctx, key, stored.Subtract(verdict.redundant).Intersect(g.getVolume(key.volumeID).Live))
	return verdict, err
}

// errBytesNeeded fails a request although its peer answers.
var errBytesNeeded = fmt.Errorf("no other holder returned an intact copy: %w", errPeerRequestFailed)

func newNeededBytesError(key holderKey, needed seqset.Set) error {
	return fmt.Errorf("peer %016x keeps %d files of volume %016x, because %w", key.peerID, needed.Count(), key.volumeID, errBytesNeeded)
}

// verifyRemainingCopies gathers fresh evidence of one copy of each of files on the holders other than key. It reads back the files
// that have no evidence. That can take hours, so proofs then renew the evidence of all files together.
func (g *removalGuard) verifyRemainingCopies(ctx context.Context, key holderKey, files seqset.Set) {
	var observations []observation
	g.evidence.editEntry(key, func(entry *removalEvidence) { observations = entry.observations })
	isVerified := func() bool {
		files = files.Intersect(g.getVolume(key.volumeID).Live)
		return files.Subtract(g.listRedundantFiles(key, renewalAge)).IsEmpty()
	}
	if g.evidence.isReadDelayed(key) {
		return
	}
	var checkedBytes int64
	for round := 0; round < maxEvidenceRounds && !isVerified(); round++ {
		observations = g.selectUsableObservations(key, observations, files)
		unobserved := files.Subtract(listIntactFiles(observations))
		added, readBytes := g.readRemainingCopies(ctx, key, unobserved)
		observations, checkedBytes = append(observations, added...), checkedBytes+readBytes
		if g.noteObservations(key, observations...); isVerified() {
			break
		}
		// A file that no holder has returned needs no renewal, and no second round.
		if files = files.Intersect(listIntactFiles(observations)); isVerified() {
			return
		}
		var provenBytes int64
		observations, provenBytes = g.peerClient.renewObservations(ctx, key.volumeID, observations)
		checkedBytes += provenBytes
		g.noteObservations(key, observations...)
	}
	if isVerified() {
		g.evidence.noteVerification(key, checkedBytes)
	}
}

// readRemainingCopies reads one complete copy of each of files back from the holders other than key.
func (g *removalGuard) readRemainingCopies(ctx context.Context, key holderKey, files seqset.Set) (observations []observation, readBytes int64) {
	volume := g.getVolume(key.volumeID)
	for _, peerID := range g.orderSources(volume, g.getClass, files, key.peerID) {
		holder := volume.FindPeer(peerID)
		job := &copyJob{volumeID: key.volumeID, files: files.Intersect(volume.ListCopies(holder)), sourcePeerIDs: []uint64{peerID}}
		if !g.getClass(holder).includes(classWritable) || job.files.IsEmpty() {
			continue
		}
		result, err := g.copier.observeCopies(ctx, job)
		if err != nil {
			g.Logger.Debug("a remaining copy failed verification", "error", err)
		}
		observations, files, readBytes = append(observations, result), files.Subtract(result.intact), readBytes+job.transferredBytes
	}
	if readBytes > 0 {
		g.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: readBytes})
	}
	return observations, readBytes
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
