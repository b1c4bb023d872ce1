package gateway

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The file of a tombstoneLog is tombstoneHeader, then records: the epoch, file ID, volume ID, generation, and the
// CRC-32 of those. Integers are big-endian.
const (
	tombstoneHeader      = "HFTS\x00\x00\x00\x01"
	tombstoneRecordBytes = 4 + len(crypt.FileID{}) + 8 + 8 + crc32.Size
	// retainedTombstoneCount is the number of latest tombstones that a log keeps even if no holder has their copies.
	retainedTombstoneCount = 1 << 17
)

type tombstoneKey struct {
	// Only wire.DeleteBoundFlag of Epoch has an effect, because volumes keep their IDs and generations in a restore.
	Epoch    uint32
	FileID   crypt.FileID
	VolumeID uint64
}

func (k tombstoneKey) isBound() bool { return k.Epoch&wire.DeleteBoundFlag != 0 }

// tombstoneRecord is a wire.Tombstone of fixed size. Its fields are exported for encoding/binary.
type tombstoneRecord struct {
	Key        tombstoneKey
	Generation uint64
}

// tombstoneEntry is the current state of a key.
type tombstoneEntry struct {
	tombstoneRecord
	// receipt is the log's receiptCount when the tombstone last arrived.
	receipt uint64
	// isFromLeader means that the shard's leader sent it, so that it was true in that term.
	isFromLeader bool
}

// tombstoneLog is a gateway's durable copy of the dead generations that peers may still have. It keeps stale replicas
// and peers from reviving their files while the leader is unreachable. tombstonesync.go makes it follow the catalog.
//
// A key's last record applies. One with a lower generation revokes a tombstone whose delete a rollback has undone.
type tombstoneLog struct {
	path          string
	retainedCount int
	// getWitnessedTimes is Config.GetWitnessedTombstoneTimes.
	getWitnessedTimes func() []int64
	// onEviction, if not nil, receives the files that have lost their last entry. It runs under mutex, and must not block.
	onEviction func(ids map[crypt.FileID]bool)
	// canEvict, if not nil, defers every eviction while it returns false. It runs under mutex, and must not block.
	canEvict func() bool
	// startIndex is the index of the first record that arrived since the start.
	startIndex uint64

	// fileMutex serializes writes to the file, and guards the next three fields.
	fileMutex sync.Mutex
	// fileRecordCount is zero if the file is absent or damaged.
	fileRecordCount int
	// unsyncedIndex is the index of the first record that the file lacks.
	unsyncedIndex uint64
	// fileLoadMarks has the file's load marks. It is nil if a failed read or write has left them unknown.
	fileLoadMarks map[uint32]uint64

	mutex   sync.RWMutex
	records []tombstoneRecord
	// firstIndex is the number of records that were evicted since the start.
	firstIndex uint64
	// evictionLength is the length of records that starts the next eviction.
	evictionLength int
	entries        map[crypt.FileID][]tombstoneEntry
	receiptCount   uint64
	// uploadedParts has the parts that this gateway has stored, until a tombstone covers them.
	uploadedParts map[crypt.FileID]uploadedPart
	// loadReceipts has, by shard, receiptCount at the start of the last complete load from the catalog.
	loadReceipts map[uint32]uint64
	shardCount   uint32
	// loadMarks has each shard's load mark; see tombstoneinvalidate.go.
	loadMarks         map[uint32]uint64
	invalidationCount uint64
	// supplementedMarks has, by shard, the load mark that was current at supplementMark.
	supplementedMarks map[uint32]uint64
	// loadedShards has the shards, of loadedShardCount, that got their marks since the start. changedShards has those of
	// them whose change time must advance; see tombstonetimes.go.
	loadedShards, changedShards map[uint32]bool
	loadedShardCount            uint32
	// fileTimes has the file's times. Replacing it needs both mutexes.
	times, fileTimes shardTimes
}

// errTornTombstone follows a crash during an append, and loses no synced record.
var errTornTombstone = errors.New("the last record is truncated")

func newTombstoneLog(path string, retainedCount int) *tombstoneLog {
	return &tombstoneLog{
		path: path, retainedCount: retainedCount, evictionLength: 2 * retainedCount,
		entries: map[crypt.FileID][]tombstoneEntry{}, uploadedParts: map[crypt.FileID]uploadedPart{}, loadReceipts: map[uint32]uint64{},
		loadMarks: map[uint32]uint64{}, fileLoadMarks: map[uint32]uint64{}, supplementedMarks: map[uint32]uint64{},
		loadedShards: map[uint32]bool{}, changedShards: map[uint32]bool{}, times: shardTimes{},
	}
}

// loadFile precedes every other call. It keeps the intact records even if it returns an error.
func (l *tombstoneLog) loadFile() error {
	data, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var records []tombstoneRecord
	if err == nil {
		records, err = decodeTombstones(data)
	}
	isDamaged := err != nil && !errors.Is(err, errTornTombstone)
	for _, record := range records {
		if key, timeMs, isTime := record.parseShardTime(); isTime {
			l.times[key] = timeMs
		} else if shardIndex, mark, isMark := record.parseLoadMark(); !isMark {
			l.putEntry(tombstoneEntry{tombstoneRecord: record})
		} else if !isDamaged {
			l.loadMarks[shardIndex] = mark
		}
	}
	l.fileTimes, l.startIndex = maps.Clone(l.times), l.firstIndex+uint64(len(l.records))
	if l.fileLoadMarks = maps.Clone(l.loadMarks); isDamaged {
		l.fileLoadMarks = nil
	}
	if err == nil {
		l.fileRecordCount, l.unsyncedIndex = len(records), l.firstIndex+uint64(len(l.records))
	}
	return err
}

func decodeTombstones(data []byte) (records []tombstoneRecord, err error) {
	data, ok := bytes.CutPrefix(data, []byte(tombstoneHeader))
	if !ok {
		return nil, fmt.Errorf("the file starts with %.8q; expected %q", data, tombstoneHeader)
	}
	for encoded := range slices.Chunk(data, tombstoneRecordBytes) {
		var record tombstoneRecord
		if _, decodeErr := binary.Decode(encoded, binary.BigEndian, &record); decodeErr == nil && bytes.Equal(appendTombstones(nil, record), encoded) {
			records = append(records, record)
		} else if len(encoded) == tombstoneRecordBytes {
			err = fmt.Errorf("record %x has a wrong checksum", encoded)
		} else if err == nil {
			err = errTornTombstone
		}
	}
	return records, err
}

func appendTombstones(data []byte, records ...tombstoneRecord) []byte {
	for _, record := range records {
		start := len(data)
		data, _ = binary.Append(data, binary.BigEndian, record) // It fails only for a type of variable size.
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
	}
	return data
}

// syncFile makes every record so far durable.
func (l *tombstoneLog) syncFile() error {
	_, endIndex := l.listRecords(0, math.MaxInt)
	return l.syncRecordsBefore(endIndex)
}

// syncRecordsBefore does no I/O if another call has synced up to endIndex, so a caller waits for at most two syncs.
func (l *tombstoneLog) syncRecordsBefore(endIndex uint64) (err error) {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	// The marks and times are read before the records, so that none is stored without the tombstones that it covers.
	marks := l.copyLoadMarks()
	times := l.collectTimes()
	timeRecords := times.listRecords(l.fileTimes)
	needsRepair := l.fileLoadMarks == nil || !maps.Equal(l.fileLoadMarks, marks)
	records, nextIndex := l.listRecords(l.unsyncedIndex, math.MaxInt)
	// If records are waiting, their sync stores the times too.
	if !needsRepair && (len(records) == 0 && len(timeRecords) == 0 || len(records) > 0 && endIndex <= l.unsyncedIndex) {
		return nil
	}
	if !needsRepair && l.fileRecordCount > 0 && l.fileRecordCount+len(records)+len(timeRecords) < l.countRecords()+l.retainedCount {
		err = appendAndSync(l.path, appendTombstones(appendTombstones(nil, records...), timeRecords...))
	} else {
		records, nextIndex = l.listRecords(0, math.MaxInt)
		timeRecords = times.listRecords(nil)
		data := appendLoadMarks(appendTombstones(appendTombstones([]byte(tombstoneHeader), records...), timeRecords...), marks)
		l.fileRecordCount, l.fileLoadMarks, err = len(marks), nil, fsutil.WriteFileAtomic(l.path, data, 0o600)
	}
	if err != nil {
		l.fileRecordCount = 0
		return fmt.Errorf("store %d tombstones: %w", len(records), err)
	}
	l.fileRecordCount, l.unsyncedIndex, l.fileLoadMarks = l.fileRecordCount+len(records)+len(timeRecords), nextIndex, marks
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fileTimes = times
	return nil
}

func appendAndSync(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// addRecord takes effect at once, and does no I/O.
func (l *tombstoneLog) addRecord(record tombstoneRecord, isFromLeader bool) {
	// A gateway that was downgraded lists its load marks and times as tombstones.
	_, _, isTime := record.parseShardTime()
	if _, _, isMark := record.parseLoadMark(); isMark || isTime {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.receiptCount++
	if part := l.uploadedParts[record.Key.FileID]; (tombstoneEntry{tombstoneRecord: record}).coversGeneration(part.volumeID, part.generation) {
		delete(l.uploadedParts, record.Key.FileID)
	}
	if entry := l.findEntry(record.Key); entry != nil && record.Generation <= entry.Generation {
		entry.receipt = l.receiptCount
		return
	}
	l.putEntry(tombstoneEntry{record, l.receiptCount, isFromLeader})
	l.noteChange(record.Key.FileID)
}

// findEntry returns nil for an unknown key. The caller holds l.mutex.
func (l *tombstoneLog) findEntry(key tombstoneKey) *tombstoneEntry {
	entries := l.entries[key.FileID]
	for index := range entries {
		if other := entries[index].Key; other.VolumeID == key.VolumeID && other.isBound() == key.isBound() {
			return &entries[index]
		}
	}
	return nil
}

// putEntry appends the entry's record. The caller holds l.mutex.
func (l *tombstoneLog) putEntry(entry tombstoneEntry) {
	if current := l.findEntry(entry.Key); current != nil {
		*current = entry
	} else {
		l.entries[entry.Key.FileID] = append(l.entries[entry.Key.FileID], entry)
	}
	if l.records = append(l.records, entry.tombstoneRecord); len(l.records) >= l.evictionLength {
		l.evictRecords()
	}
}

// evictRecords keeps the latest records, and the others that the catalog may still list. No record's index decreases, so
// no reader of listRecords skips one.
func (l *tombstoneLog) evictRecords() {
	if l.canEvict != nil && !l.canEvict() {
		return
	}
	kept, entries := make([]tombstoneRecord, 0, l.retainedCount), make(map[crypt.FileID][]tombstoneEntry, l.retainedCount)
	for index, record := range l.records {
		entry := *l.findEntry(record.Key)
		loadReceipt, isLoaded := l.loadReceipts[wire.GetFileShard(record.Key.FileID, max(l.shardCount, 1))]
		isNeeded := record == entry.tombstoneRecord && entry.Generation != 0 && (!isLoaded || entry.receipt > loadReceipt)
		if !isNeeded && index < len(l.records)-l.retainedCount {
			continue
		}
		if kept = append(kept, record); !slices.Contains(entries[record.Key.FileID], entry) {
			entries[record.Key.FileID] = append(entries[record.Key.FileID], entry)
		}
	}
	evictedIDs := map[crypt.FileID]bool{}
	for id := range l.entries {
		if len(entries[id]) == 0 {
			evictedIDs[id] = true
		}
	}
	if l.onEviction != nil && len(evictedIDs) > 0 {
		l.onEviction(evictedIDs)
	}
	l.firstIndex += uint64(len(l.records) - len(kept))
	l.records, l.entries, l.evictionLength = kept, entries, len(kept)+l.retainedCount
}

func (l *tombstoneLog) countRecords() int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.records)
}

func (l *tombstoneLog) getReceiptCount() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.receiptCount
}

// finishLoad records that every tombstone which a shard needs has arrived since getReceiptCount returned startReceipt.
func (l *tombstoneLog) finishLoad(shard, shardCount uint32, startReceipt uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, wasLoaded := l.loadReceipts[shard]
	l.loadReceipts[shard], l.shardCount = startReceipt, shardCount
	// Until the first load, every record of the shard had to be kept.
	if !wasLoaded && len(l.records) >= 2*l.retainedCount {
		l.evictRecords()
	} else if !wasLoaded {
		l.evictionLength = 2 * l.retainedCount
	}
}

// getEntry returns the zero entry for an unknown key.
func (l *tombstoneLog) getEntry(key tombstoneKey) tombstoneEntry {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if entry := l.findEntry(key); entry != nil {
		return *entry
	}
	return tombstoneEntry{}
}

// revokeEntry ends the effect of a result of getEntry on liveGeneration. It returns false if the tombstone has arrived
// again since then, because the same generation can be deleted twice.
func (l *tombstoneLog) revokeEntry(entry tombstoneEntry, liveGeneration uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current := l.findEntry(entry.Key); current == nil || *current != entry {
		return false
	}
	entry.Generation = liveGeneration - 1
	l.putEntry(entry)
	return true
}

func (e tombstoneEntry) coversGeneration(volumeID, generation uint64) bool {
	return e.Generation != 0 && generation <= e.Generation && (e.Key.isBound() || e.Key.VolumeID == volumeID)
}

func (l *tombstoneLog) coversGeneration(id crypt.FileID, volumeID, generation uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.ContainsFunc(l.entries[id], func(entry tombstoneEntry) bool { return entry.coversGeneration(volumeID, generation) })
}

// listRecords returns up to maxCount records from startIndex on, which the caller must not modify.
func (l *tombstoneLog) listRecords(startIndex uint64, maxCount int) (records []tombstoneRecord, nextIndex uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	startIndex = max(startIndex, l.firstIndex)
	records = l.records[min(startIndex-l.firstIndex, uint64(len(l.records))):]
	records = records[:min(len(records), maxCount)]
	return records, startIndex + uint64(len(records))
}
