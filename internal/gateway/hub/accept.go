package hub

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxAnonymousMessageSize = 16 << 10
	// maxPeerMessageSize also limits a peer's responses: a read of wire.PartSize, or the inventory of one shard.
	maxPeerMessageSize = 4 << 20
	// maxPeerRequestSize limits Enroll and Hello. The link refuses a larger request before it buffers it.
	maxPeerRequestSize = 16 << 10
	maxPeerRequests    = 2
	// maxPendingConnections limits the connections that wait for a Hello.
	maxPendingConnections = 1 << 14
	// serverIdleTimeout releases the connection of a server that vanished.
	serverIdleTimeout = 30 * time.Second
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
		if compat.IsOutdated(state) {
			return link.Options{Handler: &outdatedHandler{serverHandler{hub: h}}, IdleTimeout: serverIdleTimeout}, nil
		}
		return link.Options{Handler: &serverHandler{hub: h}, IdleTimeout: serverIdleTimeout, TakeOver: h.config.ServerProtocols[state.ServerName]}, nil
	}
	if h.pendingCount.Load() >= maxPendingConnections {
		return link.Options{}, link.Errorf(link.CodeOverloaded,
			"gateway %s has %d connections without a Hello", h.config.AdvertiseAddress, maxPendingConnections)
	}
	handler := &peerHandler{hub: h, principal: principal, admissionResult: make(chan bool, 1)}
	options := link.Options{
		Handler:               handler,
		MaxMessageSize:        maxAnonymousMessageSize,
		MaxConcurrentRequests: maxPeerRequests,
		MaxRequestBytes:       maxPeerRequestSize,
		SendDelay:             h.config.PeerSendDelay,
		OnOpen: func(conn *link.Conn) {
			h.pendingCount.Add(1)
			h.waitGroup.Go(func() { handler.waitForHello(conn) })
		},
	}
	if principal.Role == identity.RolePeer {
		options.MaxMessageSize = maxPeerMessageSize
	}
	return options, nil
}

// peerHandler serves one connection of a peer, or of a client without a certificate.
type peerHandler struct {
	hub       *Hub
	principal identity.Principal
	// admissionResult receives true when the connection is admitted, and false when it is refused. The first
	// value counts.
	admissionResult chan bool
}

// waitForHello closes conn unless it becomes a session or a data link within the hello timeout.
func (p *peerHandler) waitForHello(conn *link.Conn) {
	defer p.hub.pendingCount.Add(-1)
	timer := time.NewTimer(p.hub.timeouts.hello)
	defer timer.Stop()
	for result := p.admissionResult; ; result = nil {
		select {
		case <-conn.Done():
			return
		case <-timer.C:
			_ = conn.Close()
			return
		case isAdmitted := <-result:
			if isAdmitted {
				return
			}
			timer.Reset(refusalDelay)
		}
	}
}

func (p *peerHandler) reportAdmission(isAdmitted bool) {
	select {
	case p.admissionResult <- isAdmitted:
	default:
	}
}

func (p *peerHandler) Call(ctx context.Context, request link.Request) (link.Response, error) {
	response, err := p.dispatchRequest(ctx, request)
	if code := link.GetCode(err); code == link.CodeDenied || code == link.CodeConflict {
		p.reportAdmission(false)
	} else if err == nil && isAdmissionMethod(request.Method) {
		p.reportAdmission(true)
	}
	return response, err
}

func (p *peerHandler) dispatchRequest(ctx context.Context, request link.Request) (link.Response, error) {
	if request.Method == wire.ReadArchive.ID && p.principal.Role == identity.RolePeer && p.hub.getSession(p.principal.PeerID) != nil {
		return p.hub.config.ServerMux.Call(ctx, request)
	}
	isAllowed := request.Method == wire.Enroll.ID ||
		(isAdmissionMethod(request.Method) || request.Method == wire.GetReachability.ID) && p.principal.Role == identity.RolePeer
	if !isAllowed || request.Target != 0 {
		return link.Response{}, link.Errorf(link.CodeDenied,
			"method %d with target %016x is not allowed on this connection", request.Method, request.Target)
	}
	if request.Method == wire.GetReachability.ID {
		return p.hub.config.ServerMux.Call(ctx, request)
	}
	// A connection makes one or two of these calls, so its mux is not kept.
	mux := link.NewMux()
	wire.Enroll.Handle(mux, p.enrollPeer)
	wire.Hello.Handle(mux, p.admitPeer)
	wire.OpenDataLink.Handle(mux, p.admitDataLink)
	return mux.Call(ctx, request)
}

func isAdmissionMethod(method uint16) bool {
	return method == wire.Hello.ID || method == wire.OpenDataLink.ID
}

// noKeepaliveListener disables TCP keepalives, which every idle data link would send. All links have timeouts of their own.
type noKeepaliveListener struct{ net.Listener }

func (l noKeepaliveListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlive(false) // A failure costs only idle packets.
	}
	return socket, err
}
