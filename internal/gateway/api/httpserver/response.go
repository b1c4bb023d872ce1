package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/selwyn-commons/holdfast/internal/base/rawsocket"
)

// maxBufferedBytes is the most that a response copies. A longer write is sent together with what is buffered.
const maxBufferedBytes = 4 << 10

// response is the http.ResponseWriter of a readLoop, which reuses it for each request.
type response struct {
	conn     net.Conn
	draining context.Context
	header   http.Header
	output   []byte
	// vector and its storage are fields so that a write does not allocate.
	vector        net.Buffers
	vectorStorage [2][]byte
	// dateLine is the Date header for the Unix time dateSeconds.
	dateLine    []byte
	dateSeconds int64

	responseState
}

type responseState struct {
	isHead, hasHeader, hasBody, shouldClose bool
	// remainingBytes counts down from Content-Length. Without that header, chunks encodes the body.
	remainingBytes int64
	chunks         io.WriteCloser
	// readDeadline applies to a requestBody.
	deadline, readDeadline time.Time
	// isEmpty is set while a response with chunks has no bytes, and its header is unsent.
	isEmpty bool
	// err is the first failure of the connection.
	err error
}

func (r *response) reset(isHead bool) {
	clear(r.header)
	r.responseState = responseState{isHead: isHead}
}

// Header implements http.ResponseWriter.
func (r *response) Header() http.Header { return r.header }

// WriteHeader implements http.ResponseWriter.
func (r *response) WriteHeader(status int) {
	if r.hasHeader {
		return
	}
	if status == http.StatusContinue {
		r.output = append(r.appendHeader(status), "\r\n"...)
		_ = r.send(nil) // The next write reports the same error.
		return
	}
	r.hasHeader = true
	r.hasBody = !r.isHead && status != http.StatusNoContent && status != http.StatusNotModified
	r.frameBody(status)
	r.shouldClose = r.draining.Err() != nil || httpguts.HeaderValuesContainsToken(r.header["Connection"], "close")
	if r.shouldClose {
		r.header.Set("Connection", "close")
	}
	output := r.appendHeader(status)
	if now := time.Now(); now.Unix() != r.dateSeconds {
		r.dateSeconds, r.dateLine = now.Unix(), appendField(r.dateLine[:0], "Date", []string{now.UTC().Format(http.TimeFormat)})
	}
	r.output = append(append(output, r.dateLine...), "\r\n"...)
}

// appendHeader returns the buffered output with a status line and the fields so far.
func (r *response) appendHeader(status int) []byte {
	output := strconv.AppendInt(append(r.output, "HTTP/1.1 "...), int64(status), 10)
	output = append(append(append(output, ' '), http.StatusText(status)...), "\r\n"...)
	for name, values := range r.header {
		output = appendField(output, name, values)
	}
	return output
}

// frameBody sets the headers that delimit the body (RFC 9112, section 6).
func (r *response) frameBody(status int) {
	if status == http.StatusNotModified {
		delete(r.header, "Content-Type")
	}
	if values := r.header["Content-Length"]; len(values) == 1 && (r.hasBody || r.isHead) && status != http.StatusNotModified {
		if length, err := strconv.ParseUint(values[0], 10, 63); err == nil {
			r.remainingBytes = int64(length)
			return
		}
	}
	delete(r.header, "Content-Length")
	if r.hasBody {
		r.header.Set("Transfer-Encoding", "chunked")
		r.chunks, r.isEmpty = httputil.NewChunkedWriter((*rawWriter)(r)), true
	}
}

// appendField is http.Header.Write for one name. It leaves to that method the fields that could forge another line.
func appendField(output []byte, name string, values []string) []byte {
	if len(values) == 1 && httpguts.ValidHeaderFieldName(name) && strings.IndexByte(values[0], '\r') < 0 && strings.IndexByte(values[0], '\n') < 0 {
		return append(append(append(append(output, name...), ": "...), values[0]...), "\r\n"...)
	}
	buffer := bytes.NewBuffer(output)
	_ = http.Header{name: values}.Write(buffer) // A bytes.Buffer never fails.
	return buffer.Bytes()
}

// Write implements http.ResponseWriter.
func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case r.isHead:
		return len(data), nil
	case !r.hasBody:
		return 0, http.ErrBodyNotAllowed
	case r.chunks != nil:
		r.isEmpty = r.isEmpty && len(data) == 0
		return r.chunks.Write(data)
	case int64(len(data)) > r.remainingBytes:
		return 0, http.ErrContentLength
	}
	r.remainingBytes -= int64(len(data))
	return (*rawWriter)(r).Write(data)
}

// SetWriteDeadline is called by http.ResponseController.
func (r *response) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

// SetReadDeadline is called by http.ResponseController. It applies from the next read of the body.
func (r *response) SetReadDeadline(deadline time.Time) error {
	r.readDeadline = deadline
	return nil
}

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error {
	r.WriteHeader(http.StatusOK)
	r.isEmpty = false
	return r.send(nil)
}

// finish sends the rest of the response, and reports whether the connection can carry another one.
func (r *response) finish() bool {
	r.WriteHeader(http.StatusOK)
	if r.isEmpty {
		r.output = append(r.output[:0], bytes.Replace(r.output, []byte("\nTransfer-Encoding: chunked\r"), []byte("\nContent-Length: 0\r"), 1)...)
	} else if r.chunks != nil {
		_ = r.chunks.Close() // send reports the same error.
		r.output = append(r.output, "\r\n"...)
	}
	// Closing the connection is how the client learns that a body is short.
	return r.send(nil) == nil && !r.shouldClose && (!r.hasBody || r.remainingBytes == 0)
}

// send writes the buffered output and data, with one system call if the socket has space.
func (r *response) send(data []byte) error {
	if r.err == nil && len(r.output)+len(data) > 0 {
		_ = r.conn.SetWriteDeadline(r.deadline) // It fails only on a closed connection, which the write reports.
		if r.vector = append(r.vectorStorage[:0], r.output); len(data) > 0 {
			r.vector = append(r.vector, data)
		}
		if secure, ok := r.conn.(*tls.Conn); ok {
			r.err = writeRecords(secure, func(output io.Writer) error { _, err := r.vector.WriteTo(output); return err })
		} else {
			r.err = rawsocket.WriteBuffers(r.conn, &r.vector)
		}
		clear(r.vectorStorage[:])
	}
	r.output = r.output[:0]
	return r.err
}

// rawWriter writes a response's bytes without framing.
type rawWriter response

func (w *rawWriter) Write(data []byte) (int, error) {
	if w.err == nil && len(w.output)+len(data) <= maxBufferedBytes {
		w.output = append(w.output, data...)
	} else if err := (*response)(w).send(data); err != nil {
		return 0, err
	}
	return len(data), nil
}
