package changeguard

import (
	"net"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// Nothing reads the socket here, as in a gateway that has just resumed.
func TestCheckClientSeesCloseBehindUnreadBytes(t *testing.T) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer client.Close()
	socket, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer socket.Close()
	ctx := WithConnection(t.Context(), Connection{Socket: socket})
	_, err = client.Write([]byte("request"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, CheckClient(ctx))
	testutil.RequireNoError(t, client.Close())
	testutil.WaitUntil(t, "CheckClient fails", func() bool { return CheckClient(ctx) != nil })
}

// The socket starts without keepalives, as if its kernel were paused.
func TestCheckClientRefusesUnresponsiveClient(t *testing.T) {
	const timeout = 500 * time.Millisecond
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client, err := (&net.Dialer{KeepAlive: -1}).DialContext(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer client.Close()
	socket, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer socket.Close()
	ctx := WithConnection(t.Context(), Connection{Socket: socket})
	testutil.WaitUntil(t, "the check fails", func() bool { return checkClientWithTimeout(ctx, timeout) != nil })
	testutil.RequireNoError(t, socket.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}))
	testutil.WaitUntil(t, "a client that only acknowledges keepalives passes", func() bool { return checkClientWithTimeout(ctx, timeout) == nil })
}
