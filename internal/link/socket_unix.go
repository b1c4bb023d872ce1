//go:build linux || darwin

package link

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes limits the bytes that wait in the kernel, where an urgent frame cannot pass them.
const maxUnsentBytes = 64 << 10

// configureSocket sets socket options and returns the most efficient reader and writer of the socket.
func configureSocket(socket net.Conn) (io.Reader, io.Writer) {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return socket, socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket, socket
	}
	// The option only improves latency, so a kernel that lacks it is acceptable.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	reader := &socketReader{raw: raw}
	reader.tryRead = reader.readAvailable
	writer := &socketWriter{raw: raw}
	writer.tryWrite = writer.writeAvailable
	return reader, writer
}

// socketWriter serves one Write at a time.
type socketWriter struct {
	raw syscall.RawConn
	// tryWrite is writeAvailable, stored to avoid an allocation for each write.
	tryWrite  func(fd uintptr) bool
	unwritten []byte
	err       error
}

func (w *socketWriter) Write(p []byte) (int, error) {
	w.unwritten, w.err = p, nil
	err := w.raw.Write(w.tryWrite)
	count := len(p) - len(w.unwritten)
	w.unwritten = nil
	return count, cmp.Or(err, w.err)
}

// writeAvailable returns false when the write would block.
func (w *socketWriter) writeAvailable(fd uintptr) bool {
	for len(w.unwritten) > 0 && w.err == nil {
		switch count, err := writeSocket(fd, w.unwritten); {
		case err == nil:
			w.unwritten = w.unwritten[count:]
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			w.err = os.NewSyscallError("write", err)
		}
	}
	return true
}

// socketReader is a buffered reader that holds a buffer only while it has unread bytes.
type socketReader struct {
	raw syscall.RawConn
	// tryRead is readAvailable, stored to avoid an allocation for each read.
	tryRead func(fd uintptr) bool
	buffer  *[bufferSize]byte
	unread  []byte
	err     error
	records recordScanner
}

func (r *socketReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.raw.Read(r.tryRead); err != nil {
			return 0, err
		}
		if r.err != nil {
			return 0, r.err
		}
	}
	n := copy(p, r.unread[:r.records.advance(r.unread[:min(len(p), len(r.unread))])])
	if r.unread = r.unread[n:]; len(r.unread) == 0 {
		bufferPool.Put(r.buffer)
		r.buffer, r.unread = nil, nil
	}
	return n, nil
}

// recordScanner finds the ends of TLS records. crypto/tls never shrinks its input buffer, and doubles it when a read
// continues into the next record, so socketReader ends each read at a record boundary.
type recordScanner struct {
	header                    [5]byte // The last two bytes are the length of the body.
	headerSize, bodyRemaining int
}

// advance consumes the bytes of data that belong to the current record, and returns their count.
func (s *recordScanner) advance(data []byte) int {
	count := copy(s.header[s.headerSize:], data)
	if s.headerSize += count; s.headerSize < len(s.header) {
		return count
	}
	if count > 0 {
		s.bodyRemaining = int(binary.BigEndian.Uint16(s.header[3:]))
	}
	bodyCount := min(len(data)-count, s.bodyRemaining)
	if s.bodyRemaining -= bodyCount; s.bodyRemaining == 0 {
		s.headerSize = 0
	}
	return count + bodyCount
}

// readAvailable returns false when the read would block.
func (r *socketReader) readAvailable(fd uintptr) bool {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	n, err := readSocket(fd, buffer[:])
	for errors.Is(err, syscall.EINTR) {
		n, err = readSocket(fd, buffer[:])
	}
	if n > 0 {
		r.buffer, r.unread = buffer, buffer[:n]
		return true
	}
	bufferPool.Put(buffer)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	if r.err = io.EOF; err != nil {
		r.err = os.NewSyscallError("read", err)
	}
	return true
}
