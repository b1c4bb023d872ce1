package pack

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// README.md describes the layout. Integers are little-endian.
const (
	formatVersion = 1
	magic         = "HOLDPACK"

	// slotSize is the length of the header and of a record, and the alignment of everything in a pack,
	// so that no record spans two sectors.
	slotSize         = 64
	checksumSize     = 4
	checksumOffset   = slotSize - checksumSize
	watermarkOffset  = slotSize
	firstBlockOffset = 2 * slotSize

	// MaxFileBytes is the largest sealed size of a file.
	MaxFileBytes = 1 << 42

	packDirectoryName = "packs"
	packSuffix        = ".pack"
	stagedSuffix      = ".staged"
	temporarySuffix   = ".tmp"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type recordKind uint8

const (
	kindCopy      recordKind = 1 // a generation is stored at offset
	kindDamaged   recordKind = 2 // the copy at offset failed verification
	kindVerified  recordKind = 3 // the copy at offset passed verification
	kindRemoved   recordKind = 4 // generations up to this one are removed
	kindFence     recordKind = 5 // placement is the pack's; generation is the highest dropped placement
	kindDrop      recordKind = 6 // earlier copies are removed; generation is the dropped placement
	kindLink      recordKind = 7 // offset is that of the next index block
	kindWatermark recordKind = 8 // generation is the number of slots that are synced together with their data
)

// record is the content of one slot. It is also the in-memory index entry.
//
//	0 file ID (32) | 32 generation (8) | 40 offset (6) | 46 size (6) | 52 placement (4) | 56 kind (1) | 57 zero (3) | 60 checksum (4)
type record struct {
	fileID     crypt.FileID
	generation uint64
	offset     int64
	size       int64
	placement  uint32
	kind       recordKind
}

// computeSlotChecksum binds a slot to its volume and offset, so that a misdirected write is detected.
func computeSlotChecksum(slot []byte, volumeID uint64, slotOffset int64) uint32 {
	seed := volumeID ^ uint64(slotOffset)
	return crc32.Update(uint32(seed)^uint32(seed>>32), castagnoli, slot[:checksumOffset])
}

func appendUint48(buffer []byte, value int64) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(buffer, uint32(value)), uint16(value>>32))
}

func readUint48(buffer []byte) int64 {
	return int64(binary.LittleEndian.Uint32(buffer)) | int64(binary.LittleEndian.Uint16(buffer[4:]))<<32
}

func appendRecord(buffer []byte, r record, volumeID uint64, slotOffset int64) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(append(buffer, r.fileID[:]...), r.generation)
	buffer = appendUint48(appendUint48(buffer, r.offset), r.size)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, r.placement), byte(r.kind), 0, 0, 0)
	return binary.LittleEndian.AppendUint32(buffer, computeSlotChecksum(buffer[start:], volumeID, slotOffset))
}

// parseRecord reports false for an empty, torn or damaged slot.
func parseRecord(slot []byte, volumeID uint64, slotOffset int64) (record, bool) {
	kind := recordKind(slot[56])
	if kind < kindCopy || kind > kindWatermark ||
		binary.LittleEndian.Uint32(slot[checksumOffset:]) != computeSlotChecksum(slot, volumeID, slotOffset) {
		return record{}, false
	}
	r := record{
		fileID:     crypt.FileID(slot[:32]),
		generation: binary.LittleEndian.Uint64(slot[32:]),
		offset:     readUint48(slot[40:]),
		size:       readUint48(slot[46:]),
		placement:  binary.LittleEndian.Uint32(slot[52:]),
		kind:       kind,
	}
	return r, kind > kindRemoved || (isValidGeneration(r.generation) && r.size <= MaxFileBytes)
}

// encodeHeader returns: 0 magic (8) | 8 version (4) | 12 volume ID (8) | 20 zero (40) | 60 checksum (4).
func encodeHeader(version uint32, volumeID uint64) []byte {
	header := make([]byte, slotSize)
	copy(header, magic)
	binary.LittleEndian.PutUint32(header[8:], version)
	binary.LittleEndian.PutUint64(header[12:], volumeID)
	binary.LittleEndian.PutUint32(header[checksumOffset:], crc32.Checksum(header[:checksumOffset], castagnoli))
	return header
}

// unsupportedVersionError reports a pack that another release wrote.
type unsupportedVersionError uint32

func (e unsupportedVersionError) Error() string {
	return fmt.Sprintf("pack format version is %d; this release reads version %d, so upgrade it", uint32(e), formatVersion)
}

// checkHeader reports whether header is intact. A damaged header is no error, because no record depends on it.
func checkHeader(header []byte, volumeID uint64) (isIntact bool, err error) {
	if string(header[:len(magic)]) != magic ||
		binary.LittleEndian.Uint32(header[checksumOffset:]) != crc32.Checksum(header[:checksumOffset], castagnoli) {
		return false, nil
	}
	if version := binary.LittleEndian.Uint32(header[8:]); version != formatVersion {
		return false, unsupportedVersionError(version)
	}
	if storedID := binary.LittleEndian.Uint64(header[12:]); storedID != volumeID {
		return false, fmt.Errorf("header has volume %016x; the file name has %016x", storedID, volumeID)
	}
	return true, nil
}

func alignUp(value, alignment int64) int64 { return (value + alignment - 1) / alignment * alignment }

func formatPackName(volumeID uint64) string { return fmt.Sprintf("%016x%s", volumeID, packSuffix) }

func parsePackName(name string) (volumeID uint64, ok bool) {
	volumeID, err := strconv.ParseUint(strings.TrimSuffix(name, packSuffix), 16, 64)
	return volumeID, err == nil && name == formatPackName(volumeID)
}
