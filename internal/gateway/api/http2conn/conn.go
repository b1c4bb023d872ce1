// Package http2conn serves one HTTP/2 connection (RFC 9113), with the frames and HPACK of golang.org/x/net/http2.
//
// It exists because net/http passes each 16 KiB of a response through two more goroutines. Here a handler writes its
// own frames, many with one system call; journal/http2.md has the costs. One goroutine reads the connection and never
// waits for a write, and one runs each handler.
//
// There is no push, CONNECT or priority. A handler cannot send trailers, and its Content-Type is not guessed. A
// response that ends before its Content-Length is reset.
package http2conn

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
)

const (
	// These are the protocol's initial values. Frames keep their size, which every client accepts.
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 1<<16 - 1
	headerTableBytes   = 4 << 10

	maxStreamCount = 250
	// maxHandlerCount includes the handlers of streams that have been reset, so resets cannot multiply a client's work.
	maxHandlerCount = 2 * maxStreamCount
	maxSettingCount = 100
	// lingerTimeout lets a client read the last frames before its unread ones reset the connection.
	lingerTimeout = time.Second
)

// finalPing follows the last response of a draining connection. Its acknowledgement shows that the client has read them all.
var finalPing = [8]byte{'f', 'i', 'n', 'a', 'l'}

// Transport is a connection after its handshake. One goroutine reads it, and one at a time writes.
type Transport interface {
	io.Reader
	// WriteBatch sends what write has written to its argument, with few system calls. It fails if the client stalls.
	WriteBatch(write func(io.Writer) error) error
	// GetDeadlines returns the times before which no stream's deadline passes, because the connection has kept moving.
	GetDeadlines() (read, write time.Time)
	// Close interrupts the other methods, and does not block.
	Close() error
	RemoteAddr() net.Addr
	ConnectionState() tls.ConnectionState
}

// Config has no optional fields.
type Config struct {
	Handler http.Handler
	// Workers runs the handlers.
	Workers *goroutine.Pool
	// Budget is shared by the connections of a server.
	Budget *Budget
	// PrefaceTimeout is the time for the client's first frame, and IdleTimeout the time that a connection stays without a request.
	// A response without a write deadline also waits at most IdleTimeout for the client's window.
	PrefaceTimeout, IdleTimeout time.Duration
	// MaxHeaderBytes bounds a request's fields, each with 32 bytes of overhead.
	MaxHeaderBytes uint32
	// Draining ends when the connection should close after its running requests.
	Draining context.Context
	Logger   *slog.Logger
}

type conn struct {
	Config
	transport     Transport
	ctx           context.Context
	remoteAddress string
	state         tls.ConnectionState
	goroutines    sync.WaitGroup
	// closeTimer starts the drain of an idle connection, and closes a draining one.
	closeTimer *time.Timer

	// The holder of writeLock uses the transport's writes, encoder and headerBlock. It is never acquired under mutex.
	writeLock   chan struct{}
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
	// waitingCount counts the streams that wait for writeLock.
	waitingCount atomic.Int64

	// mutex guards the remaining fields, and those of the streams.
	mutex sync.Mutex
	// streams has those that can still send.
	streams      map[uint32]*stream
	handlerCount int
	// requestBytes is the cost of the running requests, and windowBytes what the receive window has taken from the budget.
	requestBytes, windowBytes int64
	// lastStreamID is the highest that the client has used.
	lastStreamID uint32
	// goAwayStreamID is lastStreamID at the first GOAWAY frame. A later frame must not raise it (RFC 9113, section 6.8).
	goAwayStreamID        uint32
	isDraining, isClosing bool
	sender
	receiveWindow receiveWindow
}

// Serve returns when the connection has ended, and all of its handlers. ctx is the parent of the requests' contexts, and
// its end closes the connection.
func Serve(ctx context.Context, transport Transport, config Config) {
	ctx, cancel := context.WithCancel(ctx)
	c := &conn{
		Config: config, transport: transport, ctx: ctx, remoteAddress: transport.RemoteAddr().String(), state: transport.ConnectionState(),
		writeLock: make(chan struct{}, 1), streams: map[uint32]*stream{}, receiveWindow: receiveWindow{availableBytes: initialWindowBytes},
		sender: sender{sendWindow: initialWindowBytes, streamWindow: initialWindowBytes, tableBytes: headerTableBytes},
	}
	c.encoder, c.controlFramer = hpack.NewEncoder(&c.headerBlock), http2.NewFramer(&c.control, nil)
	c.runLocked(func() {
		c.closeTimer = time.AfterFunc(config.PrefaceTimeout, c.expireConnection)
		c.queueControl(c.controlFramer.WriteSettings(
			http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
			http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
			http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: config.MaxHeaderBytes},
		))
	})
	defer context.AfterFunc(ctx, func() { _ = transport.Close() })()
	defer context.AfterFunc(config.Draining, func() { c.runLocked(c.startDraining) })()

	err := c.readFrames()
	var code http2.ConnectionError
	isViolation := errors.As(err, &code)
	c.runLocked(func() {
		for _, s := range c.streams {
			c.closeStream(s, fmt.Errorf("the HTTP/2 connection has ended: %w", net.ErrClosed))
		}
		if isViolation {
			c.queueGoAway(http2.ErrCode(code))
		}
		c.isDraining, c.isClosing = true, true
		c.closeTimer.Reset(lingerTimeout)
	})
	if isViolation {
		_, _ = io.Copy(io.Discard, transport) // It ends with the connection.
	}
	_ = transport.Close()
	cancel()
	c.goroutines.Wait()
	c.closeTimer.Stop()
	c.Budget.windowBytes.Release(c.windowBytes)
}

func (c *conn) runLocked(function func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	function()
}

// expireConnection runs on closeTimer.
func (c *conn) expireConnection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isClosing || c.isDraining && c.handlerCount == 0:
		_ = c.transport.Close()
	case c.handlerCount == 0:
		c.startDraining()
	}
}

// The remaining methods of this file require the mutex, except for readFrames.

func (c *conn) queueGoAway(code http2.ErrCode) {
	if !c.isDraining {
		c.isDraining, c.goAwayStreamID = true, c.lastStreamID
	}
	c.queueControl(c.controlFramer.WriteGoAway(c.goAwayStreamID, code, nil))
}

func (c *conn) startDraining() {
	if !c.isDraining {
		c.queueGoAway(http2.ErrCodeNo)
		c.restartCloseTimer()
	}
}

func (c *conn) restartCloseTimer() {
	switch {
	case c.handlerCount > 0 || c.isClosing:
	case c.isDraining:
		// The socket may still hold megabytes, which a close would discard at the client's next frame.
		c.queueControl(c.controlFramer.WritePing(false, finalPing))
		_, writeDeadline := c.transport.GetDeadlines()
		c.closeTimer.Reset(max(time.Until(writeDeadline), lingerTimeout))
	default:
		c.closeTimer.Reset(c.IdleTimeout)
	}
}

// readFrames returns an http2.ConnectionError if the client has violated the protocol. It reads only once every
// complete frame has taken effect.
func (c *conn) readFrames() error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.transport, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return errProtocol
	}
	framer := http2.NewFramer(nil, c.transport)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), c.MaxHeaderBytes
	framer.SetMaxReadFrameSize(maxFrameBytes)
	for isFirst := true; ; isFirst = false {
		frame, err := framer.ReadFrame()
		c.runLocked(func() {
			if _, isSettings := frame.(*http2.SettingsFrame); isFirst && isSettings {
				c.restartCloseTimer()
			} else if isFirst && err == nil {
				err = errProtocol
			}
			if err != nil {
				err = c.handleReadError(err)
			} else {
				err = c.handleFrame(frame)
			}
		})
		if err != nil {
			return err
		}
	}
}

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// handleReadError continues only after an invalid field. Any other error may have skipped a change of HPACK's table.
func (c *conn) handleReadError(err error) error {
	var streamErr http2.StreamError
	switch isStreamError := errors.As(err, &streamErr); {
	case isStreamError && streamErr.Cause != nil && streamErr.StreamID%2 == 1:
		c.lastStreamID = max(c.lastStreamID, streamErr.StreamID)
		c.resetStream(streamErr.StreamID, streamErr.Code, streamErr)
		return nil
	case isStreamError:
		return http2.ConnectionError(streamErr.Code)
	case errors.Is(err, http2.ErrFrameTooLarge):
		return http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	return err
}

// handleFrame ignores the frames of closed streams, which may have been sent before a reset arrived.
func (c *conn) handleFrame(frame http2.Frame) error {
	id := frame.Header().StreamID
	s, isIdle := c.streams[id], id > c.lastStreamID || id > 0 && id%2 == 0
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(s, frame)
	case *http2.DataFrame:
		if isIdle {
			return errProtocol
		}
		return c.handleData(s, frame)
	case *http2.WindowUpdateFrame:
		if isIdle {
			return errProtocol
		}
		return c.handleWindowUpdate(s, frame)
	case *http2.RSTStreamFrame:
		if isIdle {
			return errProtocol
		} else if s != nil {
			c.closeStream(s, fmt.Errorf("the client has reset the stream with %v", frame.ErrCode))
		}
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.queueControl(c.controlFramer.WritePing(true, frame.Data))
		} else if frame.Data == finalPing && c.isDraining && c.handlerCount == 0 && !c.isClosing {
			c.closeTimer.Reset(lingerTimeout)
		}
	case *http2.GoAwayFrame:
		c.startDraining()
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *conn) handleHeaders(s *stream, frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	switch {
	case s != nil:
		c.handleTrailer(s, frame)
		return nil
	case id%2 == 0 || id <= c.lastStreamID && len(frame.PseudoFields()) > 0:
		return errProtocol
	case id <= c.lastStreamID:
		return nil
	}
	c.lastStreamID = id
	cost := getRequestCost(frame)
	if c.isDraining || len(c.streams) >= maxStreamCount || c.handlerCount >= maxHandlerCount || !c.chargeRequest(cost) {
		c.resetStream(id, http2.ErrCodeRefusedStream, nil)
		return nil
	}
	handler, request, err := c.parseRequest(frame)
	if err != nil {
		c.releaseRequest(cost)
		c.resetStream(id, http2.ErrCodeProtocol, err)
		return nil
	}
	s, request = c.openStream(id, request, frame.StreamEnded())
	s.cost, s.isRead = cost, request.Method == http.MethodGet || request.Method == http.MethodHead
	c.handlerCount++
	c.goroutines.Add(1)
	c.Workers.Go(func() {
		defer c.goroutines.Done()
		s.runHandler(handler, request)
		c.runLocked(func() {
			c.handlerCount--
			c.releaseRequest(s.cost)
			c.restartCloseTimer()
		})
	})
	return nil
}
