package gatewayd

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzDecodePosition(f *testing.F) {
	f.Add([]byte{}, uint32(0), uint64(7), uint8(0))
	f.Add(make([]byte, 100), uint32(1<<32-1), uint64(1), uint8(63))
	f.Fuzz(func(t *testing.T, data []byte, shard uint32, termID uint64, damagedOffset uint8) {
		decodePosition(data, shard)
		record := make([]byte, positionRecordBytes-crc32.Size)
		copy(record, positionMagic)
		binary.BigEndian.PutUint64(record[8:], termID)
		recordCount := len(data) / positionRecordBytes
		data = slices.Concat(data[:recordCount*positionRecordBytes], binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record)))
		if position := decodePosition(data, uint32(recordCount)); position.TermId != termID {
			t.Fatalf("the position is %v; expected the term ID %d", position, termID)
		}
		data[recordCount*positionRecordBytes+int(damagedOffset)%positionRecordBytes] ^= 1
		for _, damaged := range [][]byte{data, data[:len(data)-1]} {
			if position := decodePosition(damaged, uint32(recordCount)); proto.Size(position) != 0 {
				t.Fatalf("a damaged record has the position %v", position)
			}
		}
	})
}
