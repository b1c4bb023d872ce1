package testutil

import (
	"context"
	"net"
	"sync"
)

// PipeListener accepts in-memory connections. Unlike sockets, they let the clock of testing/synctest advance.
type PipeListener struct {
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

// NewPipeListener returns an open listener.
func NewPipeListener() *PipeListener {
	return &PipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
}

// Accept implements net.Listener.
func (l *PipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *PipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (*PipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe", Name: "pipe"} }

// DialListener connects to a PipeListener or to a socket's listener.
func DialListener(ctx context.Context, listener net.Listener) (net.Conn, error) {
	pipes, isPipe := listener.(*PipeListener)
	if !isPipe {
		return new(net.Dialer).DialContext(ctx, listener.Addr().Network(), listener.Addr().String())
	}
	local, remote := net.Pipe()
	select {
	case pipes.conns <- remote:
		return local, nil
	case <-pipes.closed:
		return nil, net.ErrClosed
	}
}
