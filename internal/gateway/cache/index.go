package cache

import (
	"container/list"
	"math"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// A file's first smallFileSegments entries are found by their keys alone.
	smallFileSegments = 64
	// A cost has a resolution of 1/costScale.
	costScale = 16
	// maxSpareCount bounds the unused slots that wait to be overwritten, which is cheaper than freeing and allocating their space.
	maxSpareCount = 128
	notCached     = -1
)

// fileTag is the part of a file's ID that the disk keeps. Two files with one tag would only evict each other's segments.
type fileTag [8]byte

// getFileTag skips the ID's first bytes, which select the shard.
func getFileTag(id crypt.FileID) fileTag { return fileTag(id[8:]) }

type segmentID struct {
	fileTag      fileTag
	segmentIndex uint32
}

func (k Key) getSegmentID() segmentID { return segmentID{getFileTag(k.ID), uint32(k.Index)} }

// entry is the state of a slot. The slot is in use while it is cached, pinned or retained.
type entry struct {
	id segmentID
	// cacheIndex is the slot's position in index.cached, or notCached.
	cacheIndex, pinCount int32
	blockCount, cost     uint8
	// isHashed is the note of Disk.SetHashed.
	isWritten, isHashed bool
}

func (e *entry) getRecord() record { return record{e.id, e.blockCount, e.cost} }

func (e *entry) getDiskBytes() int64 { return e.getRecord().getDiskBytes() }

func newRecord(key Key, plainBytes int, cost float32) record {
	return record{key.getSegmentID(), countBlocks(plainBytes), uint8(min(cost*costScale+0.5, math.MaxUint8))}
}

// largeFile describes a file's entries from segment smallFileSegments on.
type largeFile struct{ entryCount, lastSegmentIndex uint32 }

type retention struct {
	slot      int32
	queue     *list.List
	expiresAt time.Time
}

// index decides what the slots of files hold, and does no I/O. What grows with the cache has no pointers, so the
// garbage collector does not scan it. Disk.mutex guards its fields.
type index struct {
	files *slotFiles
	policy
	// entries is indexed by slot, and slots has those in use.
	entries    []entry
	slots      map[segmentID]int32
	largeFiles map[fileTag]largeFile
	cached     []int32
	// The retentions of reads, and those of the parts of multipart uploads, are each in order of expiry.
	retentions, partRetentions list.List
	retentionsBySlot           map[int32]*list.Element
	// An unused slot is spare or garbage until it is erased, and then empty. A spare one is full, and may be overwritten.
	spareSlots, garbageSlots, emptySlots []int32
	// totalBytes counts the slots in use, and unusedBytes the spare ones and the garbage.
	cachedBytes, pinnedBytes, totalBytes, unusedBytes int64
}

// newIndex allocates for expectedCount entries.
func newIndex(files *slotFiles, p policy, expectedCount int64) *index {
	return &index{
		files: files, policy: p, entries: make([]entry, 0, expectedCount), slots: make(map[segmentID]int32, expectedCount),
		largeFiles: map[fileTag]largeFile{}, cached: make([]int32, 0, expectedCount), retentionsBySlot: map[int32]*list.Element{},
	}
}

func popSlot(slots *[]int32) int32 {
	slot := (*slots)[len(*slots)-1]
	*slots = (*slots)[:len(*slots)-1]
	return slot
}

// addEntry returns a slot for a segment that has none. The caller pins or caches it.
func (x *index) addEntry(r record) (slot int32) {
	switch {
	case len(x.spareSlots) > 0 && r.blockCount == slotBlocks:
		slot, x.unusedBytes = popSlot(&x.spareSlots), x.unusedBytes-slotBytes
	case len(x.emptySlots) > 0:
		slot = popSlot(&x.emptySlots)
	default:
		slot, x.entries = int32(len(x.entries)), append(x.entries, entry{})
	}
	x.entries[slot] = entry{id: r.id, cacheIndex: notCached, blockCount: r.blockCount, cost: r.cost}
	x.slots[r.id], x.totalBytes = slot, x.totalBytes+r.getDiskBytes()
	if r.id.segmentIndex >= smallFileSegments {
		file := x.largeFiles[r.id.fileTag]
		x.largeFiles[r.id.fileTag] = largeFile{file.entryCount + 1, max(file.lastSegmentIndex, r.id.segmentIndex)}
	}
	return slot
}

// adoptRecord adds the next slot of an earlier process. One without a record may still have bytes after a power loss.
func (x *index) adoptRecord(r record) {
	if _, isDuplicate := x.slots[r.id]; r.cost == 0 || isDuplicate || !x.hasRoom(r.getDiskBytes()) {
		x.garbageSlots, x.unusedBytes = append(x.garbageSlots, int32(len(x.entries))), x.unusedBytes+r.getDiskBytes()
		x.entries = append(x.entries, entry{cacheIndex: notCached, blockCount: r.blockCount})
		return
	}
	slot := x.addEntry(r)
	x.entries[slot].isWritten = true
	x.cacheEntry(slot)
	// The segment has earned its admission once, and must not yield to a scan.
	x.frequencies.addAccess(r.id)
}

// trimGarbage follows the last adoptRecord, and forgets the unused slots at the end.
func (x *index) trimGarbage() {
	for len(x.garbageSlots) > 0 && int(x.garbageSlots[len(x.garbageSlots)-1]) == len(x.entries)-1 {
		slot := popSlot(&x.garbageSlots)
		x.entries, x.unusedBytes = x.entries[:slot], x.unusedBytes-x.entries[slot].getDiskBytes()
	}
}

func (x *index) findWritten(id segmentID) (slot int32, ok bool) {
	slot, ok = x.slots[id]
	return slot, ok && x.entries[slot].isWritten
}

func (x *index) pinEntry(slot int32) {
	e := &x.entries[slot]
	if e.pinCount++; e.pinCount == 1 {
		x.pinnedBytes += e.getDiskBytes()
	}
}

// unpinEntry must be followed by collectIfUnused.
func (x *index) unpinEntry(slot int32) {
	e := &x.entries[slot]
	if e.pinCount--; e.pinCount == 0 {
		x.pinnedBytes -= e.getDiskBytes()
	}
}

func (x *index) cacheEntry(slot int32) {
	e := &x.entries[slot]
	e.cacheIndex, x.cached, x.cachedBytes = int32(len(x.cached)), append(x.cached, slot), x.cachedBytes+e.getDiskBytes()
}

func (x *index) evictEntry(slot int32) {
	if e := &x.entries[slot]; e.cacheIndex != notCached {
		last := x.cached[len(x.cached)-1]
		x.cached[e.cacheIndex], x.entries[last].cacheIndex = last, e.cacheIndex
		e.cacheIndex, x.cached, x.cachedBytes = notCached, x.cached[:len(x.cached)-1], x.cachedBytes-e.getDiskBytes()
	}
	x.collectIfUnused(slot)
}

// settleEntry follows a transfer's use of a segment. It caches one that is worth that, and ends or renews its retention.
func (x *index) settleEntry(slot int32, isRetained bool) {
	e := &x.entries[slot]
	if x.endRetention(slot); isRetained && e.isWritten {
		x.retainEntry(slot, &x.retentions, RetentionTime)
	}
	if e.isWritten && e.cacheIndex == notCached && e.cost > 0 && x.evictFor(e.getRecord()) {
		x.cacheEntry(slot)
	}
	x.collectIfUnused(slot)
}

// retainEntry replaces the entry's retention. All retentions of a queue must have the same duration.
func (x *index) retainEntry(slot int32, queue *list.List, duration time.Duration) {
	x.endRetention(slot)
	x.retentionsBySlot[slot] = queue.PushBack(retention{slot, queue, time.Now().Add(duration)})
}

func (x *index) endRetention(slot int32) {
	if element := x.retentionsBySlot[slot]; element != nil {
		element.Value.(retention).queue.Remove(element)
		delete(x.retentionsBySlot, slot)
	}
}

// expireRetentions ends the retentions that are due at now.
func (x *index) expireRetentions(now time.Time) {
	for _, queue := range []*list.List{&x.retentions, &x.partRetentions} {
		for queue.Len() > 0 && !queue.Front().Value.(retention).expiresAt.After(now) {
			x.expireOldestRetention(queue)
		}
	}
}

func (x *index) expireOldestRetention(queue *list.List) {
	slot := queue.Front().Value.(retention).slot
	x.endRetention(slot)
	x.collectIfUnused(slot)
}

// collectIfUnused requires a slot that was in use until now.
func (x *index) collectIfUnused(slot int32) {
	e := &x.entries[slot]
	if e.cacheIndex != notCached || e.pinCount > 0 || x.retentionsBySlot[slot] != nil {
		return
	}
	delete(x.slots, e.id)
	if e.id.segmentIndex >= smallFileSegments {
		file := x.largeFiles[e.id.fileTag]
		if file.entryCount--; file.entryCount > 0 {
			x.largeFiles[e.id.fileTag] = file
		} else {
			delete(x.largeFiles, e.id.fileTag)
		}
	}
	x.totalBytes, x.unusedBytes = x.totalBytes-e.getDiskBytes(), x.unusedBytes+e.getDiskBytes()
	if e.isWritten && e.blockCount == slotBlocks && len(x.spareSlots) < maxSpareCount {
		x.spareSlots = append(x.spareSlots, slot)
	} else {
		x.garbageSlots = append(x.garbageSlots, slot)
	}
}

// discardBytes turns segments into garbage until length bytes are unused. It takes parts first, then with
// endsRetentions the retained segments of reads, and then cached ones.
func (x *index) discardBytes(length int64, endsRetentions bool) {
	defer x.discardSpareSlots()
	for x.unusedBytes < length {
		switch {
		case x.partRetentions.Len() > 0:
			x.expireOldestRetention(&x.partRetentions)
		case x.retentions.Len() > 0 && endsRetentions:
			x.expireOldestRetention(&x.retentions)
		case len(x.cached) > 0:
			victim, _ := x.selectVictim()
			x.evictEntry(victim)
		default:
			return
		}
	}
}

func (x *index) discardSpareSlots() {
	x.garbageSlots, x.spareSlots = append(x.garbageSlots, x.spareSlots...), x.spareSlots[:0]
}

// dropEntry hides a segment, and frees its slot once its pins have ended.
func (x *index) dropEntry(slot int32) {
	x.entries[slot].isWritten, x.entries[slot].isHashed = false, false
	x.endRetention(slot)
	x.evictEntry(slot)
}

func (x *index) dropFile(tag fileTag) {
	for segmentIndex := range int64(max(x.largeFiles[tag].lastSegmentIndex, smallFileSegments-1)) + 1 {
		if slot, ok := x.slots[segmentID{tag, uint32(segmentIndex)}]; ok {
			x.dropEntry(slot)
		}
	}
}
