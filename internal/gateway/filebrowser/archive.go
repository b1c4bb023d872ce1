package filebrowser

import (
	"archive/zip"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// A failed read is repeated every retryInterval, until retryTimeout has passed without a byte.
const (
	retryInterval = 500 * time.Millisecond
	retryTimeout  = 20 * time.Second
)

// archiveEntry is a file, or a directory if content is nil.
type archiveEntry struct {
	path    string
	modTime time.Time
	content *names.Object
}

// newHeader describes an uncompressed entry whose CRC follows its content, so that the archive's length is known in advance.
func (e archiveEntry) newHeader() *zip.FileHeader {
	const utf8Flag, descriptorFlag, timestampTag, formatVersion = 0x800, 0x8, 0x5455, 20
	// The DOS fields cover these years, and the extended timestamp has the time zone.
	modTime := time.Unix(min(max(e.modTime.Unix(), time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC).Unix()), math.MaxInt32), 0).UTC()
	header := &zip.FileHeader{
		Name: e.path, Flags: utf8Flag, CreatorVersion: formatVersion, ReaderVersion: formatVersion,
		ModifiedDate: uint16(modTime.Day() | int(modTime.Month())<<5 | (modTime.Year()-1980)<<9), //nolint:staticcheck // CreateRaw ignores Modified.
		ModifiedTime: uint16(modTime.Second()/2 | modTime.Minute()<<5 | modTime.Hour()<<11),      //nolint:staticcheck // As above.
		Extra:        binary.LittleEndian.AppendUint32([]byte{timestampTag & 0xff, timestampTag >> 8, 5, 0, 1}, uint32(modTime.Unix())),
	}
	if header.SetMode(0o644); e.content == nil {
		header.SetMode(fs.ModeDir | 0o755)
		return header
	}
	header.Flags |= descriptorFlag
	header.CompressedSize64, header.UncompressedSize64 = uint64(e.content.Size), uint64(e.content.Size)
	return header
}

// archiveWriter takes the contents of its entries one after another, and writes a ZIP archive.
type archiveWriter struct {
	output *zip.Writer
	// entries has those that are not started, and remainingBytes belongs to the one before them.
	entries        []archiveEntry
	header         *zip.FileHeader
	content        *names.Object
	body           io.Writer
	remainingBytes int64
	// skipsChecksums is set by measureArchive.
	skipsChecksums bool
}

// startEntry starts entries up to the next that has bytes.
func (w *archiveWriter) startEntry() (err error) {
	for ; err == nil && w.remainingBytes == 0 && len(w.entries) > 0; w.entries = w.entries[1:] {
		w.header, w.content, w.remainingBytes = w.entries[0].newHeader(), w.entries[0].content, w.entries[0].content.GetSize()
		w.body, err = w.output.CreateRaw(w.header)
	}
	return err
}

func (w *archiveWriter) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		if err := w.startEntry(); err != nil {
			return writtenBytes, err
		}
		part := data[writtenBytes : int64(writtenBytes)+min(int64(len(data)-writtenBytes), w.remainingBytes)]
		if len(part) == 0 {
			return writtenBytes, errors.New("the content is longer than the archive's entries")
		}
		if !w.skipsChecksums {
			// The zip.Writer keeps the header, and reads this field when the entry ends.
			w.header.CRC32 = crc32.Update(w.header.CRC32, crc32.IEEETable, part)
		}
		if _, err := w.body.Write(part); err != nil {
			return writtenBytes, err
		}
		writtenBytes, w.remainingBytes = writtenBytes+len(part), w.remainingBytes-int64(len(part))
	}
	return writtenBytes, nil
}

// listRemainingContent returns what Write has not received yet.
func (w *archiveWriter) listRemainingContent() (objects []*names.Object) {
	if w.remainingBytes > 0 {
		objects = append(objects, names.SliceObject(w.content, w.content.Size-w.remainingBytes, w.remainingBytes))
	}
	for _, entry := range w.entries {
		if entry.content.GetSize() > 0 {
			objects = append(objects, entry.content)
		}
	}
	return objects
}

// Close writes the central directory, unless content is missing.
func (w *archiveWriter) Close() error {
	if len(w.listRemainingContent()) > 0 {
		return errors.New("the content is shorter than the archive's entries")
	}
	return cmp.Or(w.startEntry(), w.output.Close())
}

// byteCounter discards what it counts.
type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// zeroBlock stands for any content in measureArchive. It is never modified, and hardly read.
var zeroBlock [4 << 20]byte

// measureArchive returns the length of what writeArchive writes.
func measureArchive(entries []archiveEntry) (int64, error) {
	var length byteCounter
	writer := &archiveWriter{output: zip.NewWriter(&length), entries: entries, skipsChecksums: true}
	for _, content := range writer.listRemainingContent() {
		for offset := int64(0); offset < content.Size; offset += int64(len(zeroBlock)) {
			if _, err := writer.Write(zeroBlock[:min(int64(len(zeroBlock)), content.Size-offset)]); err != nil {
				return 0, err
			}
		}
	}
	err := writer.Close()
	return int64(length), err
}

// streamFunction is names.Store.Stream.
type streamFunction func(context.Context, io.Writer, ...*names.Object) error

// writeArchive continues after a temporary failure of stream, from the first missing byte.
func writeArchive(ctx context.Context, output io.Writer, entries []archiveEntry, stream streamFunction) error {
	writer := &archiveWriter{output: zip.NewWriter(output), entries: entries}
	for progressTime := time.Now(); ; {
		position := []int64{int64(len(writer.entries)), writer.remainingBytes}
		err := stream(ctx, writer, writer.listRemainingContent()...)
		if err == nil {
			return writer.Close()
		}
		if !slices.Equal(position, []int64{int64(len(writer.entries)), writer.remainingBytes}) {
			progressTime = time.Now()
		}
		isTemporary := errors.Is(err, gateway.ErrUnavailable) || errors.Is(err, gateway.ErrOverloaded)
		if !isTemporary || time.Since(progressTime) >= retryTimeout || !syncutil.Sleep(ctx, retryInterval) {
			return fmt.Errorf("a file of the archive cannot be read or sent: %w", err)
		}
	}
}
