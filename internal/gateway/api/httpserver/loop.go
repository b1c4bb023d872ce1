package httpserver

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

// A goroutine watches for the client to leave once a request for a range has run for watchDelay, because players often
// abandon those. Any other has wholeWatchDelay, within which most reads from peers end without that goroutine.
const (
	watchDelay      = 50 * time.Millisecond
	wholeWatchDelay = 500 * time.Millisecond
)

var pastDeadline = time.Unix(1, 0)

// readLoop serves the consecutive plain reads of one connection.
type readLoop struct {
	server   *Server
	conn     *replayConn
	reader   *bufio.Reader
	parser   readParser
	response response
	// clientContext is the parent of the requests' contexts.
	clientContext context.Context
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
	l.clientContext = admission.WithClient(context.Background(), conn.RemoteAddr(), false)
	l.watchTimer = time.AfterFunc(time.Hour, l.watchClient)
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
		if request = l.parser.takePlainRead(l.reader); request == nil {
			l.conn.unreadBuffered(l.reader)
			isReturned = l.conn.SetDeadline(time.Time{}) == nil && l.server.returned.returnConn(l.conn)
			return
		}
		request.RemoteAddr, request.TLS = first.RemoteAddr, first.TLS
	}
}

// serveRequest reports whether the connection can serve another request.
func (l *readLoop) serveRequest(request *http.Request) bool {
	ctx, cancel := context.WithCancel(l.clientContext)
	defer cancel()
	*request, l.cancelRequest = *request.WithContext(ctx), cancel
	l.response.reset(request.Method == http.MethodHead)
	l.isHandling.Store(true)
	if request.Header["Range"] != nil {
		l.watchTimer.Reset(watchDelay)
	} else {
		l.watchTimer.Reset(wholeWatchDelay)
	}
	defer l.stopWatching()
	verdict := l.conn.entry.beginRequest(request)
	defer l.conn.entry.endRequest(verdict)
	l.server.serveOnEntry(l.conn.entry, verdict, &l.response, request)
	return l.response.finish()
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
	l.isHandling.Store(false)
	if !l.watchTimer.Stop() {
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
