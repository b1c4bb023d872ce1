package locate

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// tombstone states that a file's generations up to generation are dead: in one volume or, for a bound, in all.
type tombstone struct {
	volumeID, generation uint64
	isBound              bool
	// isRevocable is that of wire.Tombstone.
	isRevocable bool
}

func (t tombstone) covers(volumeID, generation uint64) bool {
	return generation <= t.generation && (t.isBound || t.volumeID == volumeID)
}

// isSuspension reports whether the tombstone is that of an inherited takedown which may keep a live generation.
func (t tombstone) isSuspension() bool { return t.isBound && t.generation == math.MaxUint64 }

func (t tombstone) encode(id crypt.FileID) *wire.Tombstone {
	message := &wire.Tombstone{FileId: id[:], VolumeId: t.volumeID, Generation: t.generation}
	if t.isBound {
		message.Epoch = wire.DeleteBoundFlag
	}
	return message
}

func decodeTombstone(message *wire.Tombstone) (crypt.FileID, tombstone, error) {
	id, err := crypt.ParseFileID(message.GetFileId())
	decoded := tombstone{message.GetVolumeId(), message.GetGeneration(), message.GetEpoch()&wire.DeleteBoundFlag != 0, message.GetIsRevocable()}
	// A gateway of an earlier release passes a suspension on without is_revocable.
	decoded.isRevocable = decoded.isRevocable || decoded.isSuspension()
	return id, decoded, err
}

type tombstoneEntry struct {
	tombstone
	// sequence is the table's additionCount at the entry's addition, and loadNumber its loadCount when it last arrived.
	sequence, loadNumber uint64
}

// deadCopies has, by volume ID, the dead generations that some holder has not removed. It needs no file ID, so the deletes of one
// volume share a few bytes.
type deadCopies map[uint64]seqset.Set

func (d deadCopies) addPage(page *wire.ListDeadCopiesResponse) (err error) {
	if len(page.VolumeIds) != len(page.DeadGenerations) {
		return fmt.Errorf("a page has %d volume_ids and %d dead_generations; expected equal numbers", len(page.VolumeIds), len(page.DeadGenerations))
	}
	for index, volumeID := range page.VolumeIds {
		if d[volumeID], err = seqset.Parse(page.DeadGenerations[index]); err != nil {
			return fmt.Errorf("dead generations of volume %016x: %w", volumeID, err)
		}
	}
	return nil
}

// tombstoneTable has the dead generations of one shard that peers or stale replicas may still have: those of the last load, and by file
// ID the later and the latest ones.
type tombstoneTable struct {
	// retainedCount is the number of latest tombstones that stay although every holder has confirmed its removal. They cover a
	// holder that returns with an old disk.
	retainedCount uint64
	// mayHaveSuspensions spares isSuspended the mutex.
	mayHaveSuspensions atomic.Bool

	mutex                    sync.RWMutex
	entries                  map[crypt.FileID][]tombstoneEntry
	loaded                   deadCopies
	additionCount, loadCount uint64
}

func newTombstoneTable(retainedCount uint64) *tombstoneTable {
	return &tombstoneTable{retainedCount: retainedCount, entries: map[crypt.FileID][]tombstoneEntry{}}
}

// add reports whether the table lacked the tombstone.
func (t *tombstoneTable) add(id crypt.FileID, added tombstone) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if added.isSuspension() {
		t.mayHaveSuspensions.Store(true)
	}
	entries := t.entries[id]
	index := slices.IndexFunc(entries, func(entry tombstoneEntry) bool {
		return entry.volumeID == added.volumeID && entry.isBound == added.isBound && entry.isRevocable == added.isRevocable &&
			entry.isSuspension() == added.isSuspension()
	})
	if index >= 0 {
		if added.generation <= entries[index].generation {
			entries[index].loadNumber = t.loadCount
			return false
		}
		entries = slices.Delete(entries, index, index+1)
	}
	t.additionCount++
	t.entries[id] = append(entries, tombstoneEntry{added, t.additionCount, t.loadCount})
	return true
}

func (t *tombstoneTable) covers(id crypt.FileID, volumeID, generation uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.loaded[volumeID].Contains(generation) || slices.ContainsFunc(t.entries[id], func(entry tombstoneEntry) bool { return entry.covers(volumeID, generation) })
}

// isSuspended reports whether a file may be blocked although the replicas and the location index have it.
func (t *tombstoneTable) isSuspended(id crypt.FileID) bool {
	if !t.mayHaveSuspensions.Load() {
		return false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.ContainsFunc(t.entries[id], tombstoneEntry.isSuspension)
}

// appendMessages omits the revocable tombstones, which gateways would otherwise keep returning to each other.
func (t *tombstoneTable) appendMessages(messages []*wire.Tombstone, id crypt.FileID) []*wire.Tombstone {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, entry := range t.entries[id] {
		if !entry.isRevocable {
			messages = append(messages, entry.encode(id))
		}
	}
	return messages
}

// getCounts returns the number of additions so far, and the number of files and volumes in the table.
func (t *tombstoneTable) getCounts() (additionCount, entryCount uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.additionCount, uint64(len(t.entries) + len(t.loaded))
}

// beginLoad precedes the first page of a load. Loads do not overlap.
func (t *tombstoneTable) beginLoad() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loadCount++
}

// finishLoad follows the last page. It evicts the tombstones that have not arrived since beginLoad, except the latest irrevocable ones. Their deletes
// preceded the load, so loaded covers them unless every holder has removed its copy.
func (t *tombstoneTable) finishLoad(loaded deadCopies) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loaded = loaded
	for id, entries := range t.entries {
		if t.entries[id] = slices.DeleteFunc(entries, func(entry tombstoneEntry) bool {
			return entry.loadNumber < t.loadCount && (entry.isRevocable || entry.sequence+t.retainedCount <= t.additionCount)
		}); len(t.entries[id]) == 0 {
			delete(t.entries, id)
		}
	}
}
