package pack

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

const (
	// sectionKind is the kind of a section's header, which no record has. Another layout needs another kind.
	sectionKind = 0x81
	// checkpointReadBytes is the length of a read of the checkpoint.
	checkpointReadBytes = 1 << 20
)

// section is the part of a checkpoint that describes one pack: a header, and the slots of its index.
//
//	0 volume ID (8) | 8 file size (8) | 16 modification time (8) | 24 pack size (8) | 32 hole bytes (8) | 40 slot count (8) |
//	48 checksum of the slots (4) | 52 zero (4) | 56 kind (1) | 57 zero (3) | 60 checksum (4)
type section struct {
	sectionHeader
	index index
}

type sectionHeader struct {
	VolumeID                       uint64
	FileSize, ModifiedNanos        int64
	PackSize, HoleBytes, SlotCount int64
	SlotChecksum, _                uint32
	Kind                           uint32
}

// encodeSection returns a section that is valid only at offset.
func encodeSection(s section, offset int64) []byte {
	records := s.index.listRecords()
	slots := make([]byte, 0, len(records)*slotSize)
	for _, r := range records {
		slots = appendRecord(slots, r, s.VolumeID, int64(len(slots)))
	}
	s.Kind, s.SlotCount, s.SlotChecksum = sectionKind, int64(len(records)), computeSectionChecksum(0, slots)
	header, _ := binary.Append(nil, binary.LittleEndian, s.sectionHeader) // Every field has a fixed size.
	return append(binary.LittleEndian.AppendUint32(header, computeSlotChecksum(header, 0, offset)), slots...)
}

// computeSectionChecksum uses another polynomial than the slots, whose own checksums would cancel their content.
func computeSectionChecksum(previous uint32, slots []byte) uint32 {
	return crc32.Update(previous, crc32.IEEETable, slots)
}

func parseSectionHeader(slot []byte, offset int64) (header sectionHeader, ok bool) {
	if slot[56] != sectionKind || binary.LittleEndian.Uint32(slot[checksumOffset:]) != computeSlotChecksum(slot, 0, offset) {
		return header, false
	}
	_, err := binary.Decode(slot, binary.LittleEndian, &header)
	return header, err == nil && header.HoleBytes >= 0 && header.HoleBytes <= header.PackSize
}

// checkpointContent is what readCheckpoint finds.
type checkpointContent struct {
	// sections has each volume's last intact section, and headerOffsets every intact header.
	sections      map[uint64]*section
	headerOffsets map[uint64][]int64
	size          int64
}

// readCheckpoint looks for a header in every slot, so that a torn or damaged section hides no other.
func readCheckpoint(file io.Reader) (checkpointContent, error) {
	content := checkpointContent{sections: map[uint64]*section{}, headerOffsets: map[uint64][]int64{}}
	reader, slot := bufio.NewReaderSize(file, checkpointReadBytes), make([]byte, slotSize)
	var current sectionHeader // SlotCount is 0 outside a section.
	var records []record
	var checksum uint32
	for ; ; content.size += slotSize {
		if _, err := io.ReadFull(reader, slot); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return content, nil
		} else if err != nil {
			return content, err
		}
		if header, ok := parseSectionHeader(slot, content.size); ok {
			content.headerOffsets[header.VolumeID] = append(content.headerOffsets[header.VolumeID], content.size)
			current, records, checksum = header, records[:0], 0
			continue
		}
		r, ok := parseRecord(slot, current.VolumeID, int64(len(records))*slotSize)
		if !ok || int64(len(records)) >= current.SlotCount {
			current.SlotCount = 0
			continue
		}
		records, checksum = append(records, r), computeSectionChecksum(checksum, slot)
		if int64(len(records)) == current.SlotCount && checksum == current.SlotChecksum {
			content.sections[current.VolumeID] = &section{current, buildIndex(records)}
		}
	}
}
