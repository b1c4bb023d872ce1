package gateway

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/fsutil"
)

// The file of a tombstoneLog is tombstoneHeader, then records: the epoch, file ID, volume ID, generation, and the
// CRC-32 of those. Integers are big-endian.
const (
	tombstoneHeader      = "HFTS\x00\x00\x00\x01"
	tombstoneRecordBytes = 4 + len(crypt.FileID{}) + 8 + 8 + crc32.Size
	// retainedTombstoneCount is the number of tombstones that a log keeps when it reaches twice as many.
	retainedTombstoneCount = 1 << 17
)

type tombstoneKey struct {
	Epoch    uint32
	FileID   crypt.FileID
	VolumeID uint64
}

// tombstoneRecord is a wire.Tombstone of fixed size. Its fields are exported for encoding/binary.
type tombstoneRecord struct {
	Key        tombstoneKey
	Generation uint64
}

// tombstoneLog keeps the latest deletes, so that stale replicas and peers cannot revive their files while the leader is
// unreachable. A deleted generation is never live again, so an old log is incomplete but never wrong.
type tombstoneLog struct {
	path          string
	retainedCount int

	// fileMutex serializes writes to the file, and guards the next two fields.
	fileMutex sync.Mutex
	// fileRecordCount is zero if the file is absent or damaged.
	fileRecordCount int
	// unsyncedIndex is the index of the first record that the file lacks.
	unsyncedIndex uint64

	mutex   sync.RWMutex
	records []tombstoneRecord
	// firstIndex is the number of records that were evicted since the start.
	firstIndex  uint64
	generations map[tombstoneKey]uint64
}

func newTombstoneLog(path string, retainedCount int) *tombstoneLog {
	return &tombstoneLog{path: path, retainedCount: retainedCount, generations: map[tombstoneKey]uint64{}}
}

// loadFile precedes every other call. It keeps the intact records even if it returns an error.
func (l *tombstoneLog) loadFile() error {
	data, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	records, err := decodeTombstones(data)
	for _, record := range records {
		l.addRecord(record)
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
		} else {
			err = fmt.Errorf("record %x is truncated or has a wrong checksum", encoded)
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
func (l *tombstoneLog) syncFile() (err error) {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	records, nextIndex := l.listRecords(l.unsyncedIndex, math.MaxInt)
	if len(records) == 0 {
		return nil
	}
	if l.fileRecordCount > 0 && l.fileRecordCount+len(records) < 3*l.retainedCount {
		err = appendAndSync(l.path, appendTombstones(nil, records...))
	} else {
		records, nextIndex = l.listRecords(0, math.MaxInt)
		l.fileRecordCount, err = 0, fsutil.WriteFileAtomic(l.path, appendTombstones([]byte(tombstoneHeader), records...), 0o600)
	}
	if err != nil {
		l.fileRecordCount = 0
		return fmt.Errorf("store %d tombstones: %w", len(records), err)
	}
	l.fileRecordCount, l.unsyncedIndex = l.fileRecordCount+len(records), nextIndex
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
func (l *tombstoneLog) addRecord(record tombstoneRecord) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if record.Generation <= l.generations[record.Key] {
		return
	}
	l.records, l.generations[record.Key] = append(l.records, record), record.Generation
	if len(l.records) == 2*l.retainedCount {
		l.records, l.firstIndex = slices.Clone(l.records[l.retainedCount:]), l.firstIndex+uint64(l.retainedCount)
		clear(l.generations)
		for _, retained := range l.records {
			l.generations[retained.Key] = retained.Generation
		}
	}
}

func (l *tombstoneLog) coversGeneration(key tombstoneKey, generation uint64) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	deletedGeneration, ok := l.generations[key]
	return ok && generation <= deletedGeneration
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
