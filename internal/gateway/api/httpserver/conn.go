package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
)

// replayConn is an HTTP/1 connection, which passes between net/http and a readLoop.
type replayConn struct {
	net.Conn
	// unread has the bytes that the previous owner had buffered.
	unread []byte
	entry  *connectionEntry
	header headerMeter
	// verdict is that of the request that net/http is serving.
	verdict requestVerdict
}

// secureReplayConn makes net/http set Request.TLS.
type secureReplayConn struct{ *replayConn }

func (c secureReplayConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

func (s *Server) newReplayConn(conn net.Conn, entry *connectionEntry) *replayConn {
	return &replayConn{Conn: conn, entry: entry, header: headerMeter{sharedBytes: &s.headerBytes}}
}

// getReplayConn returns nil after a failed handshake.
func getReplayConn(conn net.Conn) *replayConn {
	switch conn := conn.(type) {
	case *replayConn:
		return conn
	case secureReplayConn:
		return conn.replayConn
	}
	return nil
}

func (c *replayConn) Close() error { return c.entry.closeConnection(c.Conn.Close) }

func (c *replayConn) Read(buffer []byte) (int, error) {
	// After a header, and possibly before endHeader, another goroutine of net/http reads one byte to detect a disconnect.
	if len(buffer) > 1 && c.header.isActive {
		return c.readHeader(buffer)
	}
	return c.readBytes(buffer)
}

func (c *replayConn) unreadBytes(data []byte) { c.unread = slices.Concat(data, c.unread) }

func (c *replayConn) readBytes(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// unreadBuffered makes the next reads return what reader has taken from the connection.
func (c *replayConn) unreadBuffered(reader *bufio.Reader) {
	buffered, _ := reader.Peek(reader.Buffered()) // It does no I/O.
	c.unreadBytes(buffered)
}

// CloseWrite lets net/http deliver a rejection before the unread request resets the connection.
func (c *replayConn) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return errors.ErrUnsupported
}

// returnListener accepts the connections that read loops return to net/http, and those that finished a handshake.
type returnListener struct {
	address   net.Addr
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func newReturnListener() *returnListener {
	return &returnListener{conns: make(chan net.Conn), closed: make(chan struct{})}
}

// returnConn reports whether the listener took conn.
func (l *returnListener) returnConn(conn *replayConn) bool {
	if _, isSecure := conn.Conn.(*tls.Conn); isSecure {
		return l.deliverConn(secureReplayConn{conn})
	}
	return l.deliverConn(conn)
}

func (l *returnListener) deliverConn(conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.closed:
		return false
	}
}

func (l *returnListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *returnListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *returnListener) Addr() net.Addr { return l.address }
