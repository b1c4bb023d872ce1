package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/bufferpool"
)

const (
	// maxHeldWriteBytes is the largest write that is copied instead of sent: one TLS record.
	maxHeldWriteBytes = 17 << 10
	heldBufferBytes   = 128 << 10
	// minCoalescedBytes is the smallest body that may not fit beside its header in net/http's 4 KiB buffer.
	minCoalescedBytes = 3 << 10
)

// NewListener returns a listener on whose connections a response's header and body leave in one system call.
// net/http alone makes two calls for a 16 KiB body, and crypto/tls one for each record.
func NewListener(listener net.Listener) net.Listener { return coalescingListener{listener} }

type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if socket, ok := conn.(*net.TCPConn); ok {
		return &coalescingConn{TCPConn: socket}, nil
	}
	return conn, err
}

// coalescingConn merges the writes between holdWrites and flushWrites.
type coalescingConn struct {
	*net.TCPConn
	// mutex orders the handler's writes and those that TLS makes while it reads.
	mutex sync.Mutex
	// held is nil unless writes are being merged.
	held []byte
}

type connKey struct{}

// attachConn is an http.Server's ConnContext.
func attachConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// getCoalescingConn returns nil unless the request has such a connection to itself.
func getCoalescingConn(request *http.Request) *coalescingConn {
	if request == nil || request.ProtoMajor != 1 {
		return nil
	}
	conn, _ := request.Context().Value(connKey{}).(*coalescingConn)
	return conn
}

// writeBody writes data to a response on this connection, and sends all that the response has buffered.
func (c *coalescingConn) writeBody(writer http.ResponseWriter, data []byte) (int, error) {
	c.holdWrites()
	count, err := writer.Write(data)
	if err == nil {
		err = http.NewResponseController(writer).Flush()
	}
	if flushErr := c.flushWrites(); flushErr != nil {
		// net/http takes the bytes for sent, and would reuse the connection.
		_ = c.Close()
		return 0, flushErr
	}
	return count, err
}

func (c *coalescingConn) holdWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.held = bufferpool.Get(heldBufferBytes)[:0]
}

func (c *coalescingConn) flushWrites() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.held) > 0 {
		_, err = c.TCPConn.Write(c.held)
	}
	bufferpool.Put(c.held)
	c.held = nil
	return err
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.held != nil && len(data) <= min(maxHeldWriteBytes, cap(c.held)-len(c.held)) {
		c.held = append(c.held, data...)
		return len(data), nil
	}
	heldCount := len(c.held)
	if heldCount == 0 {
		return c.TCPConn.Write(data)
	}
	count, err := (&net.Buffers{c.held, data}).WriteTo(c.TCPConn)
	c.held = c.held[:0]
	return max(int(count)-heldCount, 0), err
}
