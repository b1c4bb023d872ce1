package shardleader

// This file is the guard that every order passes, each time that it is sent, if it can remove bytes of a live file.
// The guard does not depend on what the catalog records about the holder: bytes that are on record as missing or
// damaged can be the best that is left of a file.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// evidenceLifetime is how long a verification, or the decision of a release, permits an order.
	evidenceLifetime = 30 * time.Second
	// A holder that keeps failing its orders causes reads of rereadRate bytes per second from the others, and at least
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
	// releaseTime is when a release last found floor verified copies in three groups, or zero once an order has used that.
	releaseTime time.Time
	// failedOrderCount counts the orders since the last that succeeded. After two, each verification delays the next until nextReadTime.
	failedOrderCount       int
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

// noteOrderResult follows each order that has passed the guard.
func (t *evidenceTable) noteOrderResult(key holderKey, err error) {
	t.editEntry(key, func(entry *removalEvidence) {
		if entry.failedOrderCount++; err == nil {
			entry.failedOrderCount, entry.nextReadTime = 0, time.Time{}
		}
	})
}

// deleteUnusedEntries keeps those of orders that are still being repeated.
func (t *evidenceTable) deleteUnusedEntries() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ holderKey, entry *removalEvidence) bool {
		return time.Since(entry.editTime) > 10*evidenceLifetime
	})
}

// noteRemainingCopies records that remainingPeerID's copies of files were just verified for a removal from the holder key.
func (l *Leader) noteRemainingCopies(key holderKey, remainingPeerID uint64, files seqset.Set) {
	copies := remainingCopies{remainingPeerID, l.Roster.GetPeer(remainingPeerID).ConnectionID, files, time.Now()}
	l.maintenance.evidence.editEntry(key, func(entry *removalEvidence) { entry.copies = append(entry.copies, copies) })
}

// listRedundantFiles returns the files that have a freshly verified copy on a holder other than key, which is still on
// record and has stayed connected.
func (l *Leader) listRedundantFiles(key holderKey) (files seqset.Set) {
	var verified []remainingCopies
	l.maintenance.evidence.editEntry(key, func(entry *removalEvidence) { verified = slices.Clone(entry.copies) })
	volume := l.getVolume(key.volumeID)
	for _, copies := range verified {
		holder, peer := volume.FindPeer(copies.peerID), l.Roster.GetPeer(copies.peerID)
		if holder != nil && holder.IsWritable() && peer.IsOnline() && peer.ConnectionID == copies.connectionID {
			files = files.Union(copies.files.Intersect(volume.ListCopies(holder)))
		}
	}
	return files
}

// removalVerdict divides the live files of an order. A file that is in none of the sets has no bytes on the holder.
type removalVerdict struct {
	// redundant has a freshly verified copy on another holder.
	redundant seqset.Set
	// needed has no such copy, and the holder has bytes of it. They must not be removed.
	needed seqset.Set
	// listed is the files that the holder reported as intact, if it was asked.
	listed seqset.Set
	// orderToken makes the peer refuse an order that arrives long after the verdict.
	orderToken int64
}

// guardRemoval decides which of files the holder key may be ordered to remove now.
func (l *Leader) guardRemoval(ctx context.Context, key holderKey, files seqset.Set) (verdict removalVerdict, err error) {
	// stored is the files of which the holder may have bytes.
	stored := files.Intersect(l.getVolume(key.volumeID).Live)
	if !stored.Subtract(l.listRedundantFiles(key)).IsEmpty() {
		intact, damaged, err := l.listStoredFiles(ctx, key)
		if err != nil {
			return verdict, err
		}
		verdict.listed, stored = intact, stored.Intersect(intact.Union(damaged))
		l.verifyRemainingCopies(ctx, key, stored.Subtract(l.listRedundantFiles(key)))
	}
	if verdict.orderToken, err = l.fetchOrderToken(ctx, key); err != nil {
		return verdict, err
	}
	// The evidence is assessed after the token was issued, so that no pause of this process lets it age unnoticed.
	verdict.redundant = l.listRedundantFiles(key)
	verdict.needed, err = l.subtractAbsentFiles(ctx, key, stored.Subtract(verdict.redundant).Intersect(l.getVolume(key.volumeID).Live))
	return verdict, err
}

// fetchOrderToken fails for an outdated peer, whatever the roster says, so no order can wait there and then remove a last copy.
func (l *Leader) fetchOrderToken(ctx context.Context, key holderKey) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	response, err := wire.ListDamagedCopies.Call(ctx, l.Network.Route(key.peerID), &wire.DamagedCopiesRequest{VolumeId: key.volumeID})
	if err == nil && response.OrderToken == 0 {
		err = errors.New("the peer is outdated")
	}
	if err != nil {
		return 0, fmt.Errorf("get an order token from peer %016x: %w: %w", key.peerID, errOrderFailed, err)
	}
	return response.GetOrderToken(), nil
}

func newNeededBytesError(key holderKey, needed seqset.Set) error {
	return fmt.Errorf("peer %016x keeps %d files of volume %016x, because no other holder returned an intact copy: %w",
		key.peerID, needed.Count(), key.volumeID, errOrderFailed)
}

// listStoredFiles asks a holder for the generations of which it has bytes. It fails while the peer cannot read the
// volume's index.
func (l *Leader) listStoredFiles(ctx context.Context, key holderKey) (intact, damaged seqset.Set, err error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	addDamaged := func() error {
		generations, err := l.fetchDamagedCopies(ctx, key)
		damaged = damaged.Union(generations)
		return err
	}
	addIntact := func() error {
		return l.visitListedFiles(ctx, key, func(files []*wire.FileEntry) error {
			var generations []uint64
			for _, file := range files {
				if file.Generation < seqset.MaxValue {
					generations = append(generations, file.Generation)
				}
			}
			intact = intact.Union(seqset.Of(generations...))
			return nil
		})
	}
	// A copy can move between the two lists in either direction.
	for _, addList := range []func() error{addDamaged, addIntact, addDamaged} {
		if err := addList(); err != nil {
			return "", "", fmt.Errorf("list volume %016x on peer %016x: %w: %w", key.volumeID, key.peerID, errOrderFailed, err)
		}
	}
	return intact, damaged, nil
}

func (l *Leader) fetchDamagedCopies(ctx context.Context, key holderKey) (seqset.Set, error) {
	response, err := wire.ListDamagedCopies.Call(ctx, l.Network.Route(key.peerID), &wire.DamagedCopiesRequest{VolumeId: key.volumeID})
	if err != nil {
		return "", err
	}
	return seqset.Parse(response.Generations)
}

// verifyRemainingCopies reads one complete copy of each of files back from the holders other than key, and notes those that pass.
func (l *Leader) verifyRemainingCopies(ctx context.Context, key holderKey, files seqset.Set) {
	var initial removalEvidence
	l.maintenance.evidence.editEntry(key, func(entry *removalEvidence) {
		initial = *entry
		initial.copies = slices.Clone(entry.copies)
	})
	if files.IsEmpty() || time.Now().Before(initial.nextReadTime) {
		return
	}
	verified, readBytes := map[uint64]seqset.Set{}, int64(0)
	volume := l.getVolume(key.volumeID)
	for _, peerID := range l.orderSources(volume, l.getClass, files, key.peerID) {
		holder := volume.FindPeer(peerID)
		job := &copyJob{volumeID: key.volumeID, files: files.Intersect(volume.ListCopies(holder)), sourcePeerIDs: []uint64{peerID}}
		if !l.getClass(holder).includes(classWritable) || job.files.IsEmpty() {
			continue
		}
		if err := l.verifyStoredCopies(ctx, job); err != nil {
			l.Logger.Debug("a remaining copy failed verification", "error", err)
		}
		verified[peerID], files, readBytes = job.copied, files.Subtract(job.copied), readBytes+job.transferredBytes
	}
	if readBytes == 0 {
		return
	}
	l.recordTransfer(ctx, &catalogpb.UpdateCopies{RepairBytes: readBytes})
	for peerID, copies := range verified {
		l.noteRemainingCopies(key, peerID, copies)
	}
	l.maintenance.evidence.editEntry(key, func(entry *removalEvidence) {
		if !files.IsEmpty() {
			return
		}
		// This verification completes the earlier ones, which must not have expired during it.
		for _, copies := range initial.copies {
			copies.time = time.Now()
			entry.copies = append(entry.copies, copies)
		}
		if entry.failedOrderCount > 1 {
			entry.nextReadTime = time.Now().Add(time.Duration(min(readBytes/rereadRate, int64(maxRereadDelay/time.Second))) * time.Second)
		}
	})
}

// verifyStoredCopies verifies the copies of a job's one source, so that they can justify a removal. A peer can still read a
// pack whose file was deleted, and checks that only for a proof.
func (l *Leader) verifyStoredCopies(ctx context.Context, job *copyJob) error {
	// The first proof spares the read-back of copies that would fail the second. Only a read reports a missing or damaged file.
	err := l.proveStorage(ctx, job, job.files)
	if code := link.GetCode(err); err != nil && code != link.CodeNotFound && code != link.CodeCorrupt {
		return err
	}
	readErr := l.runCopyJob(ctx, job)
	if err := l.proveStorage(ctx, job, job.copied); err != nil {
		job.copied = ""
		return err
	}
	return cmp.Or(l.excludeUnlistedCopies(ctx, job), readErr)
}

// excludeUnlistedCopies follows a proof, which covers one file. If the proof made the source load a pack that had replaced
// the one that was read, the others may be gone.
func (l *Leader) excludeUnlistedCopies(ctx context.Context, job *copyJob) error {
	if job.copied.Count() < 2 {
		return nil
	}
	listed, _, err := l.listStoredFiles(ctx, holderKey{job.volumeID, job.sourcePeerIDs[0]})
	unlisted := job.copied.Subtract(listed).Intersect(l.getVolume(job.volumeID).Live)
	if job.copied = job.copied.Subtract(unlisted); err == nil && !unlisted.IsEmpty() {
		return fmt.Errorf("peer %016x returned %d files of volume %016x that it no longer lists", job.sourcePeerIDs[0], unlisted.Count(), job.volumeID)
	}
	return err
}

// proveStorage asks a job's one source for a proof of the first live one of generations.
func (l *Leader) proveStorage(ctx context.Context, job *copyJob, generations seqset.Set) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	for {
		files, generation, err := l.readManifest(job.volumeID, generations.Intersect(l.getVolume(job.volumeID).Live), 1, unlimitedBytes)
		if err == nil && len(files) > 0 {
			request := &wire.ProveRequest{VolumeId: job.volumeID, File: files[0], Length: 1, Nonce: wire.NewProofNonce()}
			_, err = wire.Prove.Call(ctx, l.Network.Route(job.sourcePeerIDs[0]), request)
		}
		switch {
		case err == nil:
			return nil
		case len(files) == 0 || !generation.Intersect(l.getVolume(job.volumeID).Live).IsEmpty():
			return fmt.Errorf("peer %016x did not prove that it still stores volume %016x: %w", job.sourcePeerIDs[0], job.volumeID, err)
		}
	}
}

// subtractAbsentFiles returns files without those for which a read from the holder key finds no bytes, so that a false
// listing blocks no order. It stops after the first batch in which the holder has bytes.
func (l *Leader) subtractAbsentFiles(ctx context.Context, key holderKey, files seqset.Set) (seqset.Set, error) {
	for !files.IsEmpty() {
		entries, batch, err := l.readManifest(key.volumeID, files, probeWindow, unlimitedBytes)
		if err != nil || len(entries) == 0 {
			return files, err
		}
		absent := selectFilesConcurrently(entries, func(file *wire.FileEntry) bool {
			ctx, cancel := context.WithTimeout(ctx, readProbeTimeout)
			defer cancel()
			request := &wire.ReadRequest{VolumeId: key.volumeID, FileId: file.FileId, Length: 1}
			_, _, err := wire.Read.CallWithPayload(ctx, l.Network.Route(key.peerID), request, nil)
			return link.GetCode(err) == link.CodeNotFound
		})
		if files = files.Subtract(absent); absent != batch {
			break
		}
	}
	return files, nil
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
