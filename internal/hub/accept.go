package hub

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	maxAnonymousMessageSize = 16 << 10
	// maxPeerMessageSize also limits a peer's responses: a read of wire.PartSize, or the inventory of one shard.
	maxPeerMessageSize = 4 << 20
	// maxPeerRequestSize limits Enroll and Hello.
	maxPeerRequestSize = 16 << 10
	maxPeerRequests    = 2
	// maxPendingConnections limits the connections accepted within the hello timeout that have no session.
	maxPendingConnections = 1 << 16
	// refusalDelay lets the response to a refused request leave before its connection is closed.
	refusalDelay = time.Second
)

// acceptConnection chooses a connection's handler and limits from its certificate.
func (h *Hub) acceptConnection(state tls.ConnectionState) (link.Options, error) {
	principal, err := h.config.Authority.Identify(state)
	if err != nil {
		return link.Options{}, err
	}
	if principal.Role == identity.RoleServer {
		return link.Options{Handler: &serverHandler{hub: h}, IdleTimeout: serverIdleTimeout}, nil
	}
	options := link.Options{
		Handler:               &peerHandler{hub: h, principal: principal},
		MaxMessageSize:        maxAnonymousMessageSize,
		MaxConcurrentRequests: maxPeerRequests,
	}
	if principal.Role == identity.RolePeer {
		options.MaxMessageSize = maxPeerMessageSize
	}
	return options, nil
}

// serverIdleTimeout releases the connection of a server that vanished.
const serverIdleTimeout = 30 * time.Second

// serverHandler serves one connection of a gateway, a coordinator or an operator.
type serverHandler struct {
	hub          *Hub
	firstRequest sync.Once
}

func (s *serverHandler) Call(ctx context.Context, request link.Request) (link.Response, error) {
	s.firstRequest.Do(func() { s.hub.pending.release(link.GetConn(ctx).RemoteAddr()) })
	switch {
	case request.Target != 0:
		return s.hub.forwardRequest(ctx, request)
	case request.Method == wire.Probe.ID:
		return link.Response{}, nil
	case request.Method == wire.WatchPresence.ID:
		return s.hub.serverMux.Call(ctx, request)
	}
	return s.hub.config.ServerMux.Call(ctx, request)
}

// peerHandler serves one connection of a peer, or of a client without a certificate.
type peerHandler struct {
	hub       *Hub
	principal identity.Principal
}

func (p *peerHandler) Call(ctx context.Context, request link.Request) (link.Response, error) {
	response, err := p.dispatchRequest(ctx, request)
	if code := link.GetCode(err); code == link.CodeDenied || code == link.CodeConflict {
		p.hub.pending.shortenTimeout(link.GetConn(ctx).RemoteAddr(), refusalDelay)
	}
	return response, err
}

func (p *peerHandler) dispatchRequest(ctx context.Context, request link.Request) (link.Response, error) {
	isAllowed := request.Method == wire.Enroll.ID || request.Method == wire.Hello.ID && p.principal.Role == identity.RolePeer
	if !isAllowed || request.Target != 0 {
		return link.Response{}, link.Errorf(link.CodeDenied,
			"method %d with target %016x is not allowed on this connection", request.Method, request.Target)
	}
	if size := len(request.Header) + len(request.Payload); size > maxPeerRequestSize {
		return link.Response{}, link.Errorf(link.CodeInvalid, "request has %d bytes; the limit is %d", size, maxPeerRequestSize)
	}
	// A connection makes one or two of these calls, so its mux is not kept.
	mux := link.NewMux()
	wire.Enroll.Handle(mux, p.enrollPeer)
	wire.Hello.Handle(mux, p.admitPeer)
	return mux.Call(ctx, request)
}

// trackingListener registers every accepted connection as pending.
type trackingListener struct {
	net.Listener
	pending *pendingConnections
	timeout time.Duration
}

func (l *trackingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.pending.add(conn, l.timeout) {
			return conn, err
		}
		_ = conn.Close()
	}
}

// pendingConnections closes each connection that is not released within its timeout.
type pendingConnections struct {
	mutex sync.Mutex
	// connections is keyed by remote address.
	connections map[string]*pendingConnection
}

type pendingConnection struct {
	conn     net.Conn
	timer    *time.Timer
	deadline time.Time
}

// add returns false when maxPendingConnections are pending.
func (p *pendingConnections) add(conn net.Conn, timeout time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.connections) >= maxPendingConnections {
		return false
	}
	if p.connections == nil {
		p.connections = make(map[string]*pendingConnection)
	}
	key := conn.RemoteAddr().String()
	entry := &pendingConnection{conn: conn, deadline: time.Now().Add(timeout)}
	entry.timer = time.AfterFunc(timeout, func() {
		_ = conn.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.connections[key] == entry {
			delete(p.connections, key)
		}
	})
	p.connections[key] = entry
	return true
}

func (p *pendingConnections) release(remoteAddress net.Addr) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key := remoteAddress.String()
	if entry := p.connections[key]; entry != nil {
		entry.timer.Stop()
		delete(p.connections, key)
	}
}

func (p *pendingConnections) shortenTimeout(remoteAddress net.Addr, timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry := p.connections[remoteAddress.String()]; entry != nil && time.Until(entry.deadline) > timeout {
		entry.deadline = time.Now().Add(timeout)
		entry.timer.Reset(timeout)
	}
}

func (p *pendingConnections) closeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.connections {
		entry.timer.Stop()
		_ = entry.conn.Close()
	}
	clear(p.connections)
}
