package swarm

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestDisconnectedPeerIsSilentUntilItReconnects(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	n := &network{sourceAddress: netip.MustParseAddr("127.1.0.1")}
	peerSide, err := n.dial(t.Context(), listener.Addr().String())
	testutil.RequireNoError(t, err)
	gatewaySide, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer gatewaySide.Close()
	if source := gatewaySide.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(); source != n.sourceAddress {
		t.Errorf("the source address is %v; expected %v", source, n.sourceAddress)
	}

	testutil.RequireNoError(t, n.disconnect())
	_, _ = peerSide.Write([]byte("lost"))
	testutil.RequireNoError(t, peerSide.Close())
	testutil.RequireNoError(t, gatewaySide.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	if count, err := gatewaySide.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read from the disconnected peer returned %d and %v; expected a timeout", count, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := n.dial(ctx, listener.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a dial of the disconnected peer returned %v; expected a timeout", err)
	}

	n.reconnect()
	testutil.RequireNoError(t, gatewaySide.SetReadDeadline(time.Time{}))
	if count, err := gatewaySide.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a read from the former connection returned %d and %v; expected EOF", count, err)
	}
	peerSide, err = n.dial(t.Context(), listener.Addr().String())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, peerSide.Close())
}
