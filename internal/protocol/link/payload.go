package link

import (
	"context"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
)

// BorrowedPayload is a response's payload that is sent from the handler's own buffers.
type BorrowedPayload struct {
	// Parts are concatenated.
	Parts [][]byte
	// Release, unless nil, is called exactly once when nothing reads Parts any more, also after an error or a
	// cancellation. It may run under the connection's mutex, so it must not wait or make calls.
	Release func()
}

// HandleWithBorrowedPayload registers a handler whose payload is not copied before it is encrypted.
func (m Method[Req, Resp]) HandleWithBorrowedPayload(mux *Mux, handler func(context.Context, *Req) (*Resp, BorrowedPayload, error)) {
	callCount := mux.getCallCounter(m.Name)
	mux.register(m.ID, CallerFunc(func(ctx context.Context, request Request) (Response, error) {
		var borrowed BorrowedPayload
		response, err := m.adaptHandler(callCount, func(ctx context.Context, decoded *Req, _ []byte) (header *Resp, _ []byte, err error) {
			header, borrowed, err = handler(ctx, decoded)
			return header, nil, err
		}, Response{})(ctx, request)
		response.borrowed = borrowed
		return response, err
	}))
}

// ComputePayloadSize includes the parts that a handler has lent.
func (r *Response) ComputePayloadSize() int { return len(r.Payload) + r.borrowed.computeSize() }

func (p *BorrowedPayload) computeSize() (size int) {
	for _, part := range p.Parts {
		size += len(part)
	}
	return size
}

func (p *BorrowedPayload) release() {
	if p.Release != nil {
		p.Release()
	}
}

// outgoingPayload is the payload of a message: data, followed by the borrowed parts. It is released once the message
// has left the queue and no batch refers to it.
type outgoingPayload struct {
	data     []byte
	isPooled bool
	borrowed BorrowedPayload
	// extraUserCount is the number of users, less one. The first user is the queue.
	extraUserCount atomic.Int32
}

// listRange yields the bytes from start to end.
func (p *outgoingPayload) listRange(start, end int) func(yield func([]byte) bool) {
	return func(yield func([]byte) bool) {
		for part, rest := p.data, p.borrowed.Parts; start < end; part, rest = rest[0], rest[1:] {
			if start < len(part) && !yield(part[start:min(end, len(part))]) || end <= len(part) {
				return
			}
			start, end = max(start-len(part), 0), end-len(part)
		}
	}
}

func (p *outgoingPayload) addUser() { p.extraUserCount.Add(1) }

func (p *outgoingPayload) removeUser() {
	if p.extraUserCount.Add(-1) >= 0 {
		return
	}
	if p.isPooled {
		bufferpool.Put(p.data)
	}
	p.borrowed.release()
	p.data, p.borrowed = nil, BorrowedPayload{}
}
