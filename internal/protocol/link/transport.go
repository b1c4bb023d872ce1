package link

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/tlsrecord"
)

const (
	// A TLS 1.3 record carries up to recordSize bytes, and is recordOverhead bytes longer.
	recordSize, recordOverhead = tlsrecord.MaxContentSize, tlsrecord.Overhead
	// writeTimeout closes a connection whose remote side does not read, which releases its queued responses.
	writeTimeout = time.Minute
)

var clockOrigin = time.Now()

// readClock returns monotonic nanoseconds.
func readClock() int64 { return int64(time.Since(clockOrigin)) }

// session is the plaintext side of a transport.
type session struct {
	reader interface {
		io.Reader
		GetPartialRecord() (receivedSize, missingSize int)
	}
	sealer sealer
	state  tls.ConnectionState
}

// sealer is a *tlsrecord.Sealer.
type sealer interface {
	Append(dst, data []byte) []byte
	Finish(dst []byte) []byte
}

// chunkReader is the receiving side of a socket.
type chunkReader interface {
	tlsrecord.Source
	// setWakeThreshold lets the next ReadChunk that waits ignore fewer bytes. It is only a hint.
	setWakeThreshold(wakeThreshold)
}

// nonblockingWriter is the sending side of a socket. It serves one call at a time.
type nonblockingWriter interface {
	io.Writer
	// tryWrite writes the prefix of p that needs no wait, which may be empty.
	tryWrite(p []byte) (int, error)
}

// plainSocket adapts a socket that offers no system calls.
type plainSocket struct {
	tlsrecord.Source
	io.Writer
}

func configurePlainSocket(socket net.Conn) (chunkReader, nonblockingWriter) {
	plain := plainSocket{tlsrecord.NewSource(socket), socket}
	return plain, plain
}

func (plainSocket) setWakeThreshold(wakeThreshold) {}
func (plainSocket) tryWrite([]byte) (int, error)   { return 0, nil }

// transport is the socket below TLS. A Conn uses ReadChunk and batches; Read and Write serve the handshake, a refusal
// and Options.TakeOver.
type transport struct {
	net.Conn
	// lastReceive and lastSend are values of readClock.
	lastReceive, lastSend atomic.Int64
	receivedBytes         atomic.Int64
	reader                chunkReader
	writer                nonblockingWriter
	traffic               *TrafficCounter // may be nil
	// nextReceive, if set, is closed and cleared when bytes are received.
	nextReceive atomic.Pointer[chan struct{}]
	// beforeReceive, if set, is called before each read that may wait.
	beforeReceive func()
	// unread is the part of the latest chunk that Read has not returned.
	unread []byte

	// unsent is the rest of the last batch, and lies in unsentBuffer. Both belong to the connection's writer.
	unsent       []byte
	unsentBuffer *[bufferSize]byte
}

func newTransport(socket net.Conn) *transport {
	t := &transport{Conn: socket}
	t.reader, t.writer = configureSocket(socket)
	t.lastReceive.Store(readClock())
	t.lastSend.Store(readClock())
	return t
}

// discardUnsent makes Close drop what the remote side has not acknowledged. The kernel would otherwise retransmit it
// after a partition, when the callers have given up or retried.
func (t *transport) discardUnsent() {
	if tcp, ok := t.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // It only makes late requests rarer; methods are fenced against them.
	}
}

// ReadChunk implements tlsrecord.Source.
func (t *transport) ReadChunk() (chunk []byte, err error) {
	if chunk, t.unread = t.unread, nil; len(chunk) > 0 {
		return chunk, nil
	}
	if t.beforeReceive != nil {
		t.beforeReceive()
	}
	if chunk, err = t.reader.ReadChunk(); err == nil {
		t.receivedBytes.Add(int64(len(chunk)))
		t.traffic.countReceived(len(chunk))
		t.lastReceive.Store(readClock())
		if t.nextReceive.Load() != nil {
			close(*t.nextReceive.Swap(nil))
		}
	}
	return chunk, err
}

func (t *transport) Read(p []byte) (int, error) {
	chunk, err := t.ReadChunk()
	count := copy(p, chunk)
	t.unread = chunk[count:]
	return count, err
}

func (t *transport) Write(p []byte) (int, error) {
	t.traffic.countSent(len(p))
	return t.writer.Write(p)
}

// startBatch encrypts next, and sends as much of the result as needs no wait. If unsent is not empty afterwards,
// finishBatch must be called next.
func (t *transport) startBatch(sealer sealer, next *batch) error {
	t.unsentBuffer = socketBuffers.Get().(*[bufferSize]byte)
	records := t.unsentBuffer[:0]
	for part := range next.listParts {
		records = sealer.Append(records, part)
	}
	records = sealer.Finish(records)
	t.traffic.countSent(len(records))
	count, err := t.writer.tryWrite(records)
	if t.unsent = records[count:]; err != nil || len(t.unsent) == 0 {
		t.releaseBatch()
	}
	return err
}

// finishBatch waits until the socket has taken the rest of the batch. Only such a wait pays for a timer.
func (t *transport) finishBatch() error {
	defer t.releaseBatch()
	if err := t.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if _, err := t.writer.Write(t.unsent); err != nil {
		return err
	}
	return t.SetWriteDeadline(time.Time{})
}

func (t *transport) releaseBatch() {
	socketBuffers.Put(t.unsentBuffer)
	t.unsent, t.unsentBuffer = nil, nil
	t.lastSend.Store(readClock())
}
