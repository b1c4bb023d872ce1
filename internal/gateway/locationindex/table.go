// Package locationindex keeps a shard's live files and their holders in a gateway's memory, so that reads find them without a
// call, and while no coordinator answers. It takes about 22 bytes a file.
//
// A Table is a replica that lags. An entry says that a generation of a volume was issued to a file, which is true for good,
// and is used only while the table's volume has that generation live. Each answer says how many of the shard's deletes it
// reflects, and package locate decides whether that suffices.
package locationindex

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// The first bucketKeyBytes of a file's key select its bucket, and its entry has the others.
	bucketKeyBytes = 2
	entryKeyBytes  = wire.FileKeyBytes - bucketKeyBytes
	// volumeOverheadBytes estimates the heap cost of a volume without its contents.
	volumeOverheadBytes = 160
	// typicalEntryBytes includes the unused part of a bucket.
	typicalEntryBytes = 20
	// A bucket grows by one part in growthDivisor. append would leave up to half of it unused.
	growthDivisor = 8
)

// Table is the index of one shard. One goroutine at a time may call Update or Close, and any may call FindFile.
type Table struct {
	// freeBytes is the memory that this and other tables may still use.
	freeBytes *atomic.Int64

	// mutex guards the next group of fields against FindFile. Only the goroutine of Update changes them.
	mutex sync.RWMutex
	// A bucket is a sequence of entries: a key, and the volume's number, the generation and the sealed size as varints.
	buckets map[[bucketKeyBytes]byte][]byte
	// volumes is indexed by number, and has nil for a removed volume. No number is reused.
	volumes []*volume
	// Every volume reflects deleteCount deletes.
	deleteCount uint64
	state       State

	volumeNumbers map[uint64]int
	// unindexed has the numbers of the volumes with live generations that have no entry.
	unindexed map[int]struct{}
	cursor    *wire.VolumeCursor
	// relistTime is when cursor is dropped, so that the leader lists all volumes again.
	relistTime time.Time
	// resetCount counts the lists of all volumes. hasUnlisted is set until the volumes that the latest one omits are removed.
	resetCount            uint64
	hasUnlisted           bool
	entryCount, liveCount int64
	usedBytes             int64
}

// State describes a Table.
type State struct {
	// IsLoaded is set once the table has had every live file that fits, and IsComplete while all fit.
	IsLoaded, IsComplete bool
	FileCount            int64
	// MissingBytes estimates the memory of the files that do not fit.
	MissingBytes int64
}

type volume struct {
	id uint64
	// indexed is the part of live that has entries.
	live, indexed seqset.Set
	// holders is an encoded wire.IndexedVolume, which is much smaller than a decoded one.
	holders    []byte
	resetCount uint64
}

type entry struct {
	key                                  []byte
	volumeNumber, generation, sealedSize uint64
}

// NewTable returns an empty table, which takes its memory from freeBytes until it is closed.
func NewTable(freeBytes *atomic.Int64) *Table {
	return &Table{freeBytes: freeBytes, buckets: map[[bucketKeyBytes]byte][]byte{}, volumeNumbers: map[uint64]int{}, unindexed: map[int]struct{}{}}
}

// Close returns the table's memory to its budget. Update must not follow.
func (t *Table) Close() { t.chargeBytes(-t.usedBytes) }

func (t *Table) chargeBytes(byteCount int64) {
	t.usedBytes += byteCount
	t.freeBytes.Add(-byteCount)
}

// GetState returns the result of the last successful Update.
func (t *Table) GetState() State {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.state
}

// FindFile returns a live file's location, or the zero value. The table must be loaded.
func (t *Table) FindFile(id crypt.FileID) wire.Location {
	key := wire.GetFileKey(id[:])
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for rest := t.buckets[[bucketKeyBytes]byte(key)]; len(rest) > 0; {
		var e entry
		if e, rest = decodeEntry(rest); bytes.Equal(e.key, key[bucketKeyBytes:]) && t.isLive(e) {
			return t.describeEntry(e)
		}
	}
	return wire.Location{}
}

func (t *Table) isLive(e entry) bool {
	v := t.volumes[e.volumeNumber]
	return v != nil && v.live.Contains(e.generation)
}

func (t *Table) describeEntry(e entry) wire.Location {
	v, decoded := t.volumes[e.volumeNumber], &wire.IndexedVolume{}
	if err := proto.Unmarshal(v.holders, decoded); err != nil {
		panic("decode the holders of an indexed volume: " + err.Error())
	}
	found := wire.Location{VolumeID: v.id, Generation: e.generation, SealedSize: int64(e.sealedSize), DeleteCount: t.deleteCount}
	var others []uint64
	for _, holder := range decoded.Holders {
		if seqset.Set(holder.MissingGenerations).Contains(e.generation) {
			others = append(others, holder.PeerId)
			continue
		}
		if holder.IsStable {
			found.StableHolders |= 1 << len(found.Holders)
		}
		found.Holders = append(found.Holders, holder.PeerId)
	}
	found.RecordedCount, found.Holders = len(found.Holders), append(found.Holders, others...)
	return found
}

func decodeEntry(bucket []byte) (e entry, rest []byte) {
	e.key, rest = bucket[:entryKeyBytes], bucket[entryKeyBytes:]
	for _, field := range [...]*uint64{&e.volumeNumber, &e.generation, &e.sealedSize} {
		value, length := binary.Uvarint(rest)
		*field, rest = value, rest[length:]
	}
	return e, rest
}

// addEntry requires the mutex.
func (t *Table) addEntry(fileKey []byte, volumeNumber int, generation uint64, sealedSize int64) {
	encoded := append(make([]byte, 0, entryKeyBytes+3*binary.MaxVarintLen64), fileKey[bucketKeyBytes:]...)
	for _, value := range [...]uint64{uint64(volumeNumber), generation, uint64(sealedSize)} {
		encoded = binary.AppendUvarint(encoded, value)
	}
	bucketKey := [bucketKeyBytes]byte(fileKey)
	bucket := t.buckets[bucketKey]
	if length := len(bucket) + len(encoded); length > cap(bucket) {
		t.chargeBytes(-int64(cap(bucket)))
		bucket = append(slices.Grow([]byte(nil), length+length/growthDivisor), bucket...)
		t.chargeBytes(int64(cap(bucket)))
	}
	t.buckets[bucketKey] = append(bucket, encoded...)
	t.entryCount++
}

// setVolume requires the mutex. A volume without live files is removed.
func (t *Table) setVolume(id uint64, live seqset.Set, holders []byte) {
	number, exists := t.volumeNumbers[id]
	next := &volume{id: id, live: live, holders: holders, resetCount: t.resetCount}
	if exists {
		previous := t.volumes[number]
		next.indexed, t.liveCount = previous.indexed.Intersect(live), t.liveCount-previous.live.Count()
		t.chargeBytes(-previous.estimateBytes())
		t.volumes[number] = nil
		delete(t.volumeNumbers, id)
		delete(t.unindexed, number)
	}
	if live.IsEmpty() {
		return
	}
	if !exists {
		number, t.volumes = len(t.volumes), append(t.volumes, nil)
	}
	t.volumes[number], t.volumeNumbers[id], t.liveCount = next, number, t.liveCount+live.Count()
	t.chargeBytes(next.estimateBytes())
	if next.indexed != live {
		t.unindexed[number] = struct{}{}
	}
}

func (v *volume) estimateBytes() int64 {
	return int64(volumeOverheadBytes + 2*len(v.live) + len(v.holders))
}

// removeDeadEntries runs once the dead entries exceed an eighth of the live files. It delays FindFile for one bucket at a time.
func (t *Table) removeDeadEntries() {
	if t.entryCount <= t.liveCount+t.liveCount/8 {
		return
	}
	for bucketKey, bucket := range t.buckets {
		var kept []byte
		t.mutex.Lock()
		for rest := bucket; len(rest) > 0; {
			e, next := decodeEntry(rest)
			// A generation that a deposed leader has listed again may have two entries, which is harmless.
			if t.isLive(e) {
				kept = append(kept, rest[:len(rest)-len(next)]...)
			} else {
				t.entryCount--
			}
			rest = next
		}
		if kept = slices.Clone(kept); len(kept) > 0 {
			t.buckets[bucketKey] = kept
		} else {
			delete(t.buckets, bucketKey)
		}
		t.mutex.Unlock()
		t.chargeBytes(int64(cap(kept) - cap(bucket)))
	}
}
