package hub

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/presence"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// A probe of a route pings the peer only after a silence in which its uplink could have sent link.QuietBytes, within
// these limits. The upper one leaves time to change routes before a fetch times out.
const (
	minQuietTime = 100 * time.Millisecond
	maxQuietTime = time.Second
)

// Route returns a caller for the peer; see presence.View.Route. A peer that reports that it is not serving is still called.
func (h *Hub) Route(peerID uint64) link.Caller { return h.view.Route(peerID) }

// RouteData is Route for the bytes of files.
func (h *Hub) RouteData(peerID uint64) link.Caller { return h.view.Route(peerID) }

// GetOwnerGateway returns the responsive gateway that ranks first for key, or nil if that is this one.
func (h *Hub) GetOwnerGateway(key uint64) link.Caller { return h.view.GetOwnerGateway(key) }

func (h *Hub) getDirectRoute(peerID uint64) (route *presence.RouteMonitor, isOverdue bool) {
	if s := h.getSession(peerID); s != nil {
		return s.route, s.isOverdue.Load()
	}
	return nil, false
}

// forwardRequest sends a server's request to a peer of this gateway. It never uses another gateway.
func (h *Hub) forwardRequest(ctx context.Context, request link.Request) (link.Response, error) {
	s := h.getSession(request.Target)
	if s == nil {
		return link.Response{}, link.Errorf(link.CodeUnavailable,
			"peer %016x has no link to gateway %s", request.Target, h.config.AdvertiseAddress)
	}
	return s.Call(ctx, request)
}

// Call sends request to the peer. It answers wire.Probe itself, as soon as the link is known to deliver bytes, because
// a busy peer's answer would wait behind the data in its socket.
func (s *session) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if request.Method != wire.Probe.ID {
		request.Target = 0
		return s.conn.Call(ctx, request)
	}
	if s.conn.GetIdleTime() < s.getQuietTime() {
		return link.Response{}, nil
	}
	return link.Response{}, s.conn.Ping(ctx)
}

func (s *session) getQuietTime() time.Duration {
	bytesPerSecond := s.presence.Load().Spec.GetUplinkBytesPerSecond()
	if bytesPerSecond <= 0 {
		return minQuietTime
	}
	return min(max(link.QuietBytes*time.Second/time.Duration(bytesPerSecond), minQuietTime), maxQuietTime)
}
