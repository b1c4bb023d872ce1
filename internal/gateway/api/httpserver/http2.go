package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/http2conn"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
)

const (
	// http2FieldBytes is what HTTP/2 adds to the size of each field.
	http2FieldBytes = 32
	// These are the budgets of a server's HTTP/2 connections: about 18,000 requests, and 546 connections with a full window for uploads.
	http2RequestBytes = 256 << 20
	http2WindowBytes  = 512 << 20
)

// http2Transport implements http2conn.Transport.
type http2Transport struct {
	*tls.Conn
	*httpbody.SharedConnection
}

func (t http2Transport) WriteBatch(write func(io.Writer) error) error {
	_ = t.SetWriteDeadline(time.Now().Add(httpbody.MaxWriteTimeout)) // It fails only on a closed connection, which the write reports.
	return writeRecords(t.Conn, write)
}

// Close sends no alert, which could block. A stream has its own end, so a client can tell a truncated one.
func (t http2Transport) Close() error { return t.NetConn().Close() }

// serveHTTP2 returns when the connection and its handlers have ended.
func (s *Server) serveHTTP2(secure *tls.Conn) {
	socket := secure.NetConn().(*coalescingConn)
	defer socket.entry.removeEntry()
	ctx := admission.WithClient(s.closed, secure.RemoteAddr(), true)
	ctx = changeguard.WithConnection(ctx, changeguard.Connection{Socket: socket.entry.socket, ProcessedBytes: &socket.processedBytes})
	// With this value, a reverse proxy aborts a response whose source fails.
	ctx = context.WithValue(ctx, http.ServerContextKey, s.standard)
	http2conn.Serve(ctx, http2Transport{secure, &socket.progress}, http2conn.Config{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			verdict := socket.entry.beginRequest(request)
			defer socket.entry.endRequest(verdict)
			s.serveOnEntry(socket.entry, verdict, writer, request)
			http2conn.FinishResponse(writer)
		}),
		PrefaceTimeout: s.standard.ReadHeaderTimeout, IdleTimeout: s.standard.IdleTimeout, MaxHeaderBytes: maxHeaderBytes + 10*http2FieldBytes,
		Workers: &s.workers, Budget: s.http2Budget, Draining: socket.entry.draining, Logger: s.logger,
	})
}
