package livenesstest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// Network opens the connections of a test.
type Network interface {
	Listen(ctx context.Context, address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Loopback is the Network of TCP sockets.
type Loopback struct{}

// Listen implements Network.
func (Loopback) Listen(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// Dial implements Network.
func (Loopback) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// PipeNetwork is a Network in memory, for tests under testing/synctest. The zero value is ready.
type PipeNetwork struct {
	lastPort  atomic.Int64
	listeners sync.Map
}

type addressedListener struct {
	net.Listener
	address net.Addr
}

func (l addressedListener) Addr() net.Addr { return l.address }

// Listen implements Network. It always chooses the address itself.
func (n *PipeNetwork) Listen(context.Context, string) (net.Listener, error) {
	listener, address := testutil.NewPipeListener(), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(n.lastPort.Add(1))}
	n.listeners.Store(address.String(), listener)
	return addressedListener{listener, address}, nil
}

// Dial implements Network.
func (n *PipeNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	listener, exists := n.listeners.Load(address)
	if !exists {
		return nil, fmt.Errorf("no listener has the address %q", address)
	}
	return testutil.DialListener(ctx, listener.(net.Listener))
}
