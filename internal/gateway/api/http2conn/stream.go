package http2conn

import (
	"context"
	"errors"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

var errStreamEnded = errors.New("the HTTP/2 response has ended")

// stream is one request and its response. The connection's mutex guards its fields from changed on.
type stream struct {
	conn *conn
	id   uint32
	// hasBody is that of the request.
	hasBody bool
	// ctx ends with a reset, the connection or the handler.
	ctx    context.Context
	cancel context.CancelFunc

	// changed is signalled when a read or a write may be able to proceed.
	changed sync.Cond
	// err is set when the stream leaves conn.streams.
	err        error
	sendWindow int64
	// cost is what the request holds of the connection's requestBytes.
	cost int64
	// hasResponse is set once the final header has been sent, and isSending during sendFrames. isRead marks a GET or HEAD.
	hasResponse, isSending, isRead bool
	readTimer, writeTimer          deadlineTimer
	body                           bodyState
}

// openStream requires the mutex, and returns the request with its context and its body.
func (c *conn) openStream(id uint32, request *http.Request, hasEnded bool) (*stream, *http.Request) {
	s := &stream{conn: c, id: id, hasBody: !hasEnded, sendWindow: c.streamWindow, changed: sync.Cond{L: &c.mutex}}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	c.streams[id], request = s, request.WithContext(s.ctx)
	s.attachBody(request, hasEnded)
	return s, request
}

func (s *stream) runHandler(handler http.Handler, request *http.Request) {
	c := s.conn
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			c.Logger.Error("an HTTP/2 handler panicked", "client", c.remoteAddress, "cause", cause, "stack", string(debug.Stack()))
		}
		s.cancel()
		c.runLocked(func() {
			if s.err == nil {
				c.resetStream(s.id, http2.ErrCodeInternal, http.ErrAbortHandler)
			}
			s.readTimer.stopTimer()
			s.writeTimer.stopTimer()
		})
	}()
	response := &response{stream: s, header: http.Header{}, isHead: request.Method == http.MethodHead}
	handler.ServeHTTP(response, request)
	response.finishResponse()
}

// resetStream requires the mutex, as does closeStream. The stream need not be open.
func (c *conn) resetStream(id uint32, code http2.ErrCode, cause error) {
	c.queueControl(c.controlFramer.WriteRSTStream(id, code))
	if s := c.streams[id]; s != nil {
		c.closeStream(s, cause)
	}
}

// closeStream makes cause the error of the stream's later reads and writes.
func (c *conn) closeStream(s *stream, cause error) {
	delete(c.streams, s.id)
	if s.err = cause; !errors.Is(cause, errStreamEnded) {
		s.cancel()
	}
	s.discardBody(cause)
	s.changed.Broadcast()
}

// deadlineTimer is guarded by its connection's mutex.
type deadlineTimer struct {
	timer     *time.Timer
	hasPassed bool
}

func (d *deadlineTimer) stopTimer() {
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}

// setDeadline calls expire, under the mutex, once both deadline and the connection's have passed, unless deadline is
// zero or has been replaced.
func (s *stream) setDeadline(d *deadlineTimer, deadline time.Time, expire func()) {
	c := s.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d.stopTimer()
	if d.hasPassed = false; deadline.IsZero() || s.ctx.Err() != nil {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(time.Until(deadline), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		shared, writeDeadline := c.transport.GetDeadlines()
		if d == &s.writeTimer {
			shared = writeDeadline
		}
		switch timeLeft := time.Until(shared); {
		case d.timer != timer:
		case timeLeft > 0:
			timer.Reset(timeLeft)
		default:
			d.hasPassed = true
			expire()
		}
	})
	d.timer = timer
}
