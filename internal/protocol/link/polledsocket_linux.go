package link

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// polledSocket is a TCP socket whose reader a poller wakes. It is read and written through rawPolledSocket, by one
// goroutine at a time in each direction.
type polledSocket struct {
	// Conn is closed, and provides only the addresses.
	net.Conn
	poller        *poller
	readable      chan struct{}
	isReadExpired atomic.Bool
	// writeDeadline belongs to the writer.
	writeDeadline time.Time

	// mu is held for reading while fd is in use, which is never during a wait.
	mu       sync.RWMutex
	fd       int
	isClosed bool
	// blockedWrite is a duplicate of fd that the runtime polls while a write waits, so that sending is not delayed.
	blockedWrite *os.File
}

func (s *polledSocket) SetReadDeadline(deadline time.Time) error {
	s.poller.setReadDeadline(s, deadline)
	return nil
}

func (s *polledSocket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}

func (s *polledSocket) SetLinger(seconds int) (err error) {
	controlErr := rawPolledSocket{s}.Control(func(fd uintptr) {
		err = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
	})
	return errors.Join(controlErr, err)
}

// Close ends the waits of the reader and the writer.
func (s *polledSocket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	syncutil.Notify(s.readable)
	if s.blockedWrite != nil {
		_ = s.blockedWrite.Close()
	}
	return errors.Join(s.poller.removeSocket(s), unix.Close(s.fd))
}

// tryOperation returns the result of operation, unless the socket is closed.
func (s *polledSocket) tryOperation(operation func(fd uintptr) bool) (isDone bool, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.isClosed {
		return false, net.ErrClosed
	}
	return operation(uintptr(s.fd)), nil
}

func (s *polledSocket) openBlockedWrite() (*os.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		return nil, net.ErrClosed
	}
	fd, err := duplicateDescriptor(uintptr(s.fd))
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	s.blockedWrite = os.NewFile(uintptr(fd), "socket")
	return s.blockedWrite, nil
}

// rawPolledSocket implements syscall.RawConn.
type rawPolledSocket struct{ socket *polledSocket }

func (r rawPolledSocket) Control(operation func(fd uintptr)) error {
	_, err := r.socket.tryOperation(func(fd uintptr) bool { operation(fd); return true })
	return err
}

func (r rawPolledSocket) Read(operation func(fd uintptr) bool) error {
	for !r.socket.isReadExpired.Load() {
		if isDone, err := r.socket.tryOperation(operation); isDone || err != nil {
			return err
		}
		<-r.socket.readable
	}
	return os.ErrDeadlineExceeded
}

func (r rawPolledSocket) Write(operation func(fd uintptr) bool) error {
	if isDone, err := r.socket.tryOperation(operation); isDone || err != nil {
		return err
	}
	file, err := r.socket.openBlockedWrite()
	if err != nil {
		return err
	}
	defer file.Close()
	raw, err := file.SyscallConn()
	if err = errors.Join(err, file.SetWriteDeadline(r.socket.writeDeadline)); err != nil {
		return err
	}
	return raw.Write(operation)
}
