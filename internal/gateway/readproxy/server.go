package readproxy

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

// Server is the side of the confirmed gateway.
type Server struct {
	server   *http.Server
	listener *handoverListener
	handlers map[Endpoint]http.Handler
}

// NewServer returns a Server without endpoints.
func NewServer(logger *slog.Logger) *Server {
	s := &Server{listener: &handoverListener{conns: make(chan net.Conn), closed: make(chan struct{})}, handlers: map[Endpoint]http.Handler{}}
	s.server = &http.Server{
		Handler: http.HandlerFunc(s.serveRequest), ReadHeaderTimeout: 2 * idleTimeout, IdleTimeout: 2 * idleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	return s
}

// Handle precedes Serve. handler must not be a result of Proxy.Wrap, so that no request is proxied twice.
func (s *Server) Handle(endpoint Endpoint, handler http.Handler) { s.handlers[endpoint] = handler }

// AddConnection takes over a connection that a server of the cluster has opened with ServerName.
func (s *Server) AddConnection(conn net.Conn) {
	select {
	// net/http closes a *tls.Conn whose negotiated protocol it does not know.
	case s.listener.conns <- struct{ net.Conn }{conn}:
	case <-s.listener.closed:
		_ = conn.Close() // The other gateway answers its client itself.
	}
}

// Serve returns nil when Shutdown begins.
func (s *Server) Serve() error {
	if err := s.server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown waits for running requests. If ctx ends first, it closes their connections and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	return errors.Join(s.server.Shutdown(ctx), s.server.Close())
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	handler := s.handlers[Endpoint(request.Header.Get(endpointHeader))]
	client, err := netip.ParseAddrPort(request.Header.Get(clientAddressHeader))
	if handler == nil || err != nil || !isRead(request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	request = request.WithContext(admission.WithClient(request.Context(), net.TCPAddrFromAddrPort(client), false))
	request.RemoteAddr = client.String()
	handler.ServeHTTP(writer, request)
}

// handoverListener is a net.Listener for connections that another has accepted.
type handoverListener struct {
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *handoverListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoverListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *handoverListener) Addr() net.Addr { return &net.TCPAddr{} }
