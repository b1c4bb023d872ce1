package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	poolIdleTimeout = 3 * time.Second
	poolDialTimeout = 3 * time.Second
	// The delay between failed dials doubles within these limits.
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// probeWait is how long after its start calls wait for a dial of an address that is known to be down.
	probeWait = 250 * time.Millisecond
)

var errPoolClosed = newTransportError("connection pool is closed: %w", net.ErrClosed)

// Pool keeps one connection to each server that is called.
type Pool struct {
	// DialSocket is as in Options. It must be set before the first call.
	DialSocket func(ctx context.Context, address string) (net.Conn, error)
	// RestrictCalls, if set, may return a check for a new connection. A call that fails it is not sent, as if the server
	// were unreachable. It must be set before the first call.
	RestrictCalls func(tls.ConnectionState) func(Request) error

	config                   *tls.Config
	idleTimeout, dialTimeout time.Duration
	ctx                      context.Context
	cancel                   context.CancelFunc
	tasks                    sync.WaitGroup

	// mu guards endpoints and their fields, and orders additions to tasks before Close.
	mu        sync.RWMutex
	endpoints map[string]*endpoint
}

// endpoint is the Caller of one address.
type endpoint struct {
	pool    *Pool
	address string
	conn    *pooledConn
	// dialDone is not nil during a dial.
	dialDone      chan struct{}
	dialStartedAt time.Time
	// downError is not nil from a failed dial or an idle timeout until the next successful dial.
	downError   error
	redialAt    time.Time
	redialDelay time.Duration
}

type pooledConn struct {
	*Conn
	// checkCall is nil, or a result of Pool.RestrictCalls.
	checkCall func(Request) error
}

// NewPool returns an empty pool whose connections use config.
func NewPool(config *tls.Config) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	return &Pool{
		config:      config,
		idleTimeout: poolIdleTimeout,
		dialTimeout: poolDialTimeout,
		ctx:         ctx,
		cancel:      cancel,
		endpoints:   make(map[string]*endpoint),
	}
}

// Get returns the Caller of an address, which dials when it has no connection. It never retries a call.
// While the address is known to be down, calls fail within 250 ms and trigger further dials.
func (p *Pool) Get(address string) Caller {
	p.mu.RLock()
	existing := p.endpoints[address]
	p.mu.RUnlock()
	if existing != nil {
		return existing
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.endpoints[address] == nil {
		p.endpoints[address] = &endpoint{pool: p, address: address}
	}
	return p.endpoints[address]
}

// Close closes every connection and waits for the pool's goroutines. Later calls fail.
func (p *Pool) Close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.tasks.Wait()
}

func (e *endpoint) Call(ctx context.Context, request Request) (Response, error) {
	e.pool.mu.RLock()
	conn := e.conn
	e.pool.mu.RUnlock()
	if conn == nil || conn.Err() != nil {
		var err error
		if conn, err = e.waitForConn(ctx, request.Interrupt); err != nil {
			return Response{}, noConnectionError{err}
		}
	}
	if conn.checkCall != nil {
		if err := conn.checkCall(request); err != nil {
			return Response{}, noConnectionError{newTransportError("call %s: %w", e.address, err)}
		}
	}
	return conn.Call(ctx, request)
}

func (e *endpoint) waitForConn(ctx context.Context, interrupt <-chan struct{}) (*pooledConn, error) {
	if dialDone, probeTimeout := e.startDial(); dialDone != nil {
		select {
		case <-dialDone:
		case <-probeTimeout:
		case <-ctx.Done():
			return nil, newContextError(ctx)
		case <-interrupt:
			return nil, ErrInterrupted
		}
	}
	e.pool.mu.RLock()
	defer e.pool.mu.RUnlock()
	switch {
	case e.pool.ctx.Err() != nil:
		return nil, errPoolClosed
	case e.downError != nil:
		return nil, e.downError
	}
	return e.conn, nil
}

// startDial starts a dial if one is needed and due. It returns nil channels when there is no dial to wait for;
// e then has a connection or a downError, unless the pool is closed.
func (e *endpoint) startDial() (dialDone <-chan struct{}, probeTimeout <-chan time.Time) {
	e.pool.mu.Lock()
	defer e.pool.mu.Unlock()
	if e.pool.ctx.Err() != nil || e.conn != nil && e.conn.Err() == nil {
		return nil, nil
	}
	if e.dialDone == nil {
		if time.Now().Before(e.redialAt) {
			return nil, nil
		}
		if e.conn != nil {
			if _, isIdle := errors.AsType[idleError](e.conn.Err()); isIdle {
				e.downError = e.conn.Err()
			}
		}
		e.dialDone, e.dialStartedAt = make(chan struct{}), time.Now()
		e.pool.tasks.Go(e.runConn)
	}
	if e.downError != nil {
		probeTimeout = time.After(probeWait - time.Since(e.dialStartedAt))
	}
	return e.dialDone, probeTimeout
}

// runConn dials, publishes the result, and reads from the connection until it closes.
func (e *endpoint) runConn() {
	pool := e.pool
	ctx, cancel := context.WithTimeout(pool.ctx, pool.dialTimeout)
	conn, err := connect(ctx, e.address, pool.config, Options{IdleTimeout: pool.idleTimeout, DialSocket: pool.DialSocket})
	cancel()

	pool.mu.Lock()
	e.conn, e.downError = nil, err
	if err == nil {
		e.conn, e.redialDelay = &pooledConn{Conn: conn}, 0
		if pool.RestrictCalls != nil {
			e.conn.checkCall = pool.RestrictCalls(conn.GetTLSState())
		}
	} else {
		e.redialDelay = min(max(2*e.redialDelay, minRedialDelay), maxRedialDelay)
		e.redialAt = time.Now().Add(e.redialDelay)
	}
	close(e.dialDone)
	e.dialDone = nil
	pool.mu.Unlock()

	if err == nil {
		defer context.AfterFunc(pool.ctx, func() { _ = conn.Close() })()
		conn.run()
	}
}
