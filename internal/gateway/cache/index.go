package cache

import (
	"container/list"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// victimSampleCount is the number of random entries among which the least valuable is evicted.
	victimSampleCount = 32
	// diskBlockBytes is the unit in which a file system charges a file.
	diskBlockBytes = 4 << 10
	// A file's first smallFileSegments entries are found by their keys alone.
	smallFileSegments = 64
	// maxEntryCount bounds the index at about 600 MB of memory.
	maxEntryCount = 1 << 22
)

// entry is a segment's file. It exists while it is cached, pinned or retained. Disk.mutex guards its fields.
type entry struct {
	key Key
	// serial makes the file's name unique, so that a late removal cannot hit a newer file.
	serial    uint64
	diskBytes int64
	// cost is the relative price of fetching the segment again.
	cost      float32
	pinCount  int32
	isWritten bool
	// cacheIndex is the entry's position in index.cached, or -1.
	cacheIndex int32
	retention  *list.Element
	// file, if not nil, stays open until the last pin ends.
	file *os.File
}

type retention struct {
	entry     *entry
	queue     *list.List
	expiresAt time.Time
}

// index decides which files exist. It does no I/O, and collects the files to remove in garbage.
type index struct {
	capacityBytes int64
	frequencies   *sketch
	entries       map[Key]*entry
	// largeFiles has the entries from segment smallFileSegments on, by file.
	largeFiles map[crypt.FileID]map[*entry]struct{}
	cached     []*entry
	// The retentions of reads, and those of the parts of multipart uploads, are each in order of expiry.
	retentions, partRetentions           list.List
	cachedBytes, pinnedBytes, totalBytes int64
	garbage                              []*entry
	// unusedFiles are still open.
	unusedFiles []*os.File
}

func (x *index) addEntry(key Key, serial uint64, sealedBytes int64, cost float32) *entry {
	e := &entry{key: key, serial: serial, diskBytes: roundToBlocks(sealedBytes), cost: cost, cacheIndex: -1}
	x.entries[key], x.totalBytes = e, x.totalBytes+e.diskBytes
	if key.Index >= smallFileSegments {
		if x.largeFiles[key.ID] == nil {
			x.largeFiles[key.ID] = map[*entry]struct{}{}
		}
		x.largeFiles[key.ID][e] = struct{}{}
	}
	return e
}

func (x *index) pinEntry(e *entry) {
	if e.pinCount++; e.pinCount == 1 {
		x.pinnedBytes += e.diskBytes
	}
}

func (x *index) unpinEntry(e *entry) {
	if e.pinCount--; e.pinCount == 0 {
		x.pinnedBytes -= e.diskBytes
		if e.file != nil {
			x.unusedFiles, e.file = append(x.unusedFiles, e.file), nil
		}
	}
}

func (x *index) listFileEntries(id crypt.FileID) []*entry {
	entries := slices.Collect(maps.Keys(x.largeFiles[id]))
	for segmentIndex := range int64(smallFileSegments) {
		if e := x.entries[Key{id, segmentIndex}]; e != nil {
			entries = append(entries, e)
		}
	}
	return entries
}

func roundToBlocks(size int64) int64 {
	return (size + diskBlockBytes - 1) / diskBlockBytes * diskBlockBytes
}

func (x *index) getValue(key Key, cost float32) float32 {
	return float32(x.frequencies.estimateCount(key)) * cost
}

// selectVictim requires a cached entry.
func (x *index) selectVictim() (victim *entry, victimValue float32) {
	for range victimSampleCount {
		e := x.cached[rand.N(len(x.cached))]
		if value := x.getValue(e.key, e.cost); victim == nil || value < victimValue {
			victim, victimValue = e, value
		}
	}
	return victim, victimValue
}

// computeCandidateValue is the value of a segment that is not cached. One that was read once evicts only those that
// were not read for a long time, so a scan leaves the cache unchanged.
func computeCandidateValue(accessCount uint32, cost float32) float32 {
	if accessCount < 2 {
		return min(float32(accessCount)*cost, 0.5)
	}
	return float32(accessCount) * cost
}

func (x *index) hasRoom(diskBytes int64) bool {
	return x.cachedBytes+diskBytes <= x.capacityBytes && len(x.cached) < maxEntryCount
}

// wouldAdmit predicts evictFor for a whole segment after one more access, and changes nothing.
func (x *index) wouldAdmit(key Key, cost float32) bool {
	diskBytes := roundToBlocks(crypt.ComputeSealedSize(SegmentBytes))
	if diskBytes > x.capacityBytes || x.hasRoom(diskBytes) {
		return diskBytes <= x.capacityBytes
	}
	_, victimValue := x.selectVictim()
	return computeCandidateValue(x.frequencies.estimateCount(key)+1, cost) > victimValue
}

// evictFor reports whether a segment fits in the cache, after the eviction of entries that are worth less.
func (x *index) evictFor(key Key, diskBytes int64, cost float32) bool {
	if diskBytes > x.capacityBytes {
		return false
	}
	value := computeCandidateValue(x.frequencies.estimateCount(key), cost)
	for !x.hasRoom(diskBytes) {
		victim, victimValue := x.selectVictim()
		if victimValue >= value {
			return false
		}
		x.evictEntry(victim)
	}
	return true
}

func (x *index) cacheEntry(e *entry) {
	if e.cacheIndex < 0 {
		e.cacheIndex, x.cached, x.cachedBytes = int32(len(x.cached)), append(x.cached, e), x.cachedBytes+e.diskBytes
	}
}

func (x *index) evictEntry(e *entry) {
	if e.cacheIndex >= 0 {
		last := x.cached[len(x.cached)-1]
		x.cached[e.cacheIndex], last.cacheIndex = last, e.cacheIndex
		e.cacheIndex, x.cached, x.cachedBytes = -1, x.cached[:len(x.cached)-1], x.cachedBytes-e.diskBytes
	}
	x.collectIfUnused(e)
}

// retainEntry replaces the entry's retention. All retentions of a queue must have the same duration.
func (x *index) retainEntry(e *entry, queue *list.List, duration time.Duration) {
	x.endRetention(e)
	e.retention = queue.PushBack(retention{e, queue, time.Now().Add(duration)})
}

func (x *index) endRetention(e *entry) {
	if e.retention != nil {
		e.retention.Value.(retention).queue.Remove(e.retention)
		e.retention = nil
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
	e := queue.Front().Value.(retention).entry
	x.endRetention(e)
	x.collectIfUnused(e)
}

func (x *index) collectIfUnused(e *entry) {
	if e.cacheIndex < 0 && e.pinCount == 0 && e.retention == nil && x.entries[e.key] == e {
		delete(x.entries, e.key)
		if delete(x.largeFiles[e.key.ID], e); len(x.largeFiles[e.key.ID]) == 0 {
			delete(x.largeFiles, e.key.ID)
		}
		x.garbage, x.totalBytes = append(x.garbage, e), x.totalBytes-e.diskBytes
	}
}

// dropEntry removes an entry once its pins have ended.
func (x *index) dropEntry(e *entry) {
	x.endRetention(e)
	x.evictEntry(e)
}
