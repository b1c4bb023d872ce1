package httpserver

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
)

// A goroutine watches for the client to leave once a request for a range has run for watchDelay, because players often
// abandon those. Any other has wholeWatchDelay, within which most reads from peers end without that goroutine.
const (
	watchDelay      = 50 * time.Millisecond
	wholeWatchDelay = 500 * time.Millisecond
)

// uploadWatchDelay counts from the end of a body. Only on Linux does changeguard.CheckClient ask the kernel, and elsewhere
// it relies on the request's context.
var uploadWatchDelay = map[string]time.Duration{"linux": watchDelay}[runtime.GOOS]

var pastDeadline = time.Unix(1, 0)

// readLoop serves the consecutive plain reads and small uploads of one connection.
type readLoop struct {
	server   *Server
	conn     *replayConn
	reader   *bufio.Reader
	parser   readParser
	response response
	body     requestBody
	// These are the parents of the requests' contexts.
	readContext, uploadContext context.Context
	// isIdle is set while the loop waits for a request. Shutdown clears it to end the loop.
	isIdle atomic.Bool

	cancelRequest context.CancelFunc
	isHandling    atomic.Bool
	watchTimer    *time.Timer
	watchEnded    chan struct{}
}

func newReadLoop(server *Server, conn net.Conn, buffers *bufio.ReadWriter) *readLoop {
	l := &readLoop{server: server, conn: getReplayConn(conn), reader: buffers.Reader, watchEnded: make(chan struct{}, 1)}
	l.conn.unreadBuffered(l.reader)
	l.reader.Reset(l.conn)
	l.response = response{conn: l.conn.Conn, draining: l.conn.entry.draining, header: http.Header{}, output: buffers.AvailableBuffer()}
	l.readContext = admission.WithClient(context.Background(), conn.RemoteAddr(), false)
	l.uploadContext = changeguard.WithConnection(l.readContext, l.conn.entry.describeHTTP1Connection())
	l.watchTimer = time.AfterFunc(time.Hour, l.watchClient)
	l.watchTimer.Stop()
	return l
}

// serveRequests serves first and the requests after it, and then closes the connection or returns it to net/http.
func (l *readLoop) serveRequests(first *http.Request) {
	isReturned := false
	defer func() {
		if !isReturned {
			_ = l.conn.Close()
		}
	}()
	defer context.AfterFunc(l.conn.entry.draining, l.interruptIfIdle)()
	for request := first; l.serveRequest(request) && l.waitForRequest(); {
		if request = l.parser.takeRequest(l.reader); request == nil {
			l.conn.unreadBuffered(l.reader)
			isReturned = l.conn.SetDeadline(time.Time{}) == nil && l.server.returned.returnConn(l.conn)
			return
		}
		request.RemoteAddr, request.TLS = first.RemoteAddr, first.TLS
	}
}

// serveRequest reports whether the connection can serve another request.
func (l *readLoop) serveRequest(request *http.Request) bool {
	ctx := l.readContext
	if l.body = (requestBody{loop: l, remainingBytes: request.ContentLength}); request.ContentLength > 0 {
		ctx = l.uploadContext
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	*request, l.cancelRequest = *request.WithContext(ctx), cancel
	l.response.reset(request.Method == http.MethodHead)
	switch {
	case request.ContentLength > 0:
		request.Body = &l.body
	case request.Header["Range"] != nil:
		l.startWatching(watchDelay)
	default:
		l.startWatching(wholeWatchDelay)
	}
	defer l.stopWatching()
	verdict := l.conn.entry.beginRequest(request)
	defer l.conn.entry.endRequest(verdict)
	l.server.serveOnEntry(l.conn.entry, verdict, &l.response, request)
	isReusable := l.response.finish()
	return l.body.discardRest() && isReusable
}

// startWatching follows the request's last byte.
func (l *readLoop) startWatching(delay time.Duration) {
	l.isHandling.Store(true)
	l.watchTimer.Reset(delay)
}

// watchClient cancels the running request if its connection ends.
func (l *readLoop) watchClient() {
	// stopWatching clears isHandling before it sets a deadline, so either that deadline stays or Peek is skipped.
	_ = l.conn.SetReadDeadline(time.Time{})
	if l.isHandling.Load() {
		// A pipelined request is not the connection's end, so the watch continues until the buffer is full.
		var err error
		for err == nil {
			_, err = l.reader.Peek(l.reader.Buffered() + 1)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, bufio.ErrBufferFull) {
			l.cancelRequest()
		}
	}
	l.watchEnded <- struct{}{}
}

func (l *readLoop) stopWatching() {
	if l.isHandling.Swap(false) && !l.watchTimer.Stop() {
		_ = l.conn.SetReadDeadline(pastDeadline)
		<-l.watchEnded
	}
}

// waitForRequest reports whether a request's first bytes have arrived.
func (l *readLoop) waitForRequest() bool {
	// TLS can write while it reads, so this also replaces the response's deadline.
	_ = l.conn.SetDeadline(time.Now().Add(l.server.standard.IdleTimeout))
	l.isIdle.Store(true)
	if l.conn.entry.draining.Err() != nil {
		return false
	}
	_, err := l.reader.Peek(len("GET "))
	return l.isIdle.Swap(false) && err == nil
}

func (l *readLoop) interruptIfIdle() {
	if l.isIdle.Swap(false) {
		_ = l.conn.SetReadDeadline(pastDeadline)
	}
}
