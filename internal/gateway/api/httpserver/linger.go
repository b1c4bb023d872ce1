package httpserver

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

// The interval between the checks of a lingering socket doubles within these limits.
const (
	minLingerInterval = 10 * time.Millisecond
	maxLingerInterval = time.Second
)

// hasDelivered reports whether the gateway can exit without cutting a response short, although socket is still open.
// A proxy can have megabytes unread in its socket, and may drop them once the gateway's health check is refused. So only
// its own close shows that it has the response.
func (e *connectionEntry) hasDelivered(socket *net.TCPConn) bool {
	return !e.isProxied.Load() && countUnacknowledgedBytes(socket) == 0
}

// closeConnection ends an HTTP/1 connection with closeSocket, without blocking. If a response is still on its way, a duplicate of
// the socket stays in the table until that has arrived, so that Drain and Shutdown wait for it (RFC 9112, section 9.6).
func (e *connectionEntry) closeConnection(closeSocket func() error) error {
	defer e.removeEntry()
	socket, isTCP := e.socket.(*net.TCPConn)
	if !isTCP || e.isClosed.Swap(true) || e.hasDelivered(socket) {
		return closeSocket()
	}
	duplicate, err := duplicateSocket(socket)
	if err != nil {
		return closeSocket() // The kernel still sends the rest.
	}
	err = closeSocket()
	if lingering := e.table.addConnection(duplicate, e.draining, 0); lingering != nil {
		lingering.isProxied.Store(e.isProxied.Load())
		go lingering.waitForDelivery(duplicate)
	} else {
		_ = duplicate.Close()
	}
	return err
}

func duplicateSocket(socket *net.TCPConn) (*net.TCPConn, error) {
	file, err := socket.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	duplicate, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return duplicate.(*net.TCPConn), nil
}

// waitForDelivery closes socket once its client has the response, has closed, or is slower than the minimum rate.
func (e *connectionEntry) waitForDelivery(socket *net.TCPConn) {
	defer e.removeEntry()
	defer socket.Close()
	_ = socket.CloseWrite() // The next read reports a failure.
	deadline := time.Now().Add(httpbody.MaxWriteTimeout)
	for interval := minLingerInterval; time.Now().Before(deadline); interval = min(2*interval, maxLingerInterval) {
		_ = socket.SetReadDeadline(time.Now().Add(interval))
		_, err := io.CopyN(io.Discard, socket, maxHeaderBytes)
		// A client that keeps sending is not waiting for this response.
		if !errors.Is(err, os.ErrDeadlineExceeded) || e.hasDelivered(socket) {
			return
		}
	}
}

// runWithReset makes every end of the connection during serve a reset, even that of the process. A response to HTTP/1.0
// may have no length, so its client would take an orderly end for that of the body (RFC 9112, section 8).
func (e *connectionEntry) runWithReset(serve func()) {
	socket, isTCP := e.socket.(*net.TCPConn)
	if !isTCP {
		serve()
		return
	}
	_ = socket.SetLinger(0) // It fails only on a closed socket.
	hasReturned := false
	defer func() {
		if hasReturned {
			_ = socket.SetLinger(-1)
		} else {
			_ = socket.Close() // This precedes the closure alert of TLS.
		}
	}()
	serve()
	hasReturned = true
}
