package tlsrecord

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/protocol/aesgcm"
)

// maxIgnoredRecords bounds the consecutive records without data, which would keep a reader busy.
const maxIgnoredRecords = 16

// ErrInvalidRecord is wrapped by the errors for a record that is damaged, forged or forbidden.
var ErrInvalidRecord = errors.New("invalid TLS record")

// Source is the receiving side of a socket.
type Source interface {
	// ReadChunk waits for bytes, and returns some or an error. The caller may modify them until its next call.
	ReadChunk() ([]byte, error)
}

// Reader returns the authenticated data of records. It reads its Source only when it holds no complete record. After an
// error of the Source, such as a timeout, Read may be called again; any other error is permanent. One goroutine at a
// time uses it.
type Reader struct {
	source Source
	key    trafficKey
	// chunk is the rest of the Source's latest result, and data that of the latest record.
	chunk, data []byte
	// assembly collects a record that spans chunks. Once that is opened, it is empty and holds data.
	assembly []byte
	// message is the start of a KeyUpdate that spans records.
	message      []byte
	ignoredCount int
	err          error
	// isUpdateRequested belongs to the connection's Sealer.
	isUpdateRequested *atomic.Bool
}

// Read implements io.Reader. Like crypto/tls, it returns io.EOF also if the connection ends between two records without
// the alert close_notify.
func (r *Reader) Read(buffer []byte) (int, error) {
	for len(r.data) == 0 && len(buffer) > 0 {
		if r.err != nil {
			return 0, r.err
		}
		record, err := r.takeRecord()
		if err != nil {
			return 0, err
		}
		if body := record[headerSize:]; len(body)-aesgcm.TagSize > len(buffer) {
			r.data, r.err = r.openRecord(body, record)
			continue
		}
		var data []byte
		if data, r.err = r.openRecord(buffer, record); len(data) > 0 {
			return len(data), nil
		}
	}
	count := copy(buffer, r.data)
	r.data = r.data[count:]
	return count, nil
}

// GetPartialRecord returns how many bytes of an incomplete record have arrived, and how many at least are missing. Only
// the Source may call it.
func (r *Reader) GetPartialRecord() (receivedSize, missingSize int) {
	return len(r.assembly), getRecordSize(r.assembly) - len(r.assembly)
}

func (r *Reader) takeRecord() (record []byte, err error) {
	if r.data = nil; len(r.assembly) == 0 && r.assembly != nil {
		bufferpool.Put(r.assembly)
		r.assembly = nil
	}
	for {
		if size := getRecordSize(r.chunk); r.assembly == nil && size <= len(r.chunk) {
			record, r.chunk = r.chunk[:size], r.chunk[size:]
			return record, nil
		}
		if len(r.chunk) == 0 {
			r.chunk = nil
			if r.chunk, err = r.source.ReadChunk(); err == nil {
				continue
			}
			if errors.Is(err, io.EOF) && r.assembly != nil {
				err = io.ErrUnexpectedEOF
			}
			return nil, err
		}
		if r.assembly == nil {
			r.assembly = bufferpool.Get(maxRecordSize)[:0]
		}
		count := min(getRecordSize(r.assembly)-len(r.assembly), len(r.chunk))
		r.assembly, r.chunk = append(r.assembly, r.chunk[:count]...), r.chunk[count:]
		// openRecord rejects a length above the limit, so the rest of that record is not awaited.
		if size := getRecordSize(r.assembly); size == len(r.assembly) || size > maxRecordSize {
			record, r.assembly = r.assembly, r.assembly[:0]
			return record, nil
		}
	}
}

// openRecord returns a prefix of dst, which is empty for a record of another type.
func (r *Reader) openRecord(dst, record []byte) (data []byte, err error) {
	if string(record[:len(headerPrefix)]) != headerPrefix || getRecordSize(record) > maxRecordSize {
		return nil, fmt.Errorf("%w: its header is %x; expected type 23, version 0303 and at most %d bytes", ErrInvalidRecord, record[:headerSize], maxRecordSize)
	}
	plaintext, err := r.key.openRecord(dst, record)
	if err != nil {
		return nil, fmt.Errorf("%w: record %d has an incorrect authentication tag", ErrInvalidRecord, r.key.sequenceNumber)
	}
	typeIndex := len(plaintext) - 1
	for typeIndex >= 0 && plaintext[typeIndex] == 0 {
		typeIndex--
	}
	if typeIndex < 0 || len(plaintext) > MaxContentSize+1 {
		return nil, fmt.Errorf("%w: its %d bytes have no content type, or exceed %d", ErrInvalidRecord, len(plaintext), MaxContentSize+1)
	}
	content, contentType := plaintext[:typeIndex], plaintext[typeIndex]
	if contentType == typeApplicationData && len(content) > 0 && len(r.message) == 0 {
		r.ignoredCount = 0
		return content, nil
	}
	return nil, r.handleControlRecord(contentType, content)
}

func (r *Reader) handleControlRecord(contentType byte, content []byte) error {
	r.ignoredCount++
	switch {
	case r.ignoredCount > maxIgnoredRecords:
		return fmt.Errorf("%w: %d consecutive records have no data", ErrInvalidRecord, r.ignoredCount)
	case contentType == typeHandshake && len(content) > 0:
		return r.handleKeyUpdate(append(r.message, content...))
	case len(r.message) > 0:
	case contentType == typeApplicationData:
		return nil
	case contentType == typeAlert && len(content) == 2:
		return convertAlert(content[1])
	}
	return fmt.Errorf("%w: content type %d with %d bytes is unexpected", ErrInvalidRecord, contentType, len(content))
}

// convertAlert returns the errors of crypto/tls.
func convertAlert(description byte) error {
	switch description {
	case alertCloseNotify:
		return io.EOF
	case alertUserCanceled:
		return nil
	}
	return &net.OpError{Op: "remote error", Err: tls.AlertError(description)}
}

// handleKeyUpdate takes all bytes of the message so far. No other message may follow it in its record (section 5.1).
func (r *Reader) handleKeyUpdate(message []byte) error {
	switch text := string(message); {
	case strings.HasPrefix(keyUpdatePrefix, text):
		r.message = message
		return nil
	case text == keyUpdatePrefix+"\x01":
		r.isUpdateRequested.Store(true)
	case text != keyUpdatePrefix+"\x00":
		return fmt.Errorf("%w: a handshake message starts with %.8x; expected one KeyUpdate", ErrInvalidRecord, message)
	}
	r.message = nil
	r.key.updateKey()
	return nil
}

const (
	smallChunkSize = 2 << 10
	largeChunkSize = 64 << 10
)

// streamSource waits with a large buffer only after a read of at least smallChunkSize.
type streamSource struct {
	stream io.Reader
	chunk  []byte
	small  [smallChunkSize]byte
}

// NewSource returns the Source of any stream.
func NewSource(stream io.Reader) Source { return &streamSource{stream: stream} }

func (s *streamSource) ReadChunk() ([]byte, error) {
	buffer := s.chunk[:cap(s.chunk)]
	switch isLarge, isFull := len(buffer) == largeChunkSize, len(s.chunk) >= smallChunkSize; {
	case isFull && !isLarge:
		buffer = bufferpool.Get(largeChunkSize)
	case !isFull:
		if isLarge {
			bufferpool.Put(buffer)
		}
		buffer = s.small[:]
	}
	count, err := io.ReadAtLeast(s.stream, buffer, 1)
	s.chunk = buffer[:count]
	return s.chunk, err
}
