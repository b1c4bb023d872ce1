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

	"github.com/selwyn-commons/holdfast/internal/base/rawsocket"
)

const (
	// maxUnsentBytes limits the bytes that wait in the kernel, where an urgent frame cannot pass them.
	maxUnsentBytes = 64 << 10
	// maxRawReads is the number of reads without a wait after which a reader makes ordinary system calls. They wake the
	// runtime's monitor thread, without which a busy reader on the only processor would starve the other connections.
	maxRawReads = 16
)

// configureSocket sets socket options and returns the most efficient reader and writer of the socket.
func configureSocket(socket net.Conn) (bufferedReader, nonblockingWriter) {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return plainSocket{socket}, plainSocket{socket}
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return plainSocket{socket}, plainSocket{socket}
	}
	// The option only improves latency, so a kernel that lacks it is acceptable.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	reader := &socketReader{raw: raw}
	reader.tryRead = reader.readAvailable
	writer := &socketWriter{raw: raw}
	writer.writeFunc = writer.writeAvailable
	return reader, writer
}

// socketWriter implements nonblockingWriter.
type socketWriter struct {
	raw syscall.RawConn
	// writeFunc is writeAvailable, stored to avoid an allocation for each write.
	writeFunc func(fd uintptr) bool
	unwritten []byte
	mayWait   bool
	err       error
}

func (w *socketWriter) Write(p []byte) (int, error) { return w.writeBytes(p, true) }

func (w *socketWriter) tryWrite(p []byte) (int, error) { return w.writeBytes(p, false) }

func (w *socketWriter) writeBytes(p []byte, mayWait bool) (int, error) {
	w.unwritten, w.mayWait, w.err = p, mayWait, nil
	err := w.raw.Write(w.writeFunc)
	count := len(p) - len(w.unwritten)
	w.unwritten = nil
	return count, cmp.Or(err, w.err)
}

// writeAvailable returns false to wait until the socket is writable.
func (w *socketWriter) writeAvailable(fd uintptr) bool {
	for len(w.unwritten) > 0 && w.err == nil {
		switch count, err := rawsocket.Write(fd, w.unwritten); {
		case err == nil:
			w.unwritten = w.unwritten[count:]
		case errors.Is(err, syscall.EAGAIN):
			return !w.mayWait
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
	// readCount is the number of reads since the last wait.
	readCount int
}

func (r *socketReader) hasUnread() bool { return len(r.unread) > 0 }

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
		socketBuffers.Put(r.buffer)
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
	buffer := socketBuffers.Get().(*[bufferSize]byte)
	n, err := r.readOnce(fd, buffer[:])
	for errors.Is(err, syscall.EINTR) {
		n, err = r.readOnce(fd, buffer[:])
	}
	if n > 0 {
		r.buffer, r.unread = buffer, buffer[:n]
		return true
	}
	socketBuffers.Put(buffer)
	if errors.Is(err, syscall.EAGAIN) {
		r.readCount = 0
		return false
	}
	if r.err = io.EOF; err != nil {
		r.err = os.NewSyscallError("read", err)
	}
	return true
}

func (r *socketReader) readOnce(fd uintptr, buffer []byte) (int, error) {
	if r.readCount >= maxRawReads {
		return syscall.Read(int(fd), buffer)
	}
	r.readCount++
	return rawsocket.Read(fd, buffer)
}
