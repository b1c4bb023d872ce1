//go:build linux || darwin

package link

import (
	"cmp"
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
func configureSocket(socket net.Conn) (chunkReader, nonblockingWriter) {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return configurePlainSocket(socket)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return configurePlainSocket(socket)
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

// socketReader implements chunkReader. It holds no buffer while it waits.
type socketReader struct {
	socket *net.TCPConn
	raw    syscall.RawConn
	// tryRead is readAvailable, stored to avoid an allocation for each read.
	tryRead func(fd uintptr) bool
	buffer  *[bufferSize]byte
	chunk   []byte
	err     error
	// readCount is the number of reads since the last wait.
	readCount int
	// lowWatermark is the value of SO_RCVLOWAT for the next read, and appliedWatermark the socket's. 0 stands for 1.
	lowWatermark, appliedWatermark int
	// deadline is the socket's read deadline, which ends a wait for lowWatermark.
	deadline time.Time
}

func (r *socketReader) setWakeThreshold(threshold wakeThreshold) {
	r.lowWatermark = threshold.byteCount
	if r.lowWatermark < minThresholdBytes || !rawsocket.HasLowWatermark {
		r.lowWatermark, threshold.expiresAt = 0, time.Time{}
	}
	if !threshold.expiresAt.Equal(r.deadline) {
		r.deadline = threshold.expiresAt
		_ = r.socket.SetReadDeadline(r.deadline) // It fails only on a closed socket.
	}
}

func (r *socketReader) ReadChunk() ([]byte, error) {
	if r.buffer != nil {
		socketBuffers.Put(r.buffer)
		r.buffer, r.chunk = nil, nil
	}
	err := r.raw.Read(r.tryRead)
	if r.lowWatermark > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		r.setWakeThreshold(wakeThreshold{})
		err = r.raw.Read(r.tryRead)
	}
	return r.chunk, cmp.Or(err, r.err)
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
		r.buffer, r.chunk = buffer, buffer[:n]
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
