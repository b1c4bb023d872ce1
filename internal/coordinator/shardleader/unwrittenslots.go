package shardleader

// A slot without a copy on record may have been filled by a write whose answer was lost. It is certainly empty if this
// leader reserved it, and has since permitted no write that can have completed.

import (
	"sync"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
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
func (s *slotManager) trackNewSlots(job *copyJob) {
	s.unwrittenSlots.editEntry(holderKey{job.volumeID, job.destination.PeerID}, func(entry *unwrittenSlots) {
		files := job.files
		if holder := s.getVolume(job.volumeID).FindPeer(job.destination.PeerID); holder != nil {
			files = files.Intersect(holder.Unreserved)
		}
		entry.files = entry.files.Union(files.Subtract(entry.inFlight))
	})
}

// pruneUnwrittenSlots follows a job, and forgets the files of which it left its destination no empty slot.
func (s *slotManager) pruneUnwrittenSlots(job *copyJob) {
	s.unwrittenSlots.editEntry(holderKey{job.volumeID, job.destination.PeerID}, func(entry *unwrittenSlots) {
		var empty seqset.Set
		if holder := s.getVolume(job.volumeID).FindPeer(job.destination.PeerID); holder != nil && holder.IsWritable() {
			empty = holder.SelectReserved(holder.Missing)
		}
		entry.files = entry.files.Intersect(empty)
	})
}

// listUnwrittenSlots returns the files of which holder certainly has no copy.
func (s *slotManager) listUnwrittenSlots(volume *catalog.Volume, holder *catalog.Holder) (files seqset.Set) {
	s.unwrittenSlots.editEntry(makeHolderKey(volume, holder), func(entry *unwrittenSlots) { files = entry.files.Subtract(entry.inFlight) })
	return files.Intersect(holder.Missing).Subtract(holder.Corrupt).Subtract(holder.Unremoved)
}
