package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func newTestPool(t *testing.T) *Pool {
	pool := NewPool(testAuthority.NewClientTLS())
	pool.dialTimeout, pool.idleTimeout = testTimeout, testTimeout
	t.Cleanup(pool.Close)
	return pool
}

func TestPoolSharesOneConnectionAndRedials(t *testing.T) {
	var isDown atomic.Bool
	opened := make(chan *Conn, 16)
	listener := listenOn(t, "127.0.0.1:0")
	serveOn(t, listener, func(tls.ConnectionState) (Options, error) {
		if isDown.Load() {
			return Options{}, Errorf(CodeUnavailable, "stopping")
		}
		return Options{Handler: echoHandler, OnOpen: func(conn *Conn) { opened <- conn }}, nil
	})
	pool := newTestPool(t)
	call := func() error {
		_, err := pool.Get(listener.Addr().String()).Call(t.Context(), Request{})
		return err
	}
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			if err := call(); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if len(opened) != 1 {
		t.Fatalf("pool opened %d connections; expected 1", len(opened))
	}

	isDown.Store(true)
	testutil.RequireNoError(t, (<-opened).Close())
	requireCode(t, call(), CodeUnavailable)
	isDown.Store(false)
	waitUntil(t, "the pool has redialed", func() bool { return call() == nil })

	pool.Close()
	if err := call(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("call on a closed pool returned %v", err)
	}
}

func TestPoolDoesNotWaitForAddressKnownToBeDown(t *testing.T) {
	listener := listenOn(t, "127.0.0.1:0") // Like a paused server, it completes no handshake until it is served.
	pool := newTestPool(t)
	pool.dialTimeout = 10 * time.Millisecond
	caller := pool.Get(listener.Addr().String())
	if _, err := caller.Call(t.Context(), Request{}); !IsTransportError(err) {
		t.Fatalf("first call returned %v", err)
	}

	pool.dialTimeout = testTimeout
	time.Sleep(minRedialDelay)
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout-time.Second)
	defer cancel()
	if _, err := caller.Call(ctx, Request{}); !IsTransportError(err) {
		t.Fatalf("second call waited for the dial and returned %v", err)
	}

	serveOn(t, listener, acceptWith(Options{Handler: echoHandler}))
	waitUntil(t, "the pool has connected", func() bool {
		_, err := caller.Call(t.Context(), Request{})
		return err == nil
	})
}
