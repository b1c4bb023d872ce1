package workload

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// readsPerConnection is the mean number of reads after which a visitor leaves.
	readsPerConnection = 20
	// Browsers open this many HTTP/1.1 connections to a host, and accept HTTP/2 frames of this size.
	browserConnectionCount, browserFrameBytes = 6, 16 << 10
)

// connection is a browser's connection to one gateway. Over HTTP/1.1 it has up to browserConnectionCount sockets.
type connection struct {
	gatewayIndex int
	transport    *countingTransport
}

// visitor is a browser that makes one read, or loads one page, at a time. It is safe for concurrent use.
type visitor struct {
	pool *visitorPool

	mutex   sync.Mutex
	current *connection
}

// visitorPool holds the idle visitors of one phase. It is safe for concurrent use.
type visitorPool struct {
	client          *Client
	usesHTTP2       bool
	connectionCount atomic.Uint64

	mutex sync.Mutex
	// Links have their own port, so idleByLink separates their visitors from the others. Each queue is oldest first.
	idleByLink map[bool][]*visitor
}

// openConnection assigns the healthy gateways in turn, as a balancer does, apart from excludedIndex.
func (p *visitorPool) openConnection(excludedIndex int) *connection {
	number := p.connectionCount.Add(1)
	dialer := &net.Dialer{Timeout: dialTimeout}
	if p.client.options.HasVisitorAddresses {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(number), byte(number>>8), 2)}
	}
	transport := p.client.newTransport(dialer)
	transport.MaxConnsPerHost = browserConnectionCount
	if p.usesHTTP2 {
		transport.MaxConnsPerHost, transport.ForceAttemptHTTP2 = 1, true
		transport.HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true, MaxReadFrameSize: browserFrameBytes}
	}
	return &connection{p.client.selectGateway(number, excludedIndex), transport}
}

func (p *visitorPool) newVisitor() *visitor {
	return &visitor{pool: p, current: p.openConnection(noGateway)}
}

// acquireVisitor returns an idle visitor of a healthy gateway, or else a new one.
func (p *visitorPool) acquireVisitor(addressing Addressing) *visitor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for isByLink := addressing == ByLink; len(p.idleByLink[isByLink]) > 0; {
		v := p.idleByLink[isByLink][0]
		p.idleByLink[isByLink] = p.idleByLink[isByLink][1:]
		if !p.client.isUnhealthy[v.current.gatewayIndex].Load() {
			return v
		}
		v.close()
	}
	return p.newVisitor()
}

// releaseVisitor follows the last response of request.
func (p *visitorPool) releaseVisitor(v *visitor, request Request) {
	if request.endsVisit {
		v.close()
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isByLink := request.Addressing == ByLink
	p.idleByLink[isByLink] = append(p.idleByLink[isByLink], v)
}

func (p *visitorPool) close() {
	for _, visitors := range p.idleByLink {
		for _, v := range visitors {
			v.close()
		}
	}
}

func (v *visitor) close() { v.getConnection(nil).transport.CloseIdleConnections() }

// getConnection first moves the visitor to another gateway if its connection is broken, which may be nil.
func (v *visitor) getConnection(broken *connection) *connection {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.current == broken {
		broken.transport.CloseIdleConnections()
		v.current = v.pool.openConnection(broken.gatewayIndex)
	}
	return v.current
}

// callGateway calls send with the visitor's connection, and if that breaks, once more with one to another gateway.
func (v *visitor) callGateway(ctx context.Context, send func(c *connection, isRetry bool) error) error {
	first := v.getConnection(nil)
	err := send(first, false)
	if err != nil && ctx.Err() == nil && classifyError(err) == causeConnection {
		return send(v.getConnection(first), true)
	}
	return err
}

func (c *Client) newTransport(dialer *net.Dialer) *countingTransport {
	const idleTimeout = 20 * time.Second
	return &countingTransport{client: c, Transport: http.Transport{
		DialContext: addHandshakeDelay(dialer), TLSClientConfig: c.options.TLS.Clone(), MaxIdleConnsPerHost: 256, IdleConnTimeout: idleTimeout, DisableCompression: true,
	}}
}
