package cache

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// The subdirectory slotDirectoryName has dataFileCount sparse files and an index file. Slot n is at position
// n/dataFileCount of data file n%dataFileCount, and holds the sealed chunks of one segment. Record n of the index file
// says which: its file's tag (8 bytes), its index (4), its blocks (1), its cost (1) and a checksum (2), in little-endian
// order. The record of an empty slot is zero.
//
// A record is written before its slot and cleared after it, so a crash leaves no bytes without one. It is only a hint,
// because a slot that holds anything else fails authentication.
const (
	slotDirectoryName = "slots"
	indexFileName     = "index"
	// A file system lets one write to a file run at a time.
	dataFileCount = 8
	// blockBytes is the unit in which a file system charges a file.
	blockBytes  = 4 << 10
	slotBlocks  = (SegmentChunks*crypt.SealedChunkSize + blockBytes - 1) / blockBytes
	slotBytes   = slotBlocks * blockBytes
	recordBytes = 16
	// The index file is read in parts of loadedRecordCount.
	loadedRecordCount = 1 << 16
)

// record describes the content of a slot.
type record struct {
	id         segmentID
	blockCount uint8
	// cost is the relative price of fetching the segment again, times costScale.
	cost uint8
}

func (r record) getDiskBytes() int64 { return int64(r.blockCount) * blockBytes }

func (r record) encode() []byte {
	encoded := append(make([]byte, 0, recordBytes), r.id.fileTag[:]...)
	encoded = append(binary.LittleEndian.AppendUint32(encoded, r.id.segmentIndex), r.blockCount, r.cost)
	return binary.LittleEndian.AppendUint16(encoded, uint16(crc32.ChecksumIEEE(encoded)))
}

// decodeRecord returns the zero record for an empty or damaged one.
func decodeRecord(encoded *[recordBytes]byte) record {
	r := record{segmentID{fileTag(encoded[:]), binary.LittleEndian.Uint32(encoded[8:])}, encoded[12], encoded[13]}
	if r.blockCount == 0 || r.blockCount > slotBlocks || binary.LittleEndian.Uint16(encoded[14:]) != uint16(crc32.ChecksumIEEE(encoded[:14])) {
		return record{}
	}
	return r
}

// countBlocks returns the disk space of a slot with plainBytes. Without holes, a short segment wastes the rest.
func countBlocks(plainBytes int) uint8 {
	if !fsutil.CanPunchHoles {
		return slotBlocks
	}
	return uint8((crypt.ComputeSealedSize(int64(plainBytes)) + blockBytes - 1) / blockBytes)
}

// openFile is an fsutil.RandomFile, because readahead would read the slots of other files.
type openFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	syscall.Conn
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
	ReadCached(buffer []byte, offset int64) bool
}

// slotFiles stay open, so they outlast the removal of their directory. The last one is the index file.
type slotFiles [dataFileCount + 1]openFile

func getFilePath(directory string, fileIndex int) string {
	if fileIndex == dataFileCount {
		return filepath.Join(directory, slotDirectoryName, indexFileName)
	}
	return filepath.Join(directory, slotDirectoryName, strconv.Itoa(fileIndex))
}

// openSlotFiles creates the missing files. The result is usable after an error too, but its operations fail.
func openSlotFiles(directory string) (*slotFiles, error) {
	files, err := new(slotFiles), os.MkdirAll(filepath.Join(directory, slotDirectoryName), 0o700)
	for index := range files {
		file, openErr := fsutil.OpenRandomFile(getFilePath(directory, index), os.O_RDWR|os.O_CREATE)
		files[index], err = file, errors.Join(err, openErr)
	}
	return files, err
}

func (f *slotFiles) closeFiles() (err error) {
	for _, file := range f {
		err = errors.Join(err, file.Close())
	}
	return err
}

// isReplaced reports whether a file could not be opened, or is no longer the one in directory.
func (f *slotFiles) isReplaced(directory string) bool {
	for index, file := range f {
		opened, openedErr := file.Stat()
		named, namedErr := os.Stat(getFilePath(directory, index))
		if errors.Is(openedErr, fs.ErrInvalid) || errors.Is(namedErr, fs.ErrNotExist) || openedErr == nil && namedErr == nil && !os.SameFile(opened, named) {
			return true
		}
	}
	return false
}

func (f *slotFiles) locateSlot(slot int32) (file openFile, offset int64) {
	return f[slot%dataFileCount], int64(slot/dataFileCount) * slotBytes
}

func (f *slotFiles) writeRecord(slot int32, encoded []byte) error {
	_, err := f[dataFileCount].WriteAt(encoded, int64(slot)*recordBytes)
	return err
}

func (f *slotFiles) writeSlot(slot int32, r record, sealed []byte) error {
	if err := f.writeRecord(slot, r.encode()); err != nil {
		return err
	}
	file, offset := f.locateSlot(slot)
	_, err := file.WriteAt(sealed, offset)
	return err
}

func (f *slotFiles) readSlot(slot int32, start int64, sealed []byte) error {
	file, offset := f.locateSlot(slot)
	_, err := file.ReadAt(sealed, offset+start)
	return err
}

// readCachedSlot reports whether it has filled sealed from the page cache. It never waits for the disk.
func (f *slotFiles) readCachedSlot(slot int32, start int64, sealed []byte) bool {
	file, offset := f.locateSlot(slot)
	return file.ReadCached(sealed, offset+start)
}

// eraseSlot reports whether it has freed a slot's space. If the file system cannot, it overwrites diskBytes of it.
// After a failure, the slot's next segment overwrites it.
func (f *slotFiles) eraseSlot(slot int32, diskBytes int64) (isFreed bool) {
	file, offset := f.locateSlot(slot)
	if isFreed = fsutil.PunchHole(file, offset, slotBytes) == nil; !isFreed {
		_, _ = file.WriteAt(make([]byte, diskBytes), offset)
	}
	_ = f.writeRecord(slot, make([]byte, recordBytes))
	return isFreed
}

// countRecords returns 0 for an index file that cannot be examined.
func (f *slotFiles) countRecords() int64 {
	if info, err := f[dataFileCount].Stat(); err == nil {
		return info.Size() / recordBytes
	}
	return 0
}

// readRecords passes the first recordCount records to visit, and zero ones in place of those that cannot be read.
func (f *slotFiles) readRecords(recordCount int64, visit func(record)) {
	buffer := make([]byte, min(recordCount, loadedRecordCount)*recordBytes)
	for first := int64(0); first < recordCount; first += loadedRecordCount {
		part := buffer[:min(recordCount-first, loadedRecordCount)*recordBytes]
		count, _ := f[dataFileCount].ReadAt(part, first*recordBytes)
		for clear(part[count:]); len(part) > 0; part = part[recordBytes:] {
			visit(decodeRecord((*[recordBytes]byte)(part)))
		}
	}
}

// truncateSlots removes the slots from slotCount on.
func (f *slotFiles) truncateSlots(slotCount int64) (err error) {
	for index, file := range f {
		size := (slotCount + dataFileCount - 1 - int64(index)) / dataFileCount * slotBytes
		if index == dataFileCount {
			size = slotCount * recordBytes
		}
		if info, statErr := file.Stat(); statErr == nil && info.Size() > size {
			err = errors.Join(err, file.Truncate(size))
		}
	}
	return err
}

// removeSegmentFiles removes the cache of earlier releases, which had a file for each segment, until done is closed.
func removeSegmentFiles(directory string, done <-chan struct{}) {
	items, _ := os.ReadDir(directory) // What remains only takes space, until the next start.
	for _, item := range items {
		select {
		case <-done:
			return
		default:
		}
		if name, err := hex.DecodeString(item.Name()); err == nil && len(name) == 1 {
			_ = os.RemoveAll(filepath.Join(directory, item.Name()))
		}
	}
}
