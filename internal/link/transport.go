package link

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

var clockOrigin = time.Now()

// readClock returns monotonic nanoseconds.
func readClock() int64 { return int64(time.Since(clockOrigin)) }

// transport is the socket below TLS. crypto/tls makes a system call for each 16 KiB record; transport merges them.
type transport struct {
	net.Conn
	// lastReceive and lastSend are values of readClock.
	lastReceive, lastSend atomic.Int64
	reader                io.Reader
	writer                io.Writer

	// writeMu orders the writer's batches and the alerts and key updates that TLS writes from the reader.
	writeMu sync.Mutex
	// records collects writes while it is not nil.
	records []byte
}

func newTransport(socket net.Conn) *transport {
	t := &transport{Conn: socket}
	t.reader, t.writer = configureSocket(socket)
	t.lastReceive.Store(readClock())
	return t
}

// discardUnsent makes Close drop what the remote side has not acknowledged. The kernel would otherwise retransmit it
// after a partition, when the callers have given up or retried.
func (t *transport) discardUnsent() {
	if tcp, ok := t.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // It only makes late requests rarer; methods are fenced against them.
	}
}

func (t *transport) Read(p []byte) (int, error) {
	n, err := t.reader.Read(p)
	if n > 0 {
		t.lastReceive.Store(readClock())
	}
	return n, err
}

func (t *transport) Write(p []byte) (int, error) {
	t.writeMu.Lock()
	defer t.writeMu.Unlock()
	if t.records == nil {
		return t.writer.Write(p)
	}
	t.records = append(t.records, p...)
	return len(p), nil
}

// writeCoalesced writes batch to stream, which writes to t, and sends the result with one system call.
func (t *transport) writeCoalesced(stream io.Writer, batch []byte, deadline time.Time) error {
	if err := t.SetWriteDeadline(deadline); err != nil {
		return err
	}
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	t.writeMu.Lock()
	t.records = buffer[:0]
	t.writeMu.Unlock()

	_, err := stream.Write(batch)

	t.writeMu.Lock()
	defer t.writeMu.Unlock()
	if err == nil {
		_, err = t.writer.Write(t.records)
	}
	t.records = nil
	t.lastSend.Store(readClock())
	return err
}
