package link

import (
	"context"
	"errors"
)

// maxUnflushedBytes is the size of the inline responses from which they are written before further requests are read,
// while they are still in the CPU's cache.
const maxUnflushedBytes = 2 * recordSize

// ErrWouldBlock is returned by an inline handler to pass its request to the method's ordinary handler.
var ErrWouldBlock = errors.New("the request cannot be served without a wait")

// HandleInline registers a handler that a connection tries first, on its reading goroutine, for requests without a
// payload. That saves a goroutine and a context. The handler must not wait, for I/O or for a lock that is held during
// I/O; it returns ErrWouldBlock instead. The payload that it returns goes to bufferpool.Put once it is sent.
func (m Method[Req, Resp]) HandleInline(mux *Mux, handler func(*Req) (*Resp, []byte, error)) {
	mux.registerInline(m.ID, m.adaptHandler(mux.getCallCounter(m.Name), func(_ context.Context, request *Req, _ []byte) (*Resp, []byte, error) {
		return handler(request)
	}, Response{isPooled: true}))
}

// serveInline reports whether an inline handler has answered call.
func (r *frameReader) serveInline(call *incomingCall, header []byte) bool {
	if r.mux == nil || call.request.target != 0 || call.request.isReserved {
		return false
	}
	handler := r.mux.getInlineHandler(call.request.method)
	if handler == nil {
		return false
	}
	c := r.conn
	response, err := runHandler(c.handlerContext, handler, Request{Method: call.request.method, Header: header})
	if errors.Is(err, ErrWouldBlock) {
		return false
	}
	c.mu.Lock()
	if !call.isCancelled {
		c.queueResponseLocked(call, response, err)
	}
	c.mu.Unlock()
	if r.unflushedBytes += envelopeSize + len(response.Payload); r.unflushedBytes >= maxUnflushedBytes {
		r.flushResponses()
	}
	return true
}

// flushResponses sends the inline responses. Those of the requests that arrived together share a write.
func (r *frameReader) flushResponses() {
	if r.unflushedBytes == 0 {
		return
	}
	r.unflushedBytes = 0
	r.conn.mu.Lock()
	isWriter := r.conn.claimWriterLocked()
	r.conn.mu.Unlock()
	if isWriter {
		r.conn.writeInline(maxReaderWriteBytes)
	}
}
