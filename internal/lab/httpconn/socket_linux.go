package httpconn

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/selwyn-commons/holdfast/internal/base/rawsocket"
)

// rawSocket sends a request and awaits its response in one operation of the network poller, which saves the read that
// would find nothing.
type rawSocket struct {
	conn net.Conn
	raw  syscall.RawConn
	// tryExchange is exchangeAvailable, stored to avoid an allocation for each read.
	tryExchange    func(fd uintptr) bool
	unsent, buffer []byte
	count          int
	err            error
}

func newSocket(conn net.Conn) socket {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			s := &rawSocket{conn: conn, raw: raw}
			s.tryExchange = s.exchangeAvailable
			return s
		}
	}
	return plainSocket{conn}
}

func (s *rawSocket) sendBeforeRead(request []byte) error {
	s.unsent = request
	return nil
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	s.buffer = buffer
	if err := s.raw.Read(s.tryExchange); err != nil {
		return 0, err
	}
	switch unsent := s.unsent; {
	case len(unsent) > 0:
		// The ordinary write waits for space, or reports the failure.
		s.unsent = nil
		if _, err := s.conn.Write(unsent); err != nil {
			return 0, err
		}
		return s.Read(buffer)
	case s.err != nil:
		return 0, os.NewSyscallError("read", s.err)
	case s.count == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return s.count, nil
}

// exchangeAvailable returns false to wait until the socket is readable.
func (s *rawSocket) exchangeAvailable(fd uintptr) bool {
	if len(s.unsent) > 0 {
		if count, err := rawsocket.Write(fd, s.unsent); err == nil {
			s.unsent = s.unsent[count:]
		}
		return len(s.unsent) > 0
	}
	for {
		if s.count, s.err = rawsocket.Read(fd, s.buffer); !errors.Is(s.err, syscall.EINTR) {
			return !errors.Is(s.err, syscall.EAGAIN)
		}
	}
}
