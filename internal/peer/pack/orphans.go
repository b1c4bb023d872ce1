package pack

import (
	"errors"
	"io"
)

// orphanScanSize is a multiple of slotSize.
const orphanScanSize = 256 << 10

// mayLackBlocks reports whether there is a sign that damage has broken the chain of index blocks.
func (l *scannedLog) mayLackBlocks() bool {
	_, hasWatermark := parseRecord([]byte(l.watermark), l.volumeID, watermarkOffset)
	return l.isDamaged || !hasWatermark || uint64(l.nextSlot) < l.syncedSlotCount
}

// restoreOrphans adds the records of index blocks that damage has cut off from log, and reports whether the index lacked
// any. It reads the rest of the file, in which a slot's checksum tells a record from data.
func (x *index) restoreOrphans(log *scannedLog, file io.ReaderAt) (isChanged bool, err error) {
	if !log.mayLackBlocks() {
		return false, nil
	}
	// Blocks are allocated in order, so these records follow those that the index has.
	records := []record{x.makeFenceRecord()}
	buffer := make([]byte, orphanScanSize)
	for start, isAtEnd := log.getEndOffset(), false; !isAtEnd; start += orphanScanSize {
		byteCount, err := file.ReadAt(buffer, start)
		if isAtEnd = errors.Is(err, io.EOF); err != nil && !isAtEnd {
			return false, err
		}
		for position := 0; position+slotSize <= byteCount; position += slotSize {
			slot := buffer[position:]
			if string(slot[57:checksumOffset]) != "\x00\x00\x00" {
				continue
			}
			if r, ok := parseRecord(slot, log.volumeID, start+int64(position)); ok && r.kind <= kindDrop {
				records = append(records, r)
			}
		}
	}
	orphans := buildIndex(records)
	return x.restoreRecords(orphans.listRecords(), file)
}
