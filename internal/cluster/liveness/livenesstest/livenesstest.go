// Package livenesstest provides loopback servers that a test can pause, stop and restart.
package livenesstest

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Timeout bounds every wait in a test. It is far longer than any expected duration.
const Timeout = 30 * time.Second

const anyLoopbackAddress = "127.0.0.1:0"

// NewContext returns a context that ends with the test or after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// NewPool returns a server's pool, which is closed with the test.
func NewPool(t testing.TB, authority *identity.Authority) *link.Pool {
	return NewPoolOn(t, Loopback{}, authority)
}

// NewPoolOn is NewPool on a given network.
func NewPoolOn(t testing.TB, network Network, authority *identity.Authority) *link.Pool {
	pool := link.NewPool(authority.NewClientTLS())
	pool.DialSocket = network.Dial
	t.Cleanup(pool.Close)
	return pool
}

// Proxy is a TCP proxy with a fixed address. It closes new connections while its backend refuses them.
type Proxy struct {
	// Gate applies to both directions of every connection.
	Gate
	network     Network
	listener    net.Listener
	mutex       sync.Mutex
	backend     string
	connections []*Connection
}

// Connection controls the two directions of one connection through a Proxy.
type Connection struct{ ToClient, ToBackend Gate }

// NewProxy returns a proxy without a backend, which is closed with the test.
func NewProxy(t testing.TB) *Proxy { return NewProxyAt(t, anyLoopbackAddress) }

// NewProxyAt is NewProxy on a given address.
func NewProxyAt(t testing.TB, address string) *Proxy { return startProxy(t, Loopback{}, address) }

// NewProxyOn is NewProxy on a given network.
func NewProxyOn(t testing.TB, network Network) *Proxy {
	return startProxy(t, network, anyLoopbackAddress)
}

func startProxy(t testing.TB, network Network, address string) *Proxy {
	p := &Proxy{network: network, listener: listenOn(t, network, address)}
	ctx, cancel := context.WithCancel(context.Background())
	var waitGroup sync.WaitGroup
	waitGroup.Go(func() {
		for {
			client, err := p.listener.Accept()
			if err != nil {
				return
			}
			waitGroup.Go(func() { p.relayConnection(ctx, client) })
		}
	})
	t.Cleanup(func() {
		cancel()
		_ = p.listener.Close()
		waitGroup.Wait()
	})
	return p
}

func listenOn(t testing.TB, network Network, address string) net.Listener {
	listener, err := network.Listen(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// GetAddress returns the address that clients dial.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// SetBackend directs new connections to address; "" closes them.
func (p *Proxy) SetBackend(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.backend = address
}

// ListConnections returns the open connections, oldest first.
func (p *Proxy) ListConnections() []*Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.connections)
}

func (p *Proxy) addConnection(added *Connection) (backend string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = append(p.connections, added)
	return p.backend
}

func (p *Proxy) removeConnection(removed *Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = slices.DeleteFunc(p.connections, func(other *Connection) bool { return other == removed })
}

func (p *Proxy) relayConnection(ctx context.Context, client net.Conn) {
	connection := new(Connection)
	address := p.addConnection(connection)
	defer p.removeConnection(connection)
	backend, err := p.network.Dial(ctx, address)
	if err != nil {
		_ = client.Close()
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var waitGroup sync.WaitGroup
	for gate, pair := range map[*Gate][2]net.Conn{&connection.ToClient: {client, backend}, &connection.ToBackend: {backend, client}} {
		waitGroup.Go(func() {
			defer cancel()
			p.copyBytes(ctx, gate, pair[0], pair[1])
		})
	}
	<-ctx.Done()
	_, _ = client.Close(), backend.Close()
	waitGroup.Wait()
}

func (p *Proxy) copyBytes(ctx context.Context, gate *Gate, destination, source net.Conn) {
	buffer := make([]byte, 16<<10)
	for {
		byteCount, readError := source.Read(buffer)
		if !p.admitBytes(ctx, byteCount) || !gate.admitBytes(ctx, byteCount) {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readError != nil {
			return
		}
	}
}

// Serve runs serve on a new backend of the proxy until the returned function is called or the test ends.
func (p *Proxy) Serve(t testing.TB, serve func(context.Context, net.Listener) error) (stop func()) {
	listener := listenOn(t, p.network, anyLoopbackAddress)
	p.SetBackend(listener.Addr().String())
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- serve(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		p.SetBackend("")
		cancel()
		if err := <-result; err != nil {
			t.Errorf("serve: %v", err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// ServeHandler is Serve for a link server that passes every request to handler.
func (p *Proxy) ServeHandler(t testing.TB, authority *identity.Authority, handler link.Caller) (stop func()) {
	return p.Serve(t, func(ctx context.Context, listener net.Listener) error {
		return link.Serve(ctx, listener, authority.NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
			return link.Options{Handler: handler}, nil
		})
	})
}
