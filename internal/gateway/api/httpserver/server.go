// Package httpserver is the gateway's HTTP server: net/http, with a cheaper loop for short HTTP/1.1 requests, and http2conn for HTTP/2.
//
// net/http accepts every connection of HTTP/1, and serves most request bodies and every invalid request. When it has parsed a
// plain GET or HEAD, or a small PUT, a readLoop hijacks the connection and serves such requests with the same handler. At the first
// other request, the loop returns the connection to net/http with that request's bytes unread. Both use the parser of
// net/http. journal/http-server.md has the alternatives and their costs.
//
// In a readLoop, a handler cannot hijack the connection or send trailers or a 1xx status, its Content-Type is not
// guessed, its request's context has none of net/http's values, and it must not overwrite an element of a request header's
// values, or read the body after it has returned.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/http2conn"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
)

const (
	defaultHeaderTimeout  = 15 * time.Second
	defaultIdleTimeout    = 2 * time.Minute
	defaultMaxConnections = 16384
	drainPollInterval     = 10 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	// Handler sets its own deadlines for the bodies of requests and responses.
	Handler http.Handler
	// RefusalHandler answers, without waiting, a request whose client holds too many connections with running requests. The
	// default is Handler.
	RefusalHandler http.Handler
	// TLS, if not nil, enables HTTPS and HTTP/2.
	TLS *tls.Config
	// HeaderTimeout is the time that a client has for a request's header. The default is 15 s.
	HeaderTimeout time.Duration
	// IdleTimeout is the time after which a connection without a request is closed. The default is 2 minutes.
	IdleTimeout time.Duration
	// MaxConnections bounds the open connections. The default is 16,384, or 40% of the file descriptor limit if that is less.
	MaxConnections int
	// Logger may be nil.
	Logger *slog.Logger
}

// Server serves one listener.
type Server struct {
	handler, refusalHandler http.Handler
	standard                *http.Server
	returned                *returnListener
	// loops counts the connections that net/http does not have, and workers runs the handlers of HTTP/2.
	loops       sync.WaitGroup
	workers     goroutine.Pool
	tlsConfig   *tls.Config
	logger      *slog.Logger
	connections *connectionTable
	// headerBytes is headerMeter.sharedBytes.
	headerBytes atomic.Int64
	http2Budget *http2conn.Budget
	heldMemory  fairshare.Budget
	// draining ends when Drain or Shutdown begins, stopping when Shutdown begins, and closed when that stops waiting.
	draining, stopping, closed               context.Context
	startDraining, startStopping, closeLoops context.CancelFunc
}

// connKey is the context key of a request's connection.
type connKey struct{}

// New returns a Server.
func New(config Config) *Server {
	s := &Server{handler: config.Handler, returned: newReturnListener(), logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	s.http2Budget, s.heldMemory.Limit = http2conn.NewBudget(http2RequestBytes, http2WindowBytes), heldMemoryBytes
	s.stopping, s.startStopping = context.WithCancel(context.Background())
	s.draining, s.startDraining = context.WithCancel(s.stopping)
	s.closed, s.closeLoops = context.WithCancel(context.Background())
	context.AfterFunc(s.closed, s.workers.Close)
	s.connections = newConnectionTable(cmp.Or(config.MaxConnections, GetConnectionLimit()))
	if s.refusalHandler = config.RefusalHandler; s.refusalHandler == nil {
		s.refusalHandler = config.Handler
	}
	s.standard = &http.Server{
		Handler:           http.HandlerFunc(s.dispatchRequest),
		ReadHeaderTimeout: cmp.Or(config.HeaderTimeout, defaultHeaderTimeout),
		IdleTimeout:       cmp.Or(config.IdleTimeout, defaultIdleTimeout),
		MaxHeaderBytes:    maxHeaderBytes,
		ConnState:         trackState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			ctx = changeguard.WithConnection(admission.WithClient(ctx, conn.RemoteAddr(), false), getEntry(conn).describeHTTP1Connection())
			return context.WithValue(ctx, connKey{}, conn)
		},
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	if config.TLS != nil {
		s.tlsConfig = config.TLS.Clone()
		s.tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	}
	return s
}

// Serve closes listener and returns nil when Shutdown begins. It may be called once.
func (s *Server) Serve(listener net.Listener) error {
	s.returned.address = listener.Addr()
	var accepting sync.WaitGroup
	accepting.Go(func() { _ = s.standard.Serve(s.returned) }) // It fails only when it is closed.
	defer accepting.Wait()
	defer s.returned.Close()
	if err := s.standard.Serve(limitingListener{listener, s}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Drain ends the open connections after their running requests, and returns once their clients have the responses. It
// returns the error of ctx if that ends first. The server still accepts connections, and ends those of HTTP/1 after one request.
func (s *Server) Drain(ctx context.Context) error {
	s.startDraining()
	return s.waitForConnections(ctx, func(entry *connectionEntry) bool { return entry.draining == s.draining })
}

func (s *Server) waitForConnections(ctx context.Context, isAwaited func(*connectionEntry) bool) error {
	// Each call closes the connections that are idle in net/http, or have been silent since their start for 5 s.
	for s.standard.SetKeepAlivesEnabled(false); s.connections.hasEntry(isAwaited); s.standard.SetKeepAlivesEnabled(false) {
		if !syncutil.Sleep(ctx, drainPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// Shutdown is Drain that accepts no connection. If ctx ends first, it closes all connections and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.closeLoops()
	defer s.connections.closeSockets()
	s.startStopping()
	if err := s.standard.Shutdown(ctx); err != nil {
		s.connections.closeSockets() // No duplicate outlasts a closed socket.
		_ = s.standard.Close()       // It reports only errors of listeners, which Shutdown has closed.
		return err
	}
	drained := make(chan struct{})
	go func() { s.loops.Wait(); close(drained) }()
	select {
	case <-drained:
		return s.waitForConnections(ctx, func(*connectionEntry) bool { return true })
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Server) dispatchRequest(writer http.ResponseWriter, request *http.Request) {
	accepted := request.Context().Value(connKey{}).(net.Conn)
	// net/http reports this state only if a read was needed for the header.
	trackState(accepted, http.StateActive)
	if !isLoopRequest(request) {
		// net/http sends the response's last bytes after this call, so trackState ends the request.
		conn := getReplayConn(accepted)
		conn.verdict = conn.entry.beginRequest(request)
		s.serveOnEntry(conn.entry, conn.verdict, writer, request)
		return
	}
	// net/http's Shutdown waits for this connection until it is hijacked, so Add precedes Wait.
	s.loops.Add(1)
	defer s.loops.Done()
	conn, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	newReadLoop(s, conn, buffers).serveRequests(request)
}

func (s *Server) serveOnEntry(entry *connectionEntry, verdict requestVerdict, writer http.ResponseWriter, request *http.Request) {
	handler := s.handler
	switch verdict {
	case verdictNone:
		panic(http.ErrAbortHandler)
	case verdictRefused:
		handler = s.refusalHandler
	case verdictAdmitted:
	}
	if request.ProtoAtLeast(1, 1) {
		s.serveWithinLimit(handler, writer, request)
	} else {
		entry.runWithReset(func() { s.serveWithinLimit(handler, writer, request) })
	}
}

// isLoopRequest reports whether a request is a plain read or a small upload, which need nothing from the server but their
// body and their response.
func isLoopRequest(request *http.Request) bool {
	isRead := (request.Method == http.MethodGet || request.Method == http.MethodHead) && request.ContentLength == 0
	isUpload := request.Method == http.MethodPut && request.ContentLength > 0 && request.ContentLength <= maxLoopBodyBytes
	return (isRead || isUpload) && request.Proto == "HTTP/1.1" && request.Header["Expect"] == nil &&
		!slices.ContainsFunc(request.Header["Connection"], func(value string) bool { return !strings.EqualFold(value, "keep-alive") })
}
