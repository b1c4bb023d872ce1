package hub

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A probe of a route pings the peer only after a silence in which its uplink could have sent link.QuietBytes, within
// these limits. The upper one leaves time to change routes before a fetch times out.
const (
	minQuietTime = 100 * time.Millisecond
	maxQuietTime = time.Second
)

// peerConn is a peer's admitted connection: that of a session, or a data link.
type peerConn struct {
	conn      *link.Conn
	route     *presence.RouteMonitor
	principal identity.Principal
	bootID    uint64
	quietTime time.Duration
}

func newPeerConn(conn *link.Conn, principal identity.Principal, bootID uint64, spec *wire.PeerSpec) *peerConn {
	return &peerConn{conn: conn, principal: principal, bootID: bootID, quietTime: computeQuietTime(spec.GetUplinkBytesPerSecond())}
}

// Route returns a caller for the peer; see presence.View.Route. A peer that reports that it is not serving is still called.
func (h *Hub) Route(peerID uint64) link.Caller { return h.view.Route(peerID) }

// GetOwnerGateway returns the usable gateway that ranks first for key, or nil if that is this one; see
// presence.View.GetOwnerGateway.
func (h *Hub) GetOwnerGateway(key uint64) link.Caller {
	h.view.RecordActivity()
	return h.view.GetOwnerGateway(key)
}

// IsSlow returns whether this gateway's network or CPU delays it much more than the other gateways. It is never true
// for all of them. The gateway measures that only for some seconds after a call of IsSlow or GetOwnerGateway.
func (h *Hub) IsSlow() bool {
	h.view.RecordActivity()
	return h.view.IsSlow()
}

// ConfirmSilence reports whether the peer's session, here or at another gateway, passes link.Conn.ConfirmSilence. A data
// link is not asked, because without heartbeats TCP's estimate of its round trip can be old.
func (h *Hub) ConfirmSilence(ctx context.Context, peerID uint64) bool {
	if s := h.getSession(peerID); s != nil {
		return s.conn.ConfirmSilence(ctx)
	}
	_, err := wire.ConfirmSilence.Call(ctx, h.view.RouteThroughAllRelays(peerID), nil)
	return err == nil
}

func (h *Hub) getDirectRoute(peerID uint64) (route *presence.RouteMonitor, isOverdue bool) {
	if s := h.getSession(peerID); s != nil {
		return s.route, s.isOverdue.Load()
	}
	if l := h.dataLinks.getLink(peerID); l != nil {
		return l.route, false
	}
	return nil, false
}

// getPeerConn returns the connection that getDirectRoute uses, or nil.
func (h *Hub) getPeerConn(peerID uint64) *peerConn {
	if s := h.getSession(peerID); s != nil {
		return s.peerConn
	}
	return h.dataLinks.getLink(peerID)
}

// forwardRequest sends a server's request to a peer of this gateway. It never uses another gateway.
func (h *Hub) forwardRequest(ctx context.Context, request link.Request) (link.Response, error) {
	s := h.getSession(request.Target)
	if s == nil {
		return link.Response{}, presence.NewNoSessionError(request.Target, h.config.AdvertiseAddress)
	}
	if request.Method == wire.ConfirmSilence.ID {
		if !s.conn.ConfirmSilence(ctx) {
			return link.Response{}, link.Errorf(link.CodeConflict, "the session of peer %016x is not silent", request.Target)
		}
		return link.Response{}, nil
	}
	response, err := s.Call(ctx, request)
	h.metrics.relayedBytes.Add(float64(len(request.Payload) + len(response.Payload)))
	return response, err
}

// Call sends request to the peer. It answers wire.Probe itself, as soon as the link is known to deliver bytes, because
// a busy peer's answer would wait behind the data in its socket.
func (c *peerConn) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if request.Method != wire.Probe.ID {
		request.Target = 0
		return c.conn.Call(ctx, request)
	}
	if c.conn.GetIdleTime() < c.quietTime {
		return link.Response{}, nil
	}
	return link.Response{}, c.conn.Ping(ctx)
}

func computeQuietTime(bytesPerSecond int64) time.Duration {
	if bytesPerSecond <= 0 {
		return minQuietTime
	}
	return min(max(link.QuietBytes*time.Second/time.Duration(bytesPerSecond), minQuietTime), maxQuietTime)
}
