package http2conn

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
)

const (
	// receiveWindowBytes bounds the unread bodies of a connection, and is the window of each stream too.
	receiveWindowBytes = 1 << 20
	// minUpdateBytes is the least by which a window is extended, while the client has more than that left.
	minUpdateBytes = 32 << 10
)

// receiveWindow is the flow control of a stream's body or of the connection.
type receiveWindow struct{ availableBytes, consumedBytes int }

// takeBytes reports whether the client was allowed to send byteCount bytes.
func (w *receiveWindow) takeBytes(byteCount int) bool {
	if byteCount > w.availableBytes {
		return false
	}
	w.availableBytes -= byteCount
	return true
}

// returnBytes requires the mutex, as does every function of this file that is no method of requestBody.
func (c *conn) returnBytes(streamID uint32, w *receiveWindow, byteCount int) {
	if w.consumedBytes += byteCount; w.consumedBytes > 0 && w.consumedBytes >= min(minUpdateBytes, w.availableBytes) {
		c.queueControl(c.controlFramer.WriteWindowUpdate(streamID, uint32(w.consumedBytes)))
		w.availableBytes, w.consumedBytes = w.availableBytes+w.consumedBytes, 0
	}
}

// bodyState is what has arrived of a request's body.
type bodyState struct {
	window receiveWindow
	// chunks have the unread bytes, from readOffset in the first.
	chunks     [][]byte
	readOffset int
	// missingBytes counts down from Content-Length, and is negative without one.
	missingBytes int64
	// hasEnded is set by END_STREAM, and err if the handler gets nothing more.
	hasEnded, expectsContinue bool
	err                       error
	trailerFields             []hpack.HeaderField
}

func (s *stream) attachBody(request *http.Request, hasEnded bool) {
	if s.body.hasEnded = hasEnded; hasEnded {
		request.Body, request.ContentLength = http.NoBody, 0
		return
	}
	s.conn.extendReceiveWindow()
	s.body.window.availableBytes, s.body.missingBytes = receiveWindowBytes, request.ContentLength
	s.body.expectsContinue = httpguts.HeaderValuesContainsToken(request.Header["Expect"], "100-continue")
	request.Trailer = http.Header{}
	for _, names := range request.Header["Trailer"] {
		for name := range strings.SplitSeq(names, ",") {
			request.Trailer[http.CanonicalHeaderKey(strings.TrimSpace(name))] = nil
		}
	}
	delete(request.Header, "Trailer")
	request.Body = requestBody{s, request.Trailer}
}

// handleData takes nil for a closed stream.
func (c *conn) handleData(s *stream, frame *http2.DataFrame) error {
	frameBytes, data := int(frame.Length), frame.Data()
	if !c.receiveWindow.takeBytes(frameBytes) {
		return errFlowControl
	}
	keptBytes := 0
	switch {
	case s == nil:
	case s.body.hasEnded:
		c.resetStream(s.id, http2.ErrCodeStreamClosed, errors.New("the client sent data after the body's end"))
	case !s.body.window.takeBytes(frameBytes):
		c.resetStream(s.id, http2.ErrCodeFlowControl, errors.New("the client exceeded the stream's window"))
	case s.body.missingBytes >= 0 && int64(len(data)) > s.body.missingBytes:
		c.resetStream(s.id, http2.ErrCodeProtocol, errors.New("the body exceeds its Content-Length"))
	default:
		if s.body.missingBytes -= int64(len(data)); s.body.err == nil {
			keptBytes = len(data)
			s.body.appendBytes(data)
		}
		if frame.StreamEnded() {
			s.endBody()
		} else {
			c.returnBytes(s.id, &s.body.window, frameBytes-len(data))
		}
		s.changed.Broadcast()
	}
	c.returnBytes(0, &c.receiveWindow, frameBytes-keptBytes)
	return nil
}

// appendBytes fills each chunk, so that small frames take no more memory than large ones.
func (b *bodyState) appendBytes(data []byte) {
	for len(data) > 0 {
		if len(b.chunks) == 0 || len(b.chunks[len(b.chunks)-1]) == maxFrameBytes {
			b.chunks = append(b.chunks, bufferpool.Get(maxFrameBytes)[:0])
		}
		last := &b.chunks[len(b.chunks)-1]
		count := min(len(data), maxFrameBytes-len(*last))
		*last, data = append(*last, data[:count]...), data[count:]
	}
}

func (b *bodyState) takeBytes(buffer []byte) (takenBytes int) {
	for len(b.chunks) > 0 && takenBytes < len(buffer) {
		count := copy(buffer[takenBytes:], b.chunks[0][b.readOffset:])
		if takenBytes, b.readOffset = takenBytes+count, b.readOffset+count; b.readOffset == len(b.chunks[0]) {
			bufferpool.Put(b.chunks[0])
			b.chunks[0], b.chunks, b.readOffset = nil, b.chunks[1:], 0
		}
	}
	return takenBytes
}

func (c *conn) handleTrailer(s *stream, frame *http2.MetaHeadersFrame) {
	switch {
	case s.body.hasEnded:
		c.resetStream(s.id, http2.ErrCodeStreamClosed, errors.New("the client sent a header after the body's end"))
	case !frame.StreamEnded() || frame.Truncated || len(frame.PseudoFields()) > 0:
		c.resetStream(s.id, http2.ErrCodeProtocol, errors.New("the trailer is invalid"))
	default:
		s.body.trailerFields = frame.RegularFields()
		s.endBody()
	}
}

// endBody takes a short body for a malformed request (RFC 9113, section 8.1.1).
func (s *stream) endBody() {
	if s.body.missingBytes > 0 {
		cause := fmt.Errorf("the body lacks %d bytes of its Content-Length: %w", s.body.missingBytes, io.ErrUnexpectedEOF)
		s.conn.resetStream(s.id, http2.ErrCodeProtocol, cause)
	}
	s.body.hasEnded = true
	s.changed.Broadcast()
}

// discardBody makes later reads fail with cause, unless they already fail or have reached the end.
func (s *stream) discardBody(cause error) {
	b := &s.body
	discardedBytes := -b.readOffset
	for _, chunk := range b.chunks {
		discardedBytes += len(chunk)
		bufferpool.Put(chunk)
	}
	if b.chunks, b.readOffset = nil, 0; b.err == nil {
		b.err = cause
	}
	s.conn.returnBytes(0, &s.conn.receiveWindow, discardedBytes)
	s.changed.Broadcast()
}

// requestBody returns io.EOF only after every byte that the client has sent and announced.
type requestBody struct {
	stream  *stream
	trailer http.Header
}

func (r requestBody) Read(buffer []byte) (int, error) {
	s, c, b := r.stream, r.stream.conn, &r.stream.body
	var expectsContinue bool
	if c.runLocked(func() { expectsContinue, b.expectsContinue = b.expectsContinue, false }); expectsContinue {
		_ = s.sendFrames(listResponseFields(http.StatusContinue, nil), nil, false) // A failure also ends the body.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(b.chunks) == 0 && b.err == nil && !b.hasEnded {
		if s.readTimer.hasPassed {
			return 0, os.ErrDeadlineExceeded
		}
		s.changed.Wait()
	}
	if len(b.chunks) == 0 && b.err == nil {
		for _, field := range b.trailerFields {
			r.trailer.Add(field.Name, field.Value)
		}
		b.err = io.EOF
	}
	if b.err != nil {
		return 0, b.err
	}
	count := b.takeBytes(buffer)
	if c.returnBytes(0, &c.receiveWindow, count); !b.hasEnded {
		c.returnBytes(s.id, &b.window, count)
	}
	return count, nil
}

func (r requestBody) Close() error {
	r.stream.conn.runLocked(func() { r.stream.discardBody(http.ErrBodyReadAfterClose) })
	return nil
}
