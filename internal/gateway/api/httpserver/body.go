package httpserver

import (
	"errors"
	"io"
	"os"
	"time"
)

// maxLoopBodyBytes is the longest body that a readLoop serves. Beyond it, the cost of net/http is small beside that of the bytes.
const maxLoopBodyBytes = 64 << 10

// requestBody is the body of a readLoop's small upload. Its connection is read only when the handler asks for bytes.
type requestBody struct {
	loop           *readLoop
	remainingBytes int64
	// err is io.EOF after the last byte, or the connection's failure.
	err error
}

// Read implements io.Reader. Like net/http, it cancels the request if the connection fails.
func (b *requestBody) Read(buffer []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	l := b.loop
	if l.reader.Buffered() == 0 {
		_ = l.conn.SetReadDeadline(l.response.readDeadline) // It fails only on a closed connection, which the read reports.
	}
	count, b.err = l.reader.Read(buffer[:min(int64(len(buffer)), b.remainingBytes)])
	if b.remainingBytes -= int64(count); b.remainingBytes == 0 {
		b.err = io.EOF
		l.startWatching(uploadWatchDelay)
	} else if b.err != nil {
		if l.cancelRequest(); errors.Is(b.err, io.EOF) {
			b.err = io.ErrUnexpectedEOF
		}
	}
	return count, b.err
}

// Close implements io.Closer. The loop discards the rest.
func (b *requestBody) Close() error { return nil }

// discardRest follows the response, and reports whether the next byte begins a request. A close before the body's end
// would reset the connection, and the client could lose the response.
func (b *requestBody) discardRest() bool {
	// After a timeout, readDeadline has either passed or been extended by the handler.
	if b.err != nil && !errors.Is(b.err, os.ErrDeadlineExceeded) || b.remainingBytes == 0 {
		return b.remainingBytes == 0
	}
	l, deadline := b.loop, b.loop.response.readDeadline
	if deadline.IsZero() {
		deadline = time.Now().Add(l.server.standard.ReadHeaderTimeout)
	}
	_ = l.conn.SetReadDeadline(deadline) // As in Read.
	_, err := l.reader.Discard(int(b.remainingBytes))
	return err == nil
}
