package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	maxHeaderBytes  = 32 << 10
	maxHeaderFields = 256
	// maxHeaderLines adds the request line and the empty line.
	maxHeaderLines = maxHeaderFields + 2
	// fieldOverheadBytes is about what net/http allocates for a field, besides its text.
	fieldOverheadBytes = 128
	// Each unfinished header may use freeHeaderBytes of memory. What exceeds that counts toward sharedHeaderBytes.
	freeHeaderBytes   = 8 << 10
	sharedHeaderBytes = 16 << 20
	// lingerTimeout lets a client read a rejection before its unread request resets the connection.
	lingerTimeout = 500 * time.Millisecond
)

// net/http closes a connection without a response of its own after an error of this type.
var errHeaderRejected = &net.OpError{Op: "read", Err: errors.New("the request's header exceeds a limit")}

// headerMeter limits one connection's unfinished HTTP/1 header before net/http parses it, which takes up to 20 times
// the header's size. Only the connection's goroutine uses it.
type headerMeter struct {
	// sharedBytes is the sum of chargedBytes over the server's connections.
	sharedBytes          *atomic.Int64
	chargedBytes         int64
	isActive, isRejected bool
	byteCount, lineCount int
}

func (m *headerMeter) beginHeader() {
	m.endHeader()
	m.isActive = true
}

func (m *headerMeter) endHeader() {
	if m.chargedBytes > 0 {
		m.sharedBytes.Add(-m.chargedBytes)
	}
	*m = headerMeter{sharedBytes: m.sharedBytes}
}

// admitRead is called when the header needs more bytes. It returns the status of a rejection, or 0.
func (m *headerMeter) admitRead() int {
	if m.lineCount >= maxHeaderLines {
		return http.StatusRequestHeaderFieldsTooLarge
	}
	if increase := int64(m.byteCount+m.lineCount*fieldOverheadBytes-freeHeaderBytes) - m.chargedBytes; increase > 0 {
		if m.chargedBytes += increase; m.sharedBytes.Add(increase) > sharedHeaderBytes {
			return http.StatusServiceUnavailable
		}
	}
	return 0
}

// countBytes returns the length of the prefix of data that ends within maxHeaderLines. The rest may be a body.
func (m *headerMeter) countBytes(data []byte) (length int) {
	for line := range bytes.Lines(data) {
		if length += len(line); line[len(line)-1] == '\n' {
			if m.lineCount++; m.lineCount == maxHeaderLines {
				break
			}
		}
	}
	m.byteCount += length
	return length
}

// readHeader is Read while net/http reads a header.
func (c *replayConn) readHeader(buffer []byte) (int, error) {
	if c.header.isRejected {
		return 0, errHeaderRejected
	}
	if status := c.header.admitRead(); status != 0 {
		c.header.isRejected = true
		c.sendRejection(status)
		return 0, errHeaderRejected
	}
	count, err := c.readBytes(buffer)
	if length := c.header.countBytes(buffer[:count]); length < count {
		c.unreadBytes(buffer[length:count])
		return length, nil
	}
	return count, err
}

// sendRejection ignores errors, because the connection is closed next.
func (c *replayConn) sendRejection(status int) {
	_ = c.SetDeadline(time.Now().Add(lingerTimeout))
	_, _ = fmt.Fprintf(c.Conn, "HTTP/1.1 %d %s\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n%[1]d %[2]s", status, http.StatusText(status))
	_ = c.CloseWrite()
	_, _ = io.CopyN(io.Discard, c.Conn, 4*maxHeaderBytes)
}

// serveWithinLimit applies maxHeaderFields to the headers that no headerMeter saw whole: those of HTTP/2, and those
// that were already buffered.
func (s *Server) serveWithinLimit(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	fieldCount := 1 // Host
	for _, values := range request.Header {
		fieldCount += len(values)
	}
	if fieldCount <= maxHeaderFields {
		handler.ServeHTTP(writer, request)
		return
	}
	controller, deadline := http.NewResponseController(writer), time.Now().Add(s.standard.ReadHeaderTimeout)
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // They fail only on a closed connection.
	writer.Header().Set("Connection", "close")
	http.Error(writer, fmt.Sprintf("the header has %d fields; the limit is %d", fieldCount, maxHeaderFields), http.StatusRequestHeaderFieldsTooLarge)
}
