package presence

import (
	"context"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/liveness"
)

// Route returns a caller for the peer. Each call tries, until one returns anything but CodeUnavailable:
//
//  1. the responsive gateways that list the peer;
//  2. its responsive home gateways, because presence lags;
//  3. the unresponsive ones of both kinds, except a home gateway that would block after another has responded.
//
// In steps 1 and 2 a call moves on as soon as its gateway becomes unresponsive, so it may reach the peer twice.
func (v *View) Route(peerID uint64) link.Caller { return route{view: v, peerID: peerID} }

type route struct {
	view   *View
	peerID uint64
}

func (r route) Call(ctx context.Context, request link.Request) (link.Response, error) {
	return r.view.CallPeer(ctx, r.peerID, request)
}

// CallPeer is Route(peerID).Call(ctx, request).
func (v *View) CallPeer(ctx context.Context, peerID uint64, request link.Request) (link.Response, error) {
	if peerID == 0 {
		return link.Response{}, link.Errorf(link.CodeInvalid, "peer ID is 0; expected a nonzero ID")
	}
	request.Target = peerID
	var candidateBuffer, deferredBuffer [4]*gateway
	candidates, linkedCount := v.appendCandidates(candidateBuffer[:0], peerID)
	deferred := deferredBuffer[:0]
	var lastError error
	hasResponse := false
	for _, candidate := range candidates {
		if !candidate.monitor.IsResponsive() {
			deferred = append(deferred, candidate)
			continue
		}
		// Cancelling a call through the only gateway would gain nothing.
		call := candidate.monitor.CallUntilStall
		if len(candidates) == 1 {
			call = candidate.monitor.Call
		}
		response, err := call(ctx, request)
		if link.GetCode(err) != link.CodeUnavailable || ctx.Err() != nil {
			return response, err
		}
		if liveness.IsResponse(err) {
			hasResponse = true
		} else {
			deferred = append(deferred, candidate)
		}
		lastError = err
	}
	for _, candidate := range deferred {
		if hasResponse && candidate.monitor.IsProbeLate() && !slices.Contains(candidates[:linkedCount], candidate) {
			continue
		}
		response, err := candidate.monitor.Call(ctx, request)
		if link.GetCode(err) != link.CodeUnavailable || ctx.Err() != nil {
			return response, err
		}
		lastError = err
	}
	if lastError == nil {
		lastError = link.Errorf(link.CodeUnavailable, "peer %016x has no link to a gateway", peerID)
	}
	return link.Response{}, lastError
}

// appendCandidates appends the linkedCount gateways that list the peer, then its other home gateways.
func (v *View) appendCandidates(candidates []*gateway, peerID uint64) (_ []*gateway, linkedCount int) {
	for _, candidate := range v.getLinks(peerID) {
		if candidate.gateway.address == v.localAddress {
			continue
		}
		candidates = append(candidates, candidate.gateway)
		if last := len(candidates) - 1; last > 0 && isPreferred(peerID, candidates[last], candidates[0]) {
			candidates[0], candidates[last] = candidates[last], candidates[0]
		}
	}
	linkedCount = len(candidates)
	for _, home := range selectHomeGateways(peerID, *v.gateways.Load()) {
		if home != nil && home.address != v.localAddress && !slices.Contains(candidates, home) {
			candidates = append(candidates, home)
		}
	}
	return candidates, linkedCount
}

// isPreferred orders gateways by responsiveness, then by rank, which spreads the peers evenly.
func isPreferred(peerID uint64, candidate, other *gateway) bool {
	if isResponsive := candidate.monitor.IsResponsive(); isResponsive != other.monitor.IsResponsive() {
		return isResponsive
	}
	return computeScore(peerID, candidate.addressHash) > computeScore(peerID, other.addressHash)
}
