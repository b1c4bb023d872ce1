package changeguard

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

func TestProbesShareKeepaliveAndOutlastItsCount(t *testing.T) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	socket, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer socket.Close()
	getOption := func(option int) (value int) {
		testutil.RequireNoError(t, controlSocket(socket, func(fd int) { value, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, option) }))
		testutil.RequireNoError(t, err)
		return value
	}
	originalSeconds := getOption(unix.TCP_KEEPIDLE)
	restoreFirst, restoreSecond := setKeepaliveInterval(socket, probeInterval), setKeepaliveInterval(socket, probeInterval)
	if restoreFirst(); getOption(unix.TCP_KEEPIDLE) != 1 {
		t.Errorf("the interval is %d s during the second probe; expected 1", getOption(unix.TCP_KEEPIDLE))
	}
	if restoreSecond(); getOption(unix.TCP_KEEPIDLE) != originalSeconds {
		t.Errorf("the interval is %d s after both probes; expected %d", getOption(unix.TCP_KEEPIDLE), originalSeconds)
	}
	if count := getOption(unix.TCP_KEEPCNT); time.Duration(count)*probeInterval <= maxProbeTime {
		t.Errorf("the kernel aborts the connection after %d probes; expected more than fit in %v", count, maxProbeTime)
	}
}
