package swarm

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
)

var errDisconnected = errors.New("the swarm peer is paused")

// network is one peer's access to the gateways. The peer gets plain TCP sockets, so that it takes the code paths of a process.
type network struct {
	sourceAddress netip.Addr

	mutex sync.Mutex
	// sockets has the peer's open sockets, and some closed ones.
	sockets []syscall.RawConn
	// reconnected is nil unless the peer is disconnected. reconnect closes it.
	reconnected chan struct{}
	detached    []io.Closer
}

// dial waits while the peer is disconnected.
func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	reconnected := n.reconnected
	n.mutex.Unlock()
	if reconnected != nil {
		select {
		case <-reconnected:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	dialer := net.Dialer{KeepAlive: -1}
	if gateway, err := netip.ParseAddrPort(address); err == nil && gateway.Addr().IsLoopback() && gateway.Addr().Is4() {
		dialer.LocalAddr, dialer.Control = &net.TCPAddr{IP: n.sourceAddress.AsSlice()}, deferPortSelection
	}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := n.addSocket(socket.(*net.TCPConn)); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

func (n *network) addSocket(socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.reconnected != nil {
		return errDisconnected
	}
	isClosed := func(other syscall.RawConn) bool { return other.Control(func(uintptr) {}) != nil }
	n.sockets = append(slices.DeleteFunc(n.sockets, isClosed), raw)
	return nil
}

// disconnect takes the connections from the peer and keeps them open, so the gateways receive nothing more, not even a FIN.
func (n *network) disconnect() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.reconnected == nil {
		n.reconnected = make(chan struct{})
	}
	for _, socket := range n.sockets {
		// Control fails only for a closed socket.
		_ = socket.Control(func(descriptor uintptr) {
			if detached, detachErr := detachSocket(descriptor); detachErr == nil {
				n.detached = append(n.detached, detached)
			} else {
				err = detachErr
			}
		})
	}
	n.sockets = nil
	return err
}

func (n *network) closeDetachedSockets() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, socket := range n.detached {
		_ = socket.Close()
	}
	n.detached = nil
}

func (n *network) reconnect() {
	n.closeDetachedSockets()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.reconnected != nil {
		close(n.reconnected)
		n.reconnected = nil
	}
}
