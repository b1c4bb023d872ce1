package shardleader

// A slot without a copy on record may have been filled by a write whose answer was lost. It is certainly empty if this
// leader reserved it, and has since permitted no write that can have completed.

import (
	"context"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/roster"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// unwrittenSlots is the certainly empty slots of one holder: those of files that are not in inFlight.
type unwrittenSlots struct{ files, inFlight seqset.Set }

// unwrittenSlotTable lasts one term. An omission is safe: that slot counts toward the copy limit.
type unwrittenSlotTable struct {
	mutex   sync.Mutex
	entries map[holderKey]unwrittenSlots
}

func (t *unwrittenSlotTable) editEntry(key holderKey, edit func(*unwrittenSlots)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[key]
	if edit(&entry); entry == (unwrittenSlots{}) {
		delete(t.entries, key)
		return
	}
	if t.entries == nil {
		t.entries = map[holderKey]unwrittenSlots{}
	}
	t.entries[key] = entry
}

// noteUpload must precede the response that makes a holder a target of generation.
func (t *unwrittenSlotTable) noteUpload(key holderKey, generation uint64) {
	t.editEntry(key, func(entry *unwrittenSlots) {
		if entry.files.Contains(generation) {
			entry.files = entry.files.Subtract(seqset.Of(generation))
		}
	})
}

// beginBatch must precede the request to copy batch. A file in two concurrent batches counts as written.
func (t *unwrittenSlotTable) beginBatch(key holderKey, batch seqset.Set) {
	t.editEntry(key, func(entry *unwrittenSlots) {
		entry.files, entry.inFlight = entry.files.Subtract(entry.inFlight.Intersect(batch)), entry.inFlight.Union(batch)
	})
}

// finishBatch counts batch as written, except for the files that the gateway reported as unsent.
func (t *unwrittenSlotTable) finishBatch(key holderKey, batch, unsent seqset.Set) {
	t.editEntry(key, func(entry *unwrittenSlots) {
		entry.files, entry.inFlight = entry.files.Subtract(batch.Subtract(unsent)), entry.inFlight.Subtract(batch)
	})
}

// trackNewSlots must precede the reservation of a job's slots. A file without a slot has no write in flight. The volume
// is read under the table's mutex, so that any write to a newer slot is noted afterwards.
func (l *Leader) trackNewSlots(job *copyJob) {
	l.unwrittenSlots.editEntry(holderKey{job.volumeID, job.destination.PeerID}, func(entry *unwrittenSlots) {
		files := job.files
		if holder := l.getVolume(job.volumeID).FindPeer(job.destination.PeerID); holder != nil {
			files = files.Intersect(holder.Unreserved)
		}
		entry.files = entry.files.Union(files.Subtract(entry.inFlight))
	})
}

// freeUnwrittenSlots follows a job, and frees its destination's certainly empty slots. They need no fence, so the peer may be
// offline, and the next leader need not assume a copy in them.
func (l *Leader) freeUnwrittenSlots(ctx context.Context, job *copyJob) {
	defer l.pruneUnwrittenSlots(job)
	volume := l.getVolume(job.volumeID)
	holder := volume.FindPlacement(job.destination.Placement)
	if holder == nil || !holder.IsWritable() {
		return
	}
	files := holder.SelectReserved(l.listUnwrittenSlots(volume, holder))
	if files = files.Subtract(l.listWrittenFiles(volume.ID, files, uploadTimeout)); files.IsEmpty() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	if err := l.evictEmptySlots(ctx, volume.ID, holder.Placement, files); err != nil {
		l.Logger.Debug("unwritten slots were not freed", "error", err)
		return
	}
	// An upload may have chosen a slot before the eviction. It has noted that once it releases the planner.
	l.plan(func(*roster.Table) {
		l.unwrittenSlots.editEntry(makeHolderKey(volume, holder), func(entry *unwrittenSlots) { files = files.Intersect(entry.files).Subtract(entry.inFlight) })
	})
	l.recordTransfer(ctx, &catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{
		{VolumeId: volume.ID, PeerId: holder.PeerID, Placement: holder.Placement, Removed: []byte(files)},
	}})
}

// pruneUnwrittenSlots follows a job, and forgets the files of which it left its destination no empty slot.
func (l *Leader) pruneUnwrittenSlots(job *copyJob) {
	l.unwrittenSlots.editEntry(holderKey{job.volumeID, job.destination.PeerID}, func(entry *unwrittenSlots) {
		var empty seqset.Set
		if holder := l.getVolume(job.volumeID).FindPeer(job.destination.PeerID); holder != nil && holder.IsWritable() {
			empty = holder.SelectReserved(holder.Missing)
		}
		entry.files = entry.files.Intersect(empty)
	})
}

// listUnwrittenSlots returns the files of which holder certainly has no copy.
func (l *Leader) listUnwrittenSlots(volume *catalog.Volume, holder *catalog.Holder) (files seqset.Set) {
	l.unwrittenSlots.editEntry(makeHolderKey(volume, holder), func(entry *unwrittenSlots) { files = entry.files.Subtract(entry.inFlight) })
	return files.Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved)
}
