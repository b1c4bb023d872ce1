package httpapi

import (
	"errors"
	"io"
	"net/http"
	"time"
)

const (
	// minProgressBytes is how much of a body a client must transfer in each StallTimeout.
	minProgressBytes = 256 << 10
	// maxWriteBytes is the most that one write deadline covers.
	maxWriteBytes = 4 * minProgressBytes
)

// The deadline setters below fail only on a closed connection, which the next read or write reports.

// limitUnreadBody prepares for a response that leaves the request's body unread. Before such a response, net/http
// would wait without a timeout for the body, in order to reuse the connection. bodyReader undoes both settings.
func (h *Handler) limitUnreadBody(current exchange) {
	_ = http.NewResponseController(current.writer).SetReadDeadline(time.Now().Add(h.config.StallTimeout))
	if current.request.ProtoMajor == 1 {
		current.writer.Header().Set("Connection", "close")
	}
}

// bodyReader fails when the client is slower than the minimum rate. Only time spent waiting for the client counts.
type bodyReader struct {
	exchange     exchange
	stallTimeout time.Duration
	// waitTime and progressBytes are counted since the last multiple of minProgressBytes.
	waitTime      time.Duration
	progressBytes int
	err           error
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	controller, startTime := http.NewResponseController(r.exchange.writer), time.Now()
	_ = controller.SetReadDeadline(startTime.Add(r.stallTimeout - r.waitTime))
	count, err := r.exchange.request.Body.Read(buffer)
	r.err = err
	r.waitTime += time.Since(startTime)
	if r.progressBytes += count; r.progressBytes >= minProgressBytes {
		r.waitTime, r.progressBytes = 0, 0
	}
	if err == nil || errors.Is(err, io.EOF) {
		// A deadline that expires between reads would cancel the request.
		_ = controller.SetReadDeadline(time.Time{})
	}
	return count, err
}

// finish keeps the connection open if the body was read to its end, and otherwise bounds the wait for the rest.
func (r *bodyReader) finish(receivedAll bool) {
	if receivedAll || errors.Is(r.err, io.EOF) {
		r.exchange.writer.Header().Del("Connection")
	}
	if r.err == nil && r.exchange.request.ContentLength != 0 {
		_ = http.NewResponseController(r.exchange.writer).SetReadDeadline(time.Now().Add(r.stallTimeout))
	}
}

// bodyWriter fails when the client is slower than the minimum rate.
type bodyWriter struct {
	writer       http.ResponseWriter
	stallTimeout time.Duration
}

func (h *Handler) newBodyWriter(current exchange) bodyWriter {
	return bodyWriter{current.writer, h.config.StallTimeout}
}

func (w bodyWriter) Write(data []byte) (writtenBytes int, err error) {
	for err == nil && writtenBytes < len(data) {
		part := data[writtenBytes:min(len(data), writtenBytes+maxWriteBytes)]
		w.extendDeadline(len(part))
		var count int
		count, err = w.writer.Write(part)
		writtenBytes += count
	}
	return writtenBytes, err
}

// extendDeadline allows the time that byteCount bytes take at the minimum rate.
func (w bodyWriter) extendDeadline(byteCount int) {
	timeout := w.stallTimeout * time.Duration(1+byteCount/minProgressBytes)
	_ = http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(timeout))
}

// writeHeader starts a response without a body, and returns status.
func (h *Handler) writeHeader(current exchange, status int) int {
	h.newBodyWriter(current).extendDeadline(0)
	current.writer.WriteHeader(status)
	return status
}
