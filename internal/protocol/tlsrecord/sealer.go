package tlsrecord

import (
	"encoding/binary"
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
		dst, data = append(dst, data[:count]...), data[count:]
		if s.openSize += count; s.openSize == MaxContentSize {
			dst = s.Finish(dst)
		}
	}
	return dst
}

// Finish encrypts the unfinished record at the end of dst, if there is one.
func (s *Sealer) Finish(dst []byte) []byte {
	if s.openSize > 0 {
		dst, s.openSize = s.sealContent(dst, s.openSize, typeApplicationData), 0
	}
	return dst
}

func appendHeader(dst []byte) []byte { return append(append(dst, headerPrefix...), 0, 0) }

// sealContent completes the record whose header and contentSize bytes end dst.
func (s *Sealer) sealContent(dst []byte, contentSize int, contentType byte) []byte {
	var tag [aesgcm.TagSize]byte
	dst = append(append(dst, contentType), tag[:]...)
	record := dst[len(dst)-contentSize-Overhead:]
	binary.BigEndian.PutUint16(record[len(headerPrefix):], uint16(len(record)-headerSize))
	s.key.sealRecord(record)
	return dst
}

// appendControlRecord requires that no record is unfinished.
func (s *Sealer) appendControlRecord(dst []byte, contentType byte, content ...byte) []byte {
	return s.sealContent(append(appendHeader(dst), content...), len(content), contentType)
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
