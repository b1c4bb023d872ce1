package httpserver

import (
	"net"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

// meteredConn goes below TLS, and counts the bytes of a socket.
type meteredConn struct {
	net.Conn
	entry *connectionEntry
	// processedBytes is readBytes at the start of the latest Read. TLS and the HTTP/2 server read only once they have
	// applied every complete frame that they hold.
	readBytes, processedBytes atomic.Uint64
	progress                  httpbody.SharedConnection
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	c.processedBytes.Store(c.readBytes.Load())
	count, err := c.Conn.Read(buffer)
	c.readBytes.Add(uint64(count))
	c.progress.AddReceivedBytes(count)
	return count, err
}

func (c *meteredConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.progress.AddSentBytes(count)
	return count, err
}
