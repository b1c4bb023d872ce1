package pack

import (
	"io"
	"slices"
)

// recordLog is the write position in a pack's chain of index blocks.
// The first and the last slot of a block both link to the next block; the slots between them hold records.
type recordLog struct {
	volumeID     uint64
	blockOffsets []int64
	nextSlot     int // counts record slots over all blocks
	recordCount  int
	// staleSlots are the offsets of records that were not committed. They are erased before the watermark passes them.
	staleSlots map[int64]struct{}
	// watermark is the content of the watermark slot, or empty if unknown.
	watermark string
}

func getBlockSize(blockIndex int) int64 {
	sizes := [...]int64{2 << 10, 8 << 10, 32 << 10, 64 << 10}
	return sizes[min(blockIndex, len(sizes)-1)]
}

func getBlockCapacity(blockIndex int) int { return int(getBlockSize(blockIndex)/slotSize) - 2 }

func getLinkOffsets(blockIndex int, blockOffset int64) [2]int64 {
	return [2]int64{blockOffset, blockOffset + getBlockSize(blockIndex) - slotSize}
}

func (l *recordLog) getEndOffset() int64 {
	last := len(l.blockOffsets) - 1
	return l.blockOffsets[last] + getBlockSize(last)
}

// initializeLog writes the header and the first index block of a new pack.
func initializeLog(file io.WriterAt, volumeID uint64) (recordLog, error) {
	log := recordLog{volumeID: volumeID, blockOffsets: []int64{firstBlockOffset}}
	watermark := log.encodeWatermark()
	log.watermark = string(watermark)
	return log, writeAt(file, slices.Concat(encodeHeader(formatVersion, volumeID), watermark, make([]byte, getBlockSize(0))), 0)
}

func (l *recordLog) encodeWatermark() []byte {
	return appendRecord(nil, record{kind: kindWatermark, generation: uint64(l.nextSlot)}, l.volumeID, watermarkOffset)
}

// writeRecords writes records to the next free slots. They count only after a sync and a call of advance.
func (l *recordLog) writeRecords(file io.WriterAt, records []record, allocate func(size int64) int64) error {
	for offset := range l.staleSlots {
		if err := writeAt(file, make([]byte, slotSize), offset); err != nil {
			return err
		}
	}
	for blockIndex, slot := 0, l.nextSlot; len(records) > 0; blockIndex++ {
		capacity := getBlockCapacity(blockIndex)
		if slot >= capacity {
			slot -= capacity
			continue
		}
		if slot == 0 && blockIndex > 0 {
			if err := l.startBlock(file, blockIndex, allocate); err != nil {
				return err
			}
		}
		count := min(len(records), capacity-slot)
		start := l.blockOffsets[blockIndex] + int64(1+slot)*slotSize
		buffer := make([]byte, 0, count*slotSize)
		for _, r := range records[:count] {
			offset := start + int64(len(buffer))
			l.markStale(offset)
			buffer = appendRecord(buffer, r, l.volumeID, offset)
		}
		if err := writeAt(file, buffer, start); err != nil {
			return err
		}
		records, slot = records[count:], 0
	}
	return nil
}

func (l *recordLog) markStale(offset int64) {
	if l.staleSlots == nil {
		l.staleSlots = map[int64]struct{}{}
	}
	l.staleSlots[offset] = struct{}{}
}

// startBlock zeroes and links a block. The zeros allocate its disk space, so its slots are writable on a full disk.
func (l *recordLog) startBlock(file io.WriterAt, blockIndex int, allocate func(size int64) int64) error {
	if blockIndex == len(l.blockOffsets) {
		l.blockOffsets = append(l.blockOffsets, allocate(getBlockSize(blockIndex)))
	}
	next := record{kind: kindLink, offset: l.blockOffsets[blockIndex]}
	if err := writeAt(file, make([]byte, getBlockSize(blockIndex)), next.offset); err != nil {
		return err
	}
	for _, offset := range getLinkOffsets(blockIndex-1, l.blockOffsets[blockIndex-1]) {
		if err := writeAt(file, appendRecord(nil, next, l.volumeID, offset), offset); err != nil {
			return err
		}
	}
	return nil
}

// advance commits the records of the last writeRecords, and writes the watermark. The watermark needs no sync:
// an older one only makes the next start verify more data.
func (l *recordLog) advance(file io.WriterAt, recordCount int) error {
	l.nextSlot += recordCount
	l.recordCount += recordCount
	l.staleSlots, l.watermark = nil, ""
	watermark := l.encodeWatermark()
	err := writeAt(file, watermark, watermarkOffset)
	if err == nil {
		l.watermark = string(watermark)
	}
	return err
}

// scannedLog is what readLog finds on disk.
type scannedLog struct {
	recordLog
	records         []record
	syncedSlotCount uint64 // according to the watermark
	isDamaged       bool   // the header or one link of a pair is invalid
}

// mayLackRecords reports whether there is a sign that damage has removed committed records.
func (l *scannedLog) mayLackRecords() bool {
	return l.mayLackBlocks() || uint64(l.recordCount) < l.syncedSlotCount
}

// readLog reads a pack's index blocks. It reads file data only for copies above the watermark, which a power loss
// may have torn, and omits those that fail verification. Any I/O error fails the call.
func readLog(file io.ReaderAt, volumeID uint64) (*scannedLog, error) {
	buffer := make([]byte, firstBlockOffset+getBlockSize(0))
	if err := readPadded(file, buffer, 0); err != nil {
		return nil, err
	}
	isHeaderIntact, err := checkHeader(buffer, volumeID)
	if err != nil {
		return nil, err
	}
	log := &scannedLog{isDamaged: !isHeaderIntact}
	log.volumeID, log.watermark = volumeID, string(buffer[watermarkOffset:firstBlockOffset])
	if r, ok := parseRecord(buffer[watermarkOffset:], volumeID, watermarkOffset); ok && r.kind == kindWatermark {
		log.syncedSlotCount = r.generation
	}
	block, blockOffset, firstSlot := buffer[firstBlockOffset:], int64(firstBlockOffset), 0
	for blockIndex := 0; ; blockIndex++ {
		log.blockOffsets = append(log.blockOffsets, blockOffset)
		if err := log.parseBlock(file, block, blockOffset, firstSlot); err != nil {
			return nil, err
		}
		firstSlot += getBlockCapacity(blockIndex)
		if blockOffset = log.parseLinks(block, blockIndex); blockOffset == 0 {
			log.recordCount = len(log.records)
			return log, nil
		}
		size := int(getBlockSize(blockIndex + 1))
		block = slices.Grow(block[:0], size)[:size]
		if err := readPadded(file, block, blockOffset); err != nil {
			return nil, err
		}
	}
}

func (l *scannedLog) parseBlock(file io.ReaderAt, block []byte, blockOffset int64, slot int) error {
	for position := slotSize; position < len(block)-slotSize; position, slot = position+slotSize, slot+1 {
		offset := blockOffset + int64(position)
		r, ok := parseRecord(block[position:], l.volumeID, offset)
		if !ok || r.kind > kindDrop {
			continue
		}
		l.nextSlot = slot + 1
		if uint64(slot) >= l.syncedSlotCount && r.kind == kindCopy {
			if isIntact, err := r.verifyExtent(file); err != nil {
				return err
			} else if !isIntact {
				l.markStale(offset)
				continue
			}
		}
		l.records = append(l.records, r)
	}
	return nil
}

// parseLinks returns the offset of the next block, or 0.
func (l *scannedLog) parseLinks(block []byte, blockIndex int) (nextOffset int64) {
	blockOffset, linkCount := l.blockOffsets[blockIndex], 0
	for _, offset := range getLinkOffsets(blockIndex, blockOffset) {
		r, ok := parseRecord(block[offset-blockOffset:], l.volumeID, offset)
		if ok && r.kind == kindLink && r.offset >= l.getEndOffset() {
			nextOffset = r.offset
			linkCount++
		}
	}
	l.isDamaged = l.isDamaged || linkCount == 1
	return nextOffset
}
