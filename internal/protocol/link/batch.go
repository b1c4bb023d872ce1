package link

import (
	"io"
	"sync"
)

// minSpanSize is the length from which it costs less to give a span its own TLS records than to copy it.
const minSpanSize = 24 << 10

// batch is the frames of one write to the socket. It refers to large parts of responses instead of copying them.
type batch struct {
	// copied is the batch without its spans.
	copied []byte
	spans  []span
	size   int
}

// span is bytes that precede copied[offset:].
type span struct {
	offset int
	data   []byte
	// owner has the span as a user until the batch is written.
	owner *outgoingPayload
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) appendBytes(data []byte) {
	b.copied = append(b.copied, data...)
	b.size += len(data)
}

// appendFrame appends a frame with the message's next dataSize bytes. A request is always copied, because its call may
// return before the batch is written.
func (b *batch) appendFrame(m *message, dataSize int) {
	previousSize := len(b.copied)
	var start, end int
	b.copied, start, end = m.beginFrame(b.copied, dataSize)
	b.size += len(b.copied) - previousSize
	for part := range m.payload.listRange(start, end) {
		if m.kind == frameRequest || len(part) < minSpanSize {
			b.appendBytes(part)
		} else {
			m.payload.addUser()
			b.spans = append(b.spans, span{len(b.copied), part, &m.payload})
			b.size += len(part)
		}
	}
}

// listParts yields the batch's bytes in order. Each part starts a TLS record.
func (b *batch) listParts(yield func([]byte) bool) {
	offset := 0
	for _, next := range b.spans {
		if !yield(b.copied[offset:next.offset]) || !yield(next.data) {
			return
		}
		offset = next.offset
	}
	if offset < len(b.copied) {
		yield(b.copied[offset:])
	}
}

func (b *batch) writeParts(stream io.Writer) error {
	for part := range b.listParts {
		if _, err := stream.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// computeWireSize returns the length of the TLS 1.3 records that carry the batch.
func (b *batch) computeWireSize() int {
	size := b.size
	for part := range b.listParts {
		size += (len(part) + recordSize - 1) / recordSize * recordOverhead
	}
	return size
}

// release recycles a written batch and the payloads that only it still used.
func (b *batch) release() {
	for _, written := range b.spans {
		written.owner.removeUser()
	}
	clear(b.spans)
	*b = batch{copied: b.copied[:0], spans: b.spans[:0]}
	batchPool.Put(b)
}
