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
	"time"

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
	reader := &socketReader{socket: tcp, raw: raw}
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
	socket *net.TCPConn
	raw    syscall.RawConn
	// tryRead is readAvailable, stored to avoid an allocation for each read.
	tryRead func(fd uintptr) bool
	buffer  *[bufferSize]byte
	unread  []byte
	err     error
	records recordScanner
	// readCount is the number of reads since the last wait.
	readCount int
	// lowWatermark is the value of SO_RCVLOWAT for the next read, and appliedWatermark the socket's. 0 stands for 1.
	lowWatermark, appliedWatermark int
	// deadline is the socket's read deadline, which ends a wait for lowWatermark.
	deadline time.Time
}

func (r *socketReader) setWakeThreshold(threshold wakeThreshold) {
	// The reader cannot know of the plaintext in an incomplete record.
	r.lowWatermark = max(threshold.byteCount-r.records.getPartialSize(), r.records.bodyRemaining)
	if r.lowWatermark < minThresholdBytes || threshold.expiresAt.IsZero() || !rawsocket.HasLowWatermark {
		r.lowWatermark, threshold.expiresAt = 0, time.Time{}
	}
	if !threshold.expiresAt.Equal(r.deadline) {
		r.deadline = threshold.expiresAt
		_ = r.socket.SetReadDeadline(r.deadline) // It fails only on a closed socket.
	}
}

func (r *socketReader) hasUnread() bool { return len(r.unread) > 0 }

func (r *socketReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		err := r.raw.Read(r.tryRead)
		if r.lowWatermark > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
			r.setWakeThreshold(wakeThreshold{})
			err = r.raw.Read(r.tryRead)
		}
		if err != nil {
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

// getPartialSize returns the consumed bytes of the current record.
func (s *recordScanner) getPartialSize() int {
	if s.headerSize < len(s.header) {
		return s.headerSize
	}
	return s.headerSize + int(binary.BigEndian.Uint16(s.header[3:])) - s.bodyRemaining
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
	if r.lowWatermark != r.appliedWatermark && rawsocket.SetLowWatermark(fd, max(r.lowWatermark, 1)) == nil {
		r.appliedWatermark = r.lowWatermark
	}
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
