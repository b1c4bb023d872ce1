package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/base/rawsocket"
)

// evictionSampleSize is the number of waiting connections among which the oldest is closed.
const evictionSampleSize = 32

// connectionTable bounds the number of open connections.
type connectionTable struct {
	maxCount int
	mutex    sync.Mutex
	entries  map[*connectionEntry]struct{}
}

type connectionEntry struct {
	table  *connectionTable
	socket net.Conn
	// draining ends when the connection should close after its running requests.
	draining context.Context
	// isProxied is set by a request with X-Forwarded-For.
	isProxied, isClosed atomic.Bool
	// requestCount is the number of running handlers. Without one, the connection waits for a request.
	requestCount atomic.Int32
	// waitStart is the Unix time in nanoseconds of the accept or the latest response's end.
	waitStart atomic.Int64
}

// addConnection closes a connection that waits for a request if the table is full, so that silent clients cannot lock
// others out. It returns nil if every connection has a running request.
func (t *connectionTable) addConnection(socket net.Conn, draining context.Context) *connectionEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) >= t.maxCount {
		victim := t.selectVictim()
		if victim == nil {
			return nil
		}
		delete(t.entries, victim)
		_ = victim.socket.Close()
	}
	entry := &connectionEntry{table: t, socket: socket, draining: draining}
	entry.waitStart.Store(time.Now().UnixNano())
	t.entries[entry] = struct{}{}
	return entry
}

// selectVictim samples in the map's random order, so that a request needs no lock to keep an exact order.
func (t *connectionTable) selectVictim() (victim *connectionEntry) {
	sampleCount := 0
	for entry := range t.entries {
		if entry.requestCount.Load() > 0 {
			continue
		}
		if victim == nil || entry.waitStart.Load() < victim.waitStart.Load() {
			victim = entry
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	return victim
}

// hasEntry reports whether isSelected is true for an open connection.
func (t *connectionTable) hasEntry(isSelected func(*connectionEntry) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for entry := range t.entries {
		if isSelected(entry) {
			return true
		}
	}
	return false
}

func (t *connectionTable) closeSockets() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for entry := range t.entries {
		_ = entry.socket.Close()
	}
}

func (e *connectionEntry) beginRequest(request *http.Request) {
	if e.requestCount.Add(1); request.Header["X-Forwarded-For"] != nil {
		e.isProxied.Store(true)
	}
}

func (e *connectionEntry) endRequest() {
	e.waitStart.Store(time.Now().UnixNano())
	e.requestCount.Add(-1)
}

// removeEntry may be called repeatedly.
func (e *connectionEntry) removeEntry() {
	e.table.mutex.Lock()
	defer e.table.mutex.Unlock()
	delete(e.table.entries, e)
}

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
		switch entry := s.connections.addConnection(socket, draining); {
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
	secure := tls.Server(&coalescingConn{Conn: rawsocket.Wrap(entry.socket), entry: entry}, s.tlsConfig)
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
	switch replay := getReplayConn(conn); {
	case replay == nil:
	case state == http.StateNew || state == http.StateIdle:
		replay.header.beginHeader()
	default:
		replay.header.endHeader()
	}
}
