package presence

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// maxInterruptions is how often a call leaves a stalled route. It then stays on its route, so that false positives
// cannot fail it.
const maxInterruptions = 3

// Route returns a caller for the peer. Each call tries, until one returns anything but CodeUnavailable:
//
//  1. the local gateway's own link, unless it is stalled or overdue;
//  2. the responsive routes through the gateways that list the peer;
//  3. those through its home gateways, because presence lags;
//  4. the unresponsive ones of both kinds, except a home gateway that would block after another has responded;
//  5. the link that step 1 skipped.
//
// A call starts again when its route stalls (see RouteMonitor), so it may reach the peer more than once.
func (v *View) Route(peerID uint64) link.Caller { return peerCaller{view: v, peerID: peerID} }

// RouteThroughAllRelays returns a caller that sends each request through all of the peer's other gateways at once, and
// returns the first result that is not CodeUnavailable. It is for small requests that must not wait for stall detection.
func (v *View) RouteThroughAllRelays(peerID uint64) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		type result struct {
			response link.Response
			err      error
		}
		request.Target = peerID
		routes, _ := v.appendRelayedRoutes(nil, peerID)
		results := make(chan result, len(routes))
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, route := range routes {
			calls.Go(func() {
				response, err := route.relay.caller.Call(ctx, request)
				results <- result{response, err}
			})
		}
		last := result{err: newNoLinkError(peerID)}
		for range routes {
			if last = <-results; link.GetCode(last.err) != link.CodeUnavailable {
				break
			}
		}
		return last.response, last.err
	})
}

func newNoLinkError(peerID uint64) error {
	return link.Errorf(link.CodeUnavailable, "peer %016x has no link to a gateway", peerID)
}

type peerCaller struct {
	view   *View
	peerID uint64
}

// peerCall is the state of one call.
type peerCall struct {
	peerCaller
	interruptionCount int
	// mayBeSent is set by any attempt that can have reached the peer.
	mayBeSent bool
}

func (c peerCaller) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if c.peerID == 0 {
		return link.Response{}, link.Errorf(link.CodeInvalid, "peer ID is 0; expected a nonzero ID")
	}
	request.Target = c.peerID
	call := peerCall{peerCaller: c}
	for ; ; call.interruptionCount++ {
		response, err := call.tryRoutes(ctx, request)
		if !errors.Is(err, link.ErrInterrupted) || call.interruptionCount == maxInterruptions {
			if err != nil && !call.mayBeSent {
				err = unsentError{err}
			}
			return response, err
		}
	}
}

func (c *peerCall) tryRoutes(ctx context.Context, request link.Request) (link.Response, error) {
	direct, isOverdue := c.view.getDirectRoute(c.peerID)
	switch {
	case direct == nil:
		return c.tryRelayedRoutes(ctx, request)
	case isOverdue || !direct.isResponsive():
		if response, err := c.tryRelayedRoutes(ctx, request); !shouldTryNextRoute(ctx, err) {
			return response, err
		}
		return c.callRoute(ctx, direct, request)
	}
	response, err := c.callRoute(ctx, direct, request)
	if !link.IsTransportError(err) {
		return response, err
	}
	if replacement, _ := c.view.getDirectRoute(c.peerID); replacement != nil && replacement != direct {
		return c.callRoute(ctx, replacement, request)
	}
	return c.tryRelayedRoutes(ctx, request)
}

func (c *peerCall) tryRelayedRoutes(ctx context.Context, request link.Request) (link.Response, error) {
	var routeBuffer, deferredBuffer [4]*RouteMonitor
	routes, linkedCount := c.view.appendRelayedRoutes(routeBuffer[:0], c.peerID)
	deferred := deferredBuffer[:0]
	var lastError error
	hasResponse := false
	for _, route := range routes {
		if !route.isResponsive() {
			deferred = append(deferred, route)
			continue
		}
		response, err := c.callRoute(ctx, route, request)
		if !shouldTryNextRoute(ctx, err) {
			return response, err
		}
		if liveness.IsResponse(err) {
			hasResponse = true
		} else {
			deferred = append(deferred, route)
		}
		lastError = err
	}
	for _, route := range deferred {
		if hasResponse && route.relay.monitor.IsProbeLate() && !slices.Contains(routes[:linkedCount], route) {
			continue
		}
		response, err := c.callRoute(ctx, route, request)
		if !shouldTryNextRoute(ctx, err) {
			return response, err
		}
		lastError = err
	}
	if lastError == nil {
		lastError = newNoLinkError(c.peerID)
	}
	return link.Response{}, lastError
}

func (c *peerCall) callRoute(ctx context.Context, route *RouteMonitor, request link.Request) (link.Response, error) {
	if interrupt := route.beginCall(); c.interruptionCount < maxInterruptions {
		request.Interrupt = interrupt
	}
	response, err := route.caller.Call(ctx, request)
	route.endCall(err)
	c.mayBeSent = c.mayBeSent || !route.isAttemptUnsent(err)
	return response, err
}

func shouldTryNextRoute(ctx context.Context, err error) bool {
	return link.GetCode(err) == link.CodeUnavailable && ctx.Err() == nil && !errors.Is(err, link.ErrInterrupted)
}

// appendRelayedRoutes appends the routes through the linkedCount gateways that list the peer, then those through its
// other home gateways.
func (v *View) appendRelayedRoutes(routes []*RouteMonitor, peerID uint64) (_ []*RouteMonitor, linkedCount int) {
	for _, candidate := range v.getLinks(peerID) {
		if candidate.gateway.address == v.localAddress {
			continue
		}
		routes = append(routes, candidate.route)
		if last := len(routes) - 1; last > 0 && routes[last].isPreferredTo(routes[0]) {
			routes[0], routes[last] = routes[last], routes[0]
		}
	}
	linkedCount = len(routes)
	for _, home := range selectHomeGateways(peerID, *v.gateways.Load()) {
		if home != nil && home.address != v.localAddress && !slices.ContainsFunc(routes, func(r *RouteMonitor) bool { return r.relay == home }) {
			routes = append(routes, v.getOrCreateRelayedRoute(peerID, home))
		}
	}
	return routes, linkedCount
}

// isPreferredTo orders relayed routes by responsiveness, then by rank, which spreads the peers evenly.
func (m *RouteMonitor) isPreferredTo(other *RouteMonitor) bool {
	if isResponsive := m.isResponsive(); isResponsive != other.isResponsive() {
		return isResponsive
	}
	return owner.ComputeScore(m.peerID, m.relay.id) > owner.ComputeScore(m.peerID, other.relay.id)
}
