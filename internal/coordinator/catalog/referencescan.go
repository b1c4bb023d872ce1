package catalog

// A name's reference is in two shards, and in two unrelated orders. Looking each one up takes a random read, so fsck --names
// instead adds up the hashes of both sides in sequential scans, and looks up only the classes whose sums differ.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A reference's class is its time in units of classMilliseconds, modulo classCount, so that the uploads during a scan spoil few classes.
	classCount        = 1 << 16
	classMilliseconds = 1 << 14
	// A page ends after maxReferenceScanTime, which is checked every clockInterval records, or with maxSelectedNames or maxScanBytes of keys.
	maxReferenceScanTime = 250 * time.Millisecond
	clockInterval        = 1024
	maxSelectedNames     = 8192
)

// referenceTables are in the order of a scan. Objects precede versions, because an object becomes a version.
var referenceTables = []byte{byte(wire.NameTable_NAME_TABLE_OBJECTS), byte(wire.NameTable_NAME_TABLE_VERSIONS), byte(wire.NameTable_NAME_TABLE_PARTS), prefixReference}

// referenceScan is one call of ScanReferences.
type referenceScan struct {
	seed             uint64
	isClassSelected  []bool
	isPrefixSelected map[uint64]bool
	deadline         time.Time

	sums     []uint64
	hashed   []byte
	keyBytes int
	response wire.ScanReferencesResponse
}

// ScanReferences serves wire.ScanReferences.
func ScanReferences(reader pebble.Reader, request *wire.ScanReferencesRequest) (*wire.ScanReferencesResponse, error) {
	classes, err := seqset.Parse(request.SelectedClasses)
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "selected_classes: %v", err)
	}
	tables, start := referenceTables, request.Start
	if request.Seed == 0 {
		tables = tables[:len(tables)-1]
	}
	if len(start) > 0 {
		index := bytes.IndexByte(tables, start[0])
		if index < 0 {
			return nil, link.Errorf(link.CodeInvalid, "start %.40q is in no table of the scan", start)
		}
		tables = tables[index:]
	}
	s := &referenceScan{
		seed: request.Seed, isClassSelected: make([]bool, classCount), isPrefixSelected: map[uint64]bool{},
		deadline: time.Now().Add(maxReferenceScanTime), sums: make([]uint64, classCount),
	}
	for class := range classes.Intersect(seqset.Range(0, classCount)).All() {
		s.isClassSelected[class] = true
	}
	for _, prefix := range request.SelectedFilePrefixes {
		s.isPrefixSelected[prefix] = true
	}
	for ; len(tables) > 0 && s.response.NextStart == nil; tables, start = tables[1:], nil {
		if err := s.scanTable(reader, tables[0], start); err != nil {
			return nil, err
		}
	}
	for class, sum := range s.sums {
		if sum != 0 {
			s.response.Classes, s.response.Sums = append(s.response.Classes, uint32(class)), append(s.response.Sums, sum)
		}
	}
	return &s.response, nil
}

func (s *referenceScan) scanTable(reader pebble.Reader, table byte, start []byte) (err error) {
	iterator, err := pebbleutil.NewIterator(reader, makePrefixBounds([]byte{table}))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	count := 0
	for isValid := iterator.SeekGE(start); isValid; isValid = iterator.Next() {
		key := iterator.Key()
		if count++; len(s.response.Keys) == maxSelectedNames || s.keyBytes >= maxScanBytes || count%clockInterval == 0 && time.Now().After(s.deadline) {
			s.response.NextStart = bytes.Clone(key)
			break
		}
		if table == prefixReference {
			fileID, reference := key[1:1+len(crypt.FileID{})], key[1+len(crypt.FileID{}):]
			s.sums[classifyReference(reference)] -= s.hashReference(fileID, reference)
		} else if err := s.addName(key, iterator.Value()); err != nil {
			return err
		}
	}
	return nil
}

func (s *referenceScan) addName(key, value []byte) error {
	fileID, reference, err := cutObjectReference(value)
	if err != nil {
		return fmt.Errorf("decode catalog key %q: %w", key, err)
	}
	if s.response.NameCount++; len(fileID) == 0 {
		return nil
	}
	class := classifyReference(reference)
	if s.seed != 0 {
		s.sums[class] += s.hashReference(fileID, reference)
	}
	if s.isClassSelected[class] || s.isPrefixSelected[binary.BigEndian.Uint64(fileID)] {
		s.response.Keys, s.keyBytes = append(s.response.Keys, bytes.Clone(key)), s.keyBytes+len(key)
		s.response.References = append(s.response.References, &wire.FileReference{FileId: bytes.Clone(fileID), Reference: bytes.Clone(reference)})
	}
	return nil
}

func classifyReference(reference []byte) uint64 {
	if len(reference) != wire.ReferenceSize {
		return 0
	}
	return uint64(wire.GetReferenceTime(reference)) / classMilliseconds % classCount
}

func (s *referenceScan) hashReference(fileID, reference []byte) uint64 {
	s.hashed = append(append(binary.BigEndian.AppendUint64(s.hashed[:0], s.seed), fileID...), reference...)
	return xxhash.Sum64(s.hashed)
}

// The field numbers of wire.ObjectRecord.
const fileIDField, referenceField = 2, 3

// cutObjectReference returns two fields of an encoded wire.ObjectRecord, in a tenth of the time of decoding it.
func cutObjectReference(record []byte) (fileID, reference []byte, err error) {
	for len(record) > 0 && (fileID == nil || reference == nil) {
		number, kind, length := protowire.ConsumeField(record)
		if length < 0 {
			return nil, nil, protowire.ParseError(length)
		}
		if kind == protowire.BytesType && (number == fileIDField || number == referenceField) {
			_, _, tagLength := protowire.ConsumeTag(record)
			if value, _ := protowire.ConsumeBytes(record[tagLength:]); number == fileIDField {
				fileID = value
			} else {
				reference = value
			}
		}
		record = record[length:]
	}
	if len(fileID) > 0 {
		_, err = crypt.ParseFileID(fileID)
	}
	return fileID, reference, err
}
