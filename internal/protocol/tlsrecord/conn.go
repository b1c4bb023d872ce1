package tlsrecord

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
)

const (
	// MaxWriteSize is the most data in one write to the socket. A blocked connection holds as much. A cache's segment
	// with its frames takes two writes.
	MaxWriteSize    = 9 * MaxContentSize
	writeBufferSize = MaxWriteSize + 1<<10
	// The first records start at one packet and double, so that a client can use what TCP's initial window carries.
	firstContentSize = 1200
	// closeTimeout bounds the wait to send the alert close_notify.
	closeTimeout = 5 * time.Second
)

var errWriteClosed = errors.New("the TLS connection is closed for writing")

// Conn is a TLS connection after its handshake. Like that of crypto/tls, it can read after a timeout, but not write.
type Conn interface {
	net.Conn
	// WriteBatch sends what write has written to its argument, in few records and system calls.
	WriteBatch(write func(io.Writer) error) error
	// CloseWrite sends the alert close_notify.
	CloseWrite() error
	ConnectionState() tls.ConnectionState
}

// TakeConn returns the connection. crypto/tls keeps the records of versions before TLS 1.3.
func (h *Handshake) TakeConn() (Conn, error) {
	socket, state := h.socket.Conn, h.ConnectionState()
	if state.HandshakeComplete && state.Version < tls.VersionTLS13 {
		*h.socket = handshakeSocket{Conn: socket, unread: h.socket.unread, isTransparent: true}
		return standardConn{h.Conn}, nil
	}
	reader, sealer, err := h.TakeRecords(NewSource(socket))
	if err != nil {
		return nil, err
	}
	return &recordConn{Conn: socket, state: state, reader: reader, writer: batchWriter{socket: socket, sealer: sealer, contentLimit: firstContentSize}}, nil
}

type standardConn struct{ *tls.Conn }

var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, MaxContentSize) }}

func (c standardConn) WriteBatch(write func(io.Writer) error) error {
	output := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(output)
	defer output.Reset(nil)
	output.Reset(c.Conn)
	return cmp.Or(write(output), output.Flush())
}

type recordConn struct {
	net.Conn
	state                 tls.ConnectionState
	readMutex, writeMutex sync.Mutex
	reader                *Reader
	writer                batchWriter
}

func (c *recordConn) ConnectionState() tls.ConnectionState { return c.state }

func (c *recordConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	count, err := c.reader.Read(buffer)
	if err != nil && c.reader.err != nil && !errors.Is(err, io.EOF) {
		_ = c.Conn.Close() // Nothing may be sent after a fatal error (section 6.2).
	}
	return count, err
}

func (c *recordConn) Write(data []byte) (int, error) {
	if err := c.WriteBatch(func(output io.Writer) error { _, err := output.Write(data); return err }); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *recordConn) WriteBatch(write func(io.Writer) error) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	w := &c.writer
	w.records = bufferpool.Get(writeBufferSize)[:0]
	err := write(w)
	w.flushRecords()
	bufferpool.Put(w.records)
	w.records = nil
	return cmp.Or(err, w.err)
}

func (c *recordConn) CloseWrite() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.sendCloseNotify()
}

// Close interrupts a write in progress, and then sends no alert.
func (c *recordConn) Close() error {
	if c.writeMutex.TryLock() {
		_ = c.sendCloseNotify() // The remote side may have closed first.
		c.writeMutex.Unlock()
	}
	return c.Conn.Close()
}

// sendCloseNotify requires writeMutex.
func (c *recordConn) sendCloseNotify() (err error) {
	if w := &c.writer; w.err == nil {
		_ = c.SetWriteDeadline(time.Now().Add(closeTimeout)) // It fails only on a closed connection, which the write reports.
		_, err = c.Conn.Write(w.sealer.appendControlRecord(nil, typeAlert, alertLevelWarning, alertCloseNotify))
		w.err = errWriteClosed
	}
	return err
}

// batchWriter collects the records of one write to the socket.
type batchWriter struct {
	socket  io.Writer
	sealer  *Sealer
	records []byte
	// contentLimit is the most data in the next record.
	contentLimit int
	// err is permanent, because a record may be partly sent.
	err error
}

func (w *batchWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0 && w.err == nil; {
		room := w.contentLimit - w.sealer.openSize
		count := min(len(rest), room)
		if w.records, rest = w.sealer.Append(w.records, rest[:count]), rest[count:]; count == room {
			w.records, w.contentLimit = w.sealer.Finish(w.records), min(2*w.contentLimit, MaxContentSize)
			if len(w.records)+MaxContentSize+Overhead+KeyUpdateSize > writeBufferSize {
				w.flushRecords()
			}
		}
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

func (w *batchWriter) flushRecords() {
	if w.records = w.sealer.Finish(w.records); len(w.records) > 0 {
		_, w.err = w.socket.Write(w.records)
	}
	w.records = w.records[:0]
}
