package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/base/rawsocket"
)

// getEntry takes a connection of a limitingListener.
func getEntry(conn net.Conn) *connectionEntry {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn().(*coalescingConn).entry
	}
	return getReplayConn(conn).entry
}

// limitingListener applies a Server's limits. It gives net/http a replayConn for HTTP/1, and a tls.Conn after a failed handshake.
type limitingListener struct {
	net.Listener
	server *Server
}

// Accept returns only plain connections. Secure ones of HTTP/1 reach net/http through the returnListener, after their handshake.
func (l limitingListener) Accept() (net.Conn, error) {
	for s := l.server; ; {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		draining := s.draining
		if draining.Err() != nil {
			draining = s.stopping
		}
		switch entry := s.connections.acceptConnection(socket, draining); {
		case entry == nil:
			_ = socket.Close()
		case s.tlsConfig == nil:
			return s.newReplayConn(rawsocket.Wrap(socket), entry), nil
		default:
			// net/http's Shutdown waits for this call, so Go precedes Wait.
			s.loops.Go(func() { s.acceptSecureConn(entry) })
		}
	}
}

func (s *Server) acceptSecureConn(entry *connectionEntry) {
	goroutine.GrowStack()
	ctx, cancel := context.WithTimeout(entry.draining, s.standard.ReadHeaderTimeout)
	defer cancel()
	secure := tls.Server(&coalescingConn{Conn: rawsocket.Wrap(entry.socket), entry: entry, heldMemory: &s.heldMemory}, s.tlsConfig)
	// net/http also gets a failed connection, to log the error and to answer a client that sent plain HTTP.
	conn := net.Conn(secure)
	switch {
	case secure.HandshakeContext(ctx) != nil:
	case secure.ConnectionState().NegotiatedProtocol == "h2":
		cancel()
		s.serveHTTP2(secure)
		return
	default:
		conn = secureReplayConn{s.newReplayConn(secure, entry)}
	}
	if !s.returned.deliverConn(conn) {
		entry.removeEntry()
		_ = conn.Close()
	}
}

// trackState is http.Server.ConnState.
func trackState(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		getEntry(conn).removeEntry()
	}
	replay := getReplayConn(conn)
	if replay == nil {
		return
	}
	if state != http.StateActive {
		replay.entry.endRequest(replay.verdict)
		replay.verdict = verdictNone
	}
	if state == http.StateNew || state == http.StateIdle {
		replay.header.beginHeader()
	} else {
		replay.header.endHeader()
	}
}
