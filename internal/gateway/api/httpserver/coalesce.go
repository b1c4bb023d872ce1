package httpserver

import (
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

const (
	// heldBufferBytes takes the records of half a segment.
	heldBufferBytes = 144 << 10
	// A write to a slow client keeps its buffer while it waits. Beyond heldMemoryBytes, a server writes each record by itself.
	heldMemoryBytes = 128 << 20
)

// coalescingConn goes below crypto/tls, which makes one write for each record of at most 16 KiB. It merges the records
// of one call to writeRecords.
type coalescingConn struct {
	net.Conn
	entry *connectionEntry
	// heldMemory is shared by the server's connections.
	heldMemory *fairshare.Budget
	// mutex orders the handler's writes and those that TLS makes while it reads.
	mutex sync.Mutex
	// held is nil unless writes are being merged.
	held []byte
	// processedBytes is readBytes at the start of the latest Read. TLS and the HTTP/2 server read only once they have
	// applied every complete frame that they hold.
	readBytes, processedBytes atomic.Uint64
	progress                  httpbody.SharedConnection
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	c.processedBytes.Store(c.readBytes.Load())
	count, err := c.Conn.Read(buffer)
	c.readBytes.Add(uint64(count))
	c.progress.AddReceivedBytes(count)
	return count, err
}

// writeRecords calls write with secure, which a limitingListener accepted.
func writeRecords(secure *tls.Conn, write func(io.Writer) error) error {
	conn := secure.NetConn().(*coalescingConn)
	client := conn.entry.getChargedClient()
	if !conn.heldMemory.TryAcquire(client, heldBufferBytes) {
		return write(secure)
	}
	defer conn.heldMemory.Release(client, heldBufferBytes)
	conn.mutex.Lock()
	conn.held = bufferpool.Get(heldBufferBytes)[:0]
	conn.mutex.Unlock()
	err := write(secure)
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	err = cmp.Or(err, conn.flushHeld())
	bufferpool.Put(conn.held)
	conn.held = nil
	return err
}

func (c *coalescingConn) flushHeld() (err error) {
	if len(c.held) > 0 {
		_, err = c.writeSocket(c.held)
		c.held = c.held[:0]
	}
	return err
}

func (c *coalescingConn) writeSocket(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.progress.AddSentBytes(count)
	return count, err
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.held)+len(data) > cap(c.held) {
		if err := c.flushHeld(); err != nil {
			return 0, err
		}
	}
	if len(data) > cap(c.held) {
		return c.writeSocket(data)
	}
	c.held = append(c.held, data...)
	return len(data), nil
}
