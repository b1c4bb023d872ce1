//go:build linux

package link

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
)

func TestDiscardUnsentResetsTheConnection(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	remote, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer remote.Close()
	local := newTransport(socket)
	local.discardUnsent()
	if err := local.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(remote); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the remote side read %v; expected a reset", err)
	}
}
