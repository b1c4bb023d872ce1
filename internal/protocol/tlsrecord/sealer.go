package tlsrecord

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/protocol/aesgcm"
)

const (
	// maxRecordsPerKey is within the limit of AES-GCM (section 5.5).
	maxRecordsPerKey = 1 << 24
	// KeyUpdateSize is the length of the record with which a Sealer may precede another.
	KeyUpdateSize = Overhead + len(keyUpdatePrefix) + 1
)

// Sealer turns a stream into records. One goroutine at a time uses it, and sends all of its results in order.
type Sealer struct {
	key trafficKey
	// openSize is the content of the record that Append has left unfinished.
	openSize int
	// isUpdateRequested is set by the connection's Reader.
	isUpdateRequested atomic.Bool
}

// Append appends data to dst as full records and an unfinished one. The result must be the dst of the next Append or
// Finish, and may be sent only after Finish.
func (s *Sealer) Append(dst, data []byte) []byte {
	for len(data) > 0 {
		if s.openSize == 0 {
			dst = appendHeader(s.appendKeyUpdateIfDue(dst))
		}
		count := min(len(data), MaxContentSize-s.openSize)
		if s.openSize+count == MaxContentSize {
			dst = s.sealRecord(dst, data[:count], typeApplicationData)
		} else {
			dst, s.openSize = append(dst, data...), s.openSize+count
		}
		data = data[count:]
	}
	return dst
}

// Finish encrypts the unfinished record at the end of dst, if there is one.
func (s *Sealer) Finish(dst []byte) []byte {
	if s.openSize == 0 {
		return dst
	}
	return s.sealRecord(dst, nil, typeApplicationData)
}

func appendHeader(dst []byte) []byte { return append(append(dst, headerPrefix...), 0, 0) }

// sealRecord completes the record whose header and openSize bytes end dst, with contentEnd as the rest of its content.
func (s *Sealer) sealRecord(dst, contentEnd []byte, contentType byte) []byte {
	start, addedSize := len(dst)-s.openSize-headerSize, len(contentEnd)+1+aesgcm.TagSize
	dst, s.openSize = slices.Grow(dst, addedSize)[:len(dst)+addedSize], 0
	record := dst[start:]
	binary.BigEndian.PutUint16(record[len(headerPrefix):], uint16(len(record)-headerSize))
	record[len(record)-aesgcm.TagSize-1] = contentType
	s.key.sealRecord(record, contentEnd)
	return dst
}

// appendControlRecord requires that no record is unfinished.
func (s *Sealer) appendControlRecord(dst []byte, contentType byte, content ...byte) []byte {
	return s.sealRecord(appendHeader(dst), content, contentType)
}

// appendKeyUpdateIfDue answers any number of requests with one update.
func (s *Sealer) appendKeyUpdateIfDue(dst []byte) []byte {
	if s.key.sequenceNumber >= maxRecordsPerKey || s.isUpdateRequested.Load() {
		s.isUpdateRequested.Store(false)
		dst = s.appendControlRecord(dst, typeHandshake, []byte(keyUpdatePrefix+"\x00")...)
		s.key.updateKey()
	}
	return dst
}
