package httpserver

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
)

// lateReadListener returns connections that, once isLate is set, report each read on hasRead and then delay it.
type lateReadListener struct {
	net.Listener
	isLate  atomic.Bool
	hasRead chan struct{}
}

type lateReadConn struct {
	*net.TCPConn
	listener *lateReadListener
}

func (l *lateReadListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return lateReadConn{conn.(*net.TCPConn), l}, nil
}

func (c lateReadConn) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if count > 0 && c.listener.isLate.Swap(false) {
		close(c.listener.hasRead)
		time.Sleep(100 * time.Millisecond) // The result does not depend on this duration.
	}
	return count, err
}

// The stream's reset has reached the gateway, but not its HTTP/2 server, as just after a pause.
func TestCheckClientSeesUnprocessedStreamReset(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	listener, results := &lateReadListener{Listener: inner, hasRead: make(chan struct{})}, make(chan error, 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := startServerOn(t, listener, Config{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/cancelled" {
			listener.isLate.Store(true)
			cancel()
			<-listener.hasRead
		}
		results <- changeguard.CheckClient(request.Context())
	})}, true)
	transport := &http.Transport{TLSClientConfig: server.clientTLS, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	// The first request also completes the exchange of settings, so that the reset is the only later frame.
	for _, path := range []string{"/waiting", "/cancelled"} {
		request, err := http.NewRequestWithContext(ctx, http.MethodDelete, "https://"+inner.Addr().String()+path, nil)
		testutil.RequireNoError(t, err)
		if response, err := transport.RoundTrip(request); err == nil {
			testutil.RequireNoError(t, response.Body.Close())
		}
		if err := <-results; (err != nil) != (path == "/cancelled") {
			t.Errorf("CheckClient returned %v for %s", err, path)
		}
	}
}

func TestCheckClientSeesCloseAfterSmallUploadAtOnce(t *testing.T) {
	results := make(chan error, 1)
	conn := startServer(t, Config{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		// The body is unread, so only the kernel knows of the close.
		for deadline := time.Now().Add(testTimeout); changeguard.CheckClient(request.Context()) == nil && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		results <- changeguard.CheckClient(request.Context())
	})}, false).dial()
	conn.sendUpload("/", 5, "12345")
	if testutil.RequireNoError(t, conn.Close()); <-results == nil {
		t.Error("CheckClient returned nil after the client's close")
	}
}
