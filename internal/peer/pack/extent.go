package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// An extent is a table of one checksum per sealed chunk, followed by the sealed file.
const (
	chunkSize = crypt.SealedChunkSize
	// scanSize is the read length of scrubbing and compaction.
	scanSize = 4 * chunkSize
)

var errChecksumMismatch = errors.New("checksum mismatch")

// isDamage reports whether a read found wrong or missing bytes. Any other error says nothing about the stored bytes.
func isDamage(err error) bool { return errors.Is(err, errChecksumMismatch) || errors.Is(err, io.EOF) }

func countChunks(size int64) int64 { return (size + chunkSize - 1) / chunkSize }

func (r *record) getDataOffset() int64 { return r.offset + countChunks(r.size)*checksumSize }

func (r *record) getExtentSize() int64 {
	return alignUp(countChunks(r.size)*checksumSize+r.size, slotSize)
}

// computeChecksums returns the checksum table of whole chunks that start at offset within the file.
func (r *record) computeChecksums(data []byte, offset int64) []byte {
	table := make([]byte, 0, countChunks(int64(len(data)))*checksumSize)
	seed := crc32.Checksum(r.fileID[:], castagnoli) + uint32(offset/chunkSize)
	for chunk := range slices.Chunk(data, chunkSize) {
		table = binary.LittleEndian.AppendUint32(table, crc32.Update(seed, castagnoli, chunk))
		seed++
	}
	return table
}

// appendExtent appends the extent of a whole file, with its padding.
func (r *record) appendExtent(buffer, data []byte) []byte {
	end := len(buffer) + int(r.getExtentSize())
	buffer = append(append(buffer, r.computeChecksums(data, 0)...), data...)
	return append(buffer, make([]byte, end-len(buffer))...)
}

// writeChunks stores whole chunks that start at offset within the file.
func (r *record) writeChunks(file io.WriterAt, data []byte, offset int64) error {
	if int64(len(data)) == r.size && r.size <= chunkSize {
		// The table and the data are adjacent, and a copy of one chunk costs less than a second write.
		buffer := bufferpool.Get(int(r.getExtentSize()))
		defer bufferpool.Put(buffer)
		return writeAt(file, r.appendExtent(buffer[:0], data), r.offset)
	}
	if err := writeAt(file, r.computeChecksums(data, offset), r.offset+offset/chunkSize*checksumSize); err != nil {
		return err
	}
	return writeAt(file, data, r.getDataOffset()+offset)
}

// readChunks fills buffer with whole chunks that start at offset within the file, and verifies them.
func (r *record) readChunks(file io.ReaderAt, buffer []byte, offset int64) error {
	table := make([]byte, countChunks(int64(len(buffer)))*checksumSize)
	if _, err := file.ReadAt(table, r.offset+offset/chunkSize*checksumSize); err != nil {
		return err
	}
	if _, err := file.ReadAt(buffer, r.getDataOffset()+offset); err != nil {
		return err
	}
	if !slices.Equal(table, r.computeChecksums(buffer, offset)) {
		return fmt.Errorf("%w in bytes %d to %d", errChecksumMismatch, offset, offset+int64(len(buffer)))
	}
	return nil
}

// verifyExtent reads and verifies the whole file. An error means that its state is unknown.
func (r *record) verifyExtent(file io.ReaderAt) (isIntact bool, err error) {
	buffer := make([]byte, min(r.size, scanSize))
	for offset := int64(0); offset < r.size; offset += scanSize {
		if err := r.readChunks(file, buffer[:min(scanSize, r.size-offset)], offset); isDamage(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}
