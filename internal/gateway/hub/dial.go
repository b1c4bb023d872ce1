package hub

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxDialWait is how long after its start calls wait for a dial, which takes three round trips without loss.
	maxDialWait = 450 * time.Millisecond
	dialTimeout = 15 * time.Second
	// The delay after a failed dial doubles within these limits.
	minRedialDelay = 2 * time.Second
	maxRedialDelay = 2 * time.Minute
	// A call that moves at most maxSmallCallBytes is relayed without a wait. A dial costs the gateways as much CPU time as
	// relaying smallCallsPerDial of those, so it starts only after that many within wire.DataLinkIdleTimeout.
	maxSmallCallBytes = 32 << 10
	smallCallsPerDial = 16
)

// dial is one request to a peer for a data link.
type dial struct {
	linkID, bootID uint64
	// waitDone is closed by endWait, or after maxDialWait.
	waitDone <-chan struct{}
	endWait  context.CancelFunc

	// dataLinkTable.mutex guards the remaining fields. retryAt is zero while the dial is in progress.
	retryAt     time.Time
	redialDelay time.Duration
	// isUnsupported is true if this boot of the peer does not know DialGateway.
	isUnsupported bool
}

// RouteData is Route for the bytes of files. Without a link of its own, the gateway asks the peer to dial it, and a
// large call waits up to maxDialWait before it is relayed.
func (h *Hub) RouteData(peerID uint64) link.Caller { return dataCaller{hub: h, peerID: peerID} }

type dataCaller struct {
	hub    *Hub
	peerID uint64
}

func (c dataCaller) Call(ctx context.Context, request link.Request) (link.Response, error) {
	switch {
	case c.hub.getPeerConn(c.peerID) != nil:
	case isSmallCall(request):
		if c.hub.dataLinks.countSmallCall(c.peerID) {
			c.hub.getOrStartDial(c.peerID)
		}
	default:
		if pending := c.hub.getOrStartDial(c.peerID); pending != nil {
			select {
			case <-pending.waitDone:
			case <-ctx.Done():
			}
		}
	}
	return c.hub.Route(c.peerID).Call(ctx, request)
}

// countSmallCall reports whether the small calls to a peer have paid for a dial, and then starts a new count.
func (t *dataLinkTable) countSmallCall(peerID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.smallCallCounts[peerID]++; t.smallCallCounts[peerID] < smallCallsPerDial {
		return false
	}
	delete(t.smallCallCounts, peerID)
	return true
}

func isSmallCall(request link.Request) bool {
	if request.Method != wire.Read.ID {
		return len(request.Payload) <= maxSmallCallBytes
	}
	var read wire.ReadRequest
	return proto.Unmarshal(request.Header, &read) != nil || read.Length <= maxSmallCallBytes
}

// getOrStartDial returns the peer's latest dial, or nil if none is needed or possible.
func (h *Hub) getOrStartDial(peerID uint64) *dial {
	state, details := h.GetPeer(peerID)
	if state != presence.Online || !h.settings.Load().isRegistered {
		return nil
	}
	t := h.dataLinks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.dials[peerID]
	isSameBoot := previous != nil && previous.bootID == details.BootId
	switch {
	case t.ctx == nil || t.ctx.Err() != nil || t.getLink(peerID) != nil:
		return nil
	case isSameBoot && (previous.isUnsupported || previous.retryAt.IsZero() || time.Now().Before(previous.retryAt)):
		return previous
	case t.linkCount >= t.limit:
		syncutil.Notify(t.nearlyFull)
		return nil
	}
	ctx := t.ctx
	waitCtx, endWait := context.WithTimeout(ctx, maxDialWait)
	next := &dial{linkID: rand.Uint64(), bootID: details.BootId, waitDone: waitCtx.Done(), endWait: endWait, redialDelay: minRedialDelay}
	if isSameBoot {
		next.redialDelay = min(2*previous.redialDelay, maxRedialDelay)
		endWait() // The previous dial failed, so this one probably will.
	}
	t.dials[peerID] = next
	t.tasks.Go(func() { h.requestDial(ctx, peerID, next) })
	return next
}

// requestDial records a failure unless admitDataLink has removed pending by the time that the peer answers.
func (h *Hub) requestDial(ctx context.Context, peerID uint64, pending *dial) {
	defer pending.endWait()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	request := &wire.DialGatewayRequest{GatewayAddress: h.config.AdvertiseAddress, LinkId: pending.linkID}
	_, err := wire.DialGateway.Call(ctx, h.view.RouteThroughAllRelays(peerID), request)

	t := h.dataLinks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.dials[peerID] != pending {
		return
	}
	pending.retryAt, pending.isUnsupported = time.Now().Add(pending.redialDelay), link.GetCode(err) == link.CodeInvalid
	if pending.isUnsupported {
		h.metrics.dials.WithLabelValues("unsupported").Inc()
	} else {
		h.metrics.dials.WithLabelValues("failed").Inc()
	}
}

// sweepDials removes the failed dials of peers that have departed or restarted, which bounds them by the online peers.
// It also ends the period of smallCallCounts.
func (h *Hub) sweepDials() {
	t := h.dataLinks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.countsClearedAt) >= wire.DataLinkIdleTimeout {
		t.smallCallCounts, t.countsClearedAt = map[uint64]int{}, time.Now()
	}
	for peerID, previous := range t.dials {
		if _, details := h.GetPeer(peerID); !previous.retryAt.IsZero() && (details == nil || details.BootId != previous.bootID) {
			delete(t.dials, peerID)
		}
	}
}
