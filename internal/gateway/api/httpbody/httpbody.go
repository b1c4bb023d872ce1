// Package httpbody enforces a minimum rate on the bodies of HTTP requests and responses, which have no overall timeout.
// A client must transfer MinProgressBytes in each stall timeout; for a response, on average. The streams of a
// SharedConnection meet that rate together.
//
// A Reader or Writer belongs to one request. Errors of setting a deadline are ignored: they occur only on a closed
// connection, which the next read or write reports.
package httpbody

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"
)

const (
	// DefaultStallTimeout makes the minimum rate 70 kbit/s.
	DefaultStallTimeout = 30 * time.Second
	// MinProgressBytes is how much of a body a client must transfer in each stall timeout.
	MinProgressBytes = 256 << 10
	// MaxWriteBytes is the most that one write deadline covers.
	MaxWriteBytes = 4 * MinProgressBytes
	// maxBacklogBytes is the most that a client may have to read from socket and proxy buffers before a write proceeds.
	// It is twice the largest send buffer of Linux.
	maxBacklogBytes = 8 << 20
	// MaxWriteTimeout is the longest that a write waits with DefaultStallTimeout.
	MaxWriteTimeout = DefaultStallTimeout * (1 + maxBacklogBytes/MinProgressBytes)
	// An unread body of up to maxDiscardedBytes is awaited for discardTimeout, to keep its connection.
	maxDiscardedBytes = 64 << 10
	discardTimeout    = 100 * time.Millisecond
)

// LimitUnreadBody prepares for a response that leaves the request's body unread. Before such a response, net/http
// would wait without a timeout for the body, in order to reuse the connection. A Reader undoes both settings.
func LimitUnreadBody(writer http.ResponseWriter, request *http.Request, stallTimeout time.Duration) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(stallTimeout))
	if request.ProtoMajor == 1 {
		writer.Header().Set("Connection", "close")
	}
}

// Reader fails when the client is slower than the minimum rate. Only time spent waiting for the client counts.
type Reader struct {
	writer       http.ResponseWriter
	request      *http.Request
	stallTimeout time.Duration
	// waitTime and progressBytes are counted since the last multiple of MinProgressBytes.
	waitTime      time.Duration
	progressBytes int
	err           error
}

// NewReader returns a reader of the request's body. Finish must be called before the response starts.
func NewReader(writer http.ResponseWriter, request *http.Request, stallTimeout time.Duration) *Reader {
	return &Reader{writer: writer, request: request, stallTimeout: stallTimeout}
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	controller, startTime := http.NewResponseController(r.writer), time.Now()
	_ = controller.SetReadDeadline(startTime.Add(r.stallTimeout - r.waitTime))
	count, err := r.request.Body.Read(buffer)
	r.err = err
	r.waitTime += time.Since(startTime)
	if r.progressBytes += count; r.progressBytes >= MinProgressBytes {
		r.waitTime, r.progressBytes = 0, 0
	}
	if err == nil || errors.Is(err, io.EOF) {
		// A deadline that expires between reads would cancel the request.
		_ = controller.SetReadDeadline(time.Time{})
	}
	return count, err
}

// Finish keeps the connection open if the body was read to its end, and otherwise bounds the wait for the rest.
// hasReceivedAll is for a caller that stops at Content-Length, without reading io.EOF.
func (r *Reader) Finish(hasReceivedAll bool) {
	if hasReceivedAll || errors.Is(r.err, io.EOF) || r.discardShortBody() {
		r.writer.Header().Del("Connection")
	}
	if r.err == nil && r.request.ContentLength != 0 {
		_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(r.stallTimeout))
	}
}

// discardShortBody reports whether it has read a short body that was not needed. A new connection would cost more.
func (r *Reader) discardShortBody() bool {
	request, controller := r.request, http.NewResponseController(r.writer)
	if r.err != nil || request.ProtoMajor != 1 || request.ContentLength <= 0 || request.ContentLength > maxDiscardedBytes || request.Header["Expect"] != nil {
		return false
	}
	_ = controller.SetReadDeadline(time.Now().Add(discardTimeout))
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		return false
	}
	r.err = io.EOF
	_ = controller.SetReadDeadline(time.Time{})
	return true
}

// HasTimedOut reports whether a read failed because the client was slower than the minimum rate.
func (r *Reader) HasTimedOut() bool { return errors.Is(r.err, os.ErrDeadlineExceeded) }

// Writer fails when the client is slower than the minimum rate. A write can block until the client has read megabytes
// of earlier writes from the socket buffers, so its deadline allows for those too; see journal/http-timeouts.md.
type Writer struct {
	writer       http.ResponseWriter
	stallTimeout time.Duration
	// drainTime is when a client at the minimum rate has read all that was written.
	drainTime time.Time
}

// NewWriter returns a writer of the response's body.
func NewWriter(writer http.ResponseWriter, stallTimeout time.Duration) *Writer {
	return &Writer{writer: writer, stallTimeout: stallTimeout}
}

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (writtenBytes int, err error) {
	for err == nil && writtenBytes < len(data) {
		part := data[writtenBytes:min(len(data), writtenBytes+MaxWriteBytes)]
		var count int
		w.ExtendDeadline(len(part))
		count, err = w.writer.Write(part)
		writtenBytes += count
	}
	return writtenBytes, err
}

// addBacklog returns the deadline of a write of byteCount bytes.
func (w *Writer) addBacklog(byteCount int) time.Time {
	now := time.Now()
	backlog := max(w.drainTime.Sub(now), 0) + w.stallTimeout/MinProgressBytes*time.Duration(byteCount)
	w.drainTime = now.Add(min(backlog, w.stallTimeout*(maxBacklogBytes/MinProgressBytes)))
	return w.drainTime.Add(w.stallTimeout)
}

// ExtendDeadline allows the time that byteCount bytes take at the minimum rate.
func (w *Writer) ExtendDeadline(byteCount int) {
	_ = http.NewResponseController(w.writer).SetWriteDeadline(w.addBacklog(byteCount))
}

// ClearDeadline ends the timeout until the next write. Over HTTP/2, it would reset the stream even between writes.
func (w *Writer) ClearDeadline() {
	_ = http.NewResponseController(w.writer).SetWriteDeadline(time.Time{})
}

// WriteHeader starts a response without a body, with a timeout.
func (w *Writer) WriteHeader(status int) {
	w.ExtendDeadline(0)
	w.writer.WriteHeader(status)
}
