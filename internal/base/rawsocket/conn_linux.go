package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A goroutine that has made raw calls for maxRawTime, without a pause of minPause, continues with ordinary ones. They
// wake the runtime's monitor thread, without which it could keep the only processor from the other connections.
const (
	maxRawTime = 5 * time.Millisecond
	minPause   = time.Millisecond
)

// Wrap returns a TCP socket whose Read and Write make raw system calls, and any other socket as it is.
func Wrap(socket net.Conn) net.Conn {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	c := &conn{Conn: tcp, raw: raw}
	c.reader.try, c.writer.try = c.reader.tryRead, c.writer.tryWrite
	return c
}

type conn struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer direction
}

// direction is the state of a read or of a write. It is no closure, which would be allocated for each call.
type direction struct {
	mutex sync.Mutex
	// try returns false to wait until the socket is ready.
	try     func(fd uintptr) bool
	buffers [][]byte
	storage [2][]byte
	count   int
	err     error
	// The calls from busySince to calledAt had no pause.
	busySince, calledAt time.Time
}

func (d *direction) mayCallRaw() bool {
	now := time.Now()
	if now.Sub(d.calledAt) >= minPause {
		d.busySince = now
	}
	d.calledAt = now
	return now.Sub(d.busySince) < maxRawTime
}

func (d *direction) tryRead(fd uintptr) bool {
	for d.err = syscall.EINTR; errors.Is(d.err, syscall.EINTR); {
		if d.mayCallRaw() {
			d.count, d.err = Read(fd, d.buffers[0])
		} else {
			d.count, d.err = syscall.Read(int(fd), d.buffers[0])
		}
	}
	return d.finishAttempt()
}

func (d *direction) tryWrite(fd uintptr) bool {
	for len(d.buffers) > 0 && (d.err == nil || errors.Is(d.err, syscall.EINTR)) {
		var count int
		if d.mayCallRaw() {
			count, d.err = writeVector(fd, d.buffers)
		} else {
			count, d.err = unix.Writev(int(fd), d.buffers)
		}
		if d.err != nil {
			continue
		}
		for d.count += count; len(d.buffers) > 0 && count >= len(d.buffers[0]); {
			count, d.buffers = count-len(d.buffers[0]), d.buffers[1:]
		}
		if count > 0 {
			d.buffers[0] = d.buffers[0][count:]
		}
	}
	return d.finishAttempt()
}

// finishAttempt returns the result of try. A wait is a pause.
func (d *direction) finishAttempt() bool {
	if !errors.Is(d.err, syscall.EAGAIN) {
		return true
	}
	d.err, d.calledAt = nil, time.Time{}
	return false
}

// transfer returns the errors of a net.TCPConn.
func (c *conn) transfer(operation string, d *direction, run func(syscall.RawConn, func(uintptr) bool) error, buffers ...[]byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.buffers, d.count, d.err = append(d.storage[:0], buffers...), 0, nil
	err := run(c.raw, d.try)
	d.buffers, d.storage = nil, [2][]byte{}
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case d.err != nil:
		err = os.NewSyscallError(operation, d.err)
	default:
		return d.count, nil
	}
	return max(d.count, 0), &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := c.transfer("read", &c.reader, syscall.RawConn.Read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *conn) Write(data []byte) (int, error) {
	return c.transfer("write", &c.writer, syscall.RawConn.Write, data)
}

func (c *conn) writeVector(buffers net.Buffers) (int, error) {
	return c.transfer("write", &c.writer, syscall.RawConn.Write, buffers...)
}

// CloseWrite is that of net.TCPConn.
func (c *conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }
