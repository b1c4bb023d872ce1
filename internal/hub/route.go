package hub

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/link"
)

// Route returns a caller for the peer. It uses this gateway's connection if there is one, and another gateway's if
// there is none or it breaks. A peer that reports that it is not serving is still called.
func (h *Hub) Route(peerID uint64) link.Caller { return route{hub: h, peerID: peerID} }

// GetOwnerGateway returns the responsive gateway that ranks first for key, or nil if that is this one.
func (h *Hub) GetOwnerGateway(key uint64) link.Caller { return h.view.GetOwnerGateway(key) }

type route struct {
	hub    *Hub
	peerID uint64
}

func (r route) Call(ctx context.Context, request link.Request) (link.Response, error) {
	h := r.hub
	request.Target = 0
	s := h.getSession(r.peerID)
	switch {
	case s == nil:
		return h.view.CallPeer(ctx, r.peerID, request)
	case s.isOverdue.Load():
		// The path between this gateway and the peer may be broken while another gateway's path works.
		response, err := h.view.CallPeer(ctx, r.peerID, request)
		if link.GetCode(err) != link.CodeUnavailable || ctx.Err() != nil {
			return response, err
		}
		return s.conn.Call(ctx, request)
	}
	response, err := s.conn.Call(ctx, request)
	if !link.IsTransportError(err) {
		return response, err
	}
	if replacement := h.getSession(r.peerID); replacement != nil && replacement != s {
		return replacement.conn.Call(ctx, request)
	}
	return h.view.CallPeer(ctx, r.peerID, request)
}

// forwardRequest sends a server's request to a peer of this gateway. It never uses another gateway.
func (h *Hub) forwardRequest(ctx context.Context, request link.Request) (link.Response, error) {
	s := h.getSession(request.Target)
	if s == nil {
		return link.Response{}, link.Errorf(link.CodeUnavailable,
			"peer %016x has no link to gateway %s", request.Target, h.config.AdvertiseAddress)
	}
	request.Target = 0
	return s.conn.Call(ctx, request)
}
