// Package livenesstest provides loopback servers that a test can pause, stop and restart.
package livenesstest

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
)

// Timeout bounds every wait in a test. It is far longer than any expected duration.
const Timeout = 30 * time.Second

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
	pool := link.NewPool(authority.NewClientTLS())
	t.Cleanup(pool.Close)
	return pool
}

// Proxy is a TCP proxy with a fixed address. It closes new connections while its backend refuses them.
type Proxy struct {
	listener net.Listener
	mutex    sync.Mutex
	backend  string
	// running is closed unless the proxy is paused.
	running chan struct{}
}

// NewProxy returns a proxy without a backend, which is closed with the test.
func NewProxy(t testing.TB) *Proxy {
	p := &Proxy{listener: listenOnLoopback(t), running: make(chan struct{})}
	close(p.running)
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

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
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

// Pause holds all bytes and closes, in both directions, until Resume.
func (p *Proxy) Pause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.running = make(chan struct{})
}

// Resume ends a Pause.
func (p *Proxy) Resume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.running)
}

func (p *Proxy) getState() (backend string, running <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.backend, p.running
}

func (p *Proxy) relayConnection(ctx context.Context, client net.Conn) {
	address, _ := p.getState()
	backend, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		_ = client.Close()
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var waitGroup sync.WaitGroup
	for _, pair := range [][2]net.Conn{{client, backend}, {backend, client}} {
		waitGroup.Go(func() {
			defer cancel()
			p.copyBytes(ctx, pair[0], pair[1])
		})
	}
	<-ctx.Done()
	_, _ = client.Close(), backend.Close()
	waitGroup.Wait()
}

func (p *Proxy) copyBytes(ctx context.Context, destination, source net.Conn) {
	buffer := make([]byte, 16<<10)
	for {
		byteCount, readError := source.Read(buffer)
		_, running := p.getState()
		select {
		case <-running:
		case <-ctx.Done():
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readError != nil {
			return
		}
	}
}

// Serve runs serve on a new backend of the proxy until the returned function is called or the test ends.
func (p *Proxy) Serve(t testing.TB, serve func(context.Context, net.Listener) error) (stop func()) {
	listener := listenOnLoopback(t)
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
