package link

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A TLS 1.3 record carries up to recordSize bytes, and is recordOverhead bytes longer.
	recordSize, recordOverhead = 16 << 10, 22
	// writeTimeout closes a connection whose remote side does not read, which releases its queued responses.
	writeTimeout = time.Minute
	// maxPendingRecordBytes bounds the records that TLS writes between two batches.
	maxPendingRecordBytes = 1 << 10
)

var (
	clockOrigin = time.Now()

	errTooManyRecords = errors.New("remote side requests too many TLS key updates")
)

// readClock returns monotonic nanoseconds.
func readClock() int64 { return int64(time.Since(clockOrigin)) }

// bufferedReader is the receiving side of a socket.
type bufferedReader interface {
	io.Reader
	// hasUnread reports whether Read can return bytes without a system call.
	hasUnread() bool
	// setWakeThreshold lets the next Read that waits ignore fewer bytes. It is only a hint.
	setWakeThreshold(wakeThreshold)
}

// nonblockingWriter is the sending side of a socket. It serves one call at a time.
type nonblockingWriter interface {
	io.Writer
	// tryWrite writes the prefix of p that needs no wait, which may be empty.
	tryWrite(p []byte) (int, error)
}

// plainSocket adapts a socket that offers no system calls.
type plainSocket struct{ net.Conn }

func (plainSocket) hasUnread() bool                { return false }
func (plainSocket) setWakeThreshold(wakeThreshold) {}
func (plainSocket) tryWrite([]byte) (int, error)   { return 0, nil }

// transport is the socket below TLS. crypto/tls makes a system call for each 16 KiB record; transport merges them.
type transport struct {
	net.Conn
	// lastReceive and lastSend are values of readClock.
	lastReceive, lastSend atomic.Int64
	receivedBytes         atomic.Int64
	reader                bufferedReader
	writer                nonblockingWriter
	traffic               *TrafficCounter // may be nil
	// nextReceive, if set, is closed and cleared when bytes are received.
	nextReceive atomic.Pointer[chan struct{}]
	// beforeReceive, if set, is called before each read that may wait.
	beforeReceive func()
	// isUnauthenticated is set during a server's handshake. Read then fails after maxHandshakeBytes.
	isUnauthenticated bool
	// isBatching is set after the handshake. Write then never blocks, so nothing waits while it holds a lock of TLS.
	isBatching bool

	// recordsMu orders the writer's batches and the alerts and key updates that TLS writes from the reader.
	recordsMu sync.Mutex
	// records collects writes up to its capacity. Those between two batches are sent with the next one.
	records []byte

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

func (t *transport) Read(p []byte) (int, error) {
	if t.isUnauthenticated && t.receivedBytes.Load() >= maxHandshakeBytes {
		return 0, fmt.Errorf("the client sent more than %d bytes", maxHandshakeBytes)
	}
	if t.reader.hasUnread() {
		n, err := t.reader.Read(p)
		t.countReceived(n)
		return n, err
	}
	if t.beforeReceive != nil {
		t.beforeReceive()
	}
	n, err := t.reader.Read(p)
	if n > 0 {
		t.countReceived(n)
		t.lastReceive.Store(readClock())
		if t.nextReceive.Load() != nil {
			close(*t.nextReceive.Swap(nil))
		}
	}
	return n, err
}

func (t *transport) countReceived(size int) {
	t.receivedBytes.Add(int64(size))
	t.traffic.countReceived(size)
}

func (t *transport) Write(p []byte) (int, error) {
	t.traffic.countSent(len(p))
	if !t.isBatching {
		return t.writer.Write(p)
	}
	t.recordsMu.Lock()
	defer t.recordsMu.Unlock()
	if t.records == nil {
		t.records = make([]byte, 0, maxPendingRecordBytes)
	}
	if len(p) > cap(t.records)-len(t.records) {
		return 0, errTooManyRecords
	}
	t.records = append(t.records, p...)
	return len(p), nil
}

// startBatch writes next to stream, which writes to t, and sends as much of the result as needs no wait.
// If unsent is not empty afterwards, finishBatch must be called next.
func (t *transport) startBatch(stream io.Writer, next *batch) error {
	t.unsentBuffer = socketBuffers.Get().(*[bufferSize]byte)
	t.recordsMu.Lock()
	t.records = append(t.unsentBuffer[:0], t.records...)
	t.recordsMu.Unlock()

	err := next.writeParts(stream)

	t.recordsMu.Lock()
	t.unsent, t.records = t.records, nil
	t.recordsMu.Unlock()
	if err == nil {
		var count int
		count, err = t.writer.tryWrite(t.unsent)
		t.unsent = t.unsent[count:]
	}
	if err != nil || len(t.unsent) == 0 {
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
