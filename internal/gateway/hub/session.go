package hub

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxSessions keeps a snapshot of the largest valid specs below link.MaxMessageSize.
	maxSessions = 50_000
	// A peer that keeps sending but never answers a ping is closed after the longer of these.
	pingTimeoutIntervals = 12
	minPingTimeout       = 30 * time.Second
	minPingDelay         = 100 * time.Millisecond
	// A change of used_bytes is published when it reaches 1/usedBytesSteps of the quota, and minUsedBytesStep.
	usedBytesSteps   = 64
	minUsedBytesStep = 1 << 20
	// A change of the free bytes is published when it exceeds 1/freeBytesChangeDivisor of the published value.
	freeBytesChangeDivisor = 8
	// A change of the measured uplink is published when it exceeds 1/uplinkChangeDivisor of the published value.
	uplinkChangeDivisor = 4
)

// session is a peer's connection after its Hello.
type session struct {
	*peerConn
	// startedAt is when the peer's process started, on this gateway's monotonic clock.
	startedAt time.Time
	// presence is the last published value. It is never nil and never modified.
	presence atomic.Pointer[wire.PeerPresence]
	// isOverdue is true while the peer has missed a heartbeat but is not yet offline.
	isOverdue atomic.Bool
	// isClaiming is true while resolveDuplicate runs.
	isClaiming atomic.Bool
	// pingTickCount is 0 between pings. During one, it is 1 plus the number of supervisor ticks since it was sent.
	pingTickCount atomic.Int32
	// minRoundTrip is the duration of the shortest ping, or 0 before the first.
	minRoundTrip atomic.Int64
	// silenceMeter belongs to superviseSessions.
	silenceMeter link.SilenceMeter
}

func newSession(
	conn *link.Conn, principal identity.Principal, hello *wire.HelloRequest, spec *wire.PeerSpec, now time.Time,
) *session {
	s := &session{
		peerConn:  newPeerConn(conn, principal, hello.BootId, spec),
		startedAt: now.Add(-time.Duration(hello.RunningMs) * time.Millisecond),
	}
	s.presence.Store(&wire.PeerPresence{
		PeerId:       principal.PeerID,
		Online:       hello.Health.GetServing(),
		BootId:       hello.BootId,
		Spec:         spec,
		Health:       normalizeHealth(hello.Health),
		ConnectionId: rand.Uint64(),
	})
	return s
}

// installSession makes s the peer's session if incumbent, which may be nil, still is. sent is what Hello returns.
func (h *Hub) installSession(s, incumbent *session, sent *settings) (isInstalled bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	peerID := s.principal.PeerID
	// Checked again under the mutex, so that SetDirectory either sees the session or is seen here.
	if err := h.checkAdmission(s.principal); err != nil {
		return false, err
	}
	switch {
	case h.serveCtx.Err() != nil:
		return false, link.Errorf(link.CodeUnavailable, "gateway %s is stopping", h.config.AdvertiseAddress)
	case sent.isTrial != h.settings.Load().isTrial:
		return false, link.Errorf(link.CodeUnavailable, "the settings of gateway %s have changed", h.config.AdvertiseAddress)
	case h.getSession(peerID) != incumbent:
		return false, nil
	case incumbent == nil && h.sessionCount >= maxSessions:
		return false, link.Errorf(link.CodeOverloaded, "gateway %s has its limit of %d peers", h.config.AdvertiseAddress, maxSessions)
	case incumbent == nil:
		h.sessionCount++
	default:
		h.waitGroup.Go(func() { h.closeSession(incumbent, "replaced") })
	}
	h.noteSession(time.Now())
	h.sessions.Store(peerID, s)
	h.publishPresence(s.presence.Load())
	ctx := h.serveCtx
	h.waitGroup.Go(func() { h.runSession(ctx, s, sent) })
	return true, nil
}

// closeSession removes s, unless it has been replaced, and closes its connection.
func (h *Hub) closeSession(s *session, reason string) {
	peerID := s.principal.PeerID
	h.mutex.Lock()
	isCurrent := h.sessions.CompareAndDelete(peerID, s)
	if isCurrent {
		h.sessionCount--
		h.publishPresence(&wire.PeerPresence{PeerId: peerID})
	}
	h.mutex.Unlock()
	_ = s.conn.Close()
	if isCurrent {
		h.config.Logger.Debug("peer disconnected", "peer_id", fmt.Sprintf("%016x", peerID), "reason", reason)
	}
}

// publishPresence requires h.mutex. Connections that close because this gateway stops are not departures.
func (h *Hub) publishPresence(presence *wire.PeerPresence) {
	if h.serveCtx.Err() == nil {
		h.checkSuspension(time.Now())
		h.log.append(presence)
	}
}

// runSession pings the peer until its connection closes. superviseSessions detects silence.
func (h *Hub) runSession(ctx context.Context, s *session, sent *settings) {
	// The random phase spreads the pings of peers that connected together.
	timer := time.NewTimer(s.limitPingDelay(sent.heartbeatInterval/2 + rand.N(sent.heartbeatInterval/2+1)))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			h.closeSession(s, "gateway stopped")
			return
		case <-s.conn.Done():
			h.closeSession(s, "connection closed")
			return
		case <-timer.C:
		}
		current := h.settings.Load()
		timer.Reset(s.limitPingDelay(current.heartbeatInterval))
		request := &wire.PingRequest{
			HeartbeatIntervalMs: current.heartbeatInterval.Milliseconds(),
			ReconnectSpreadMs:   computeReconnectSpread(h.log.countOnlinePeers(), current.heartbeatInterval).Milliseconds(),
		}
		if current != sent {
			listed, ordered := h.listPeerGateways(current, s.principal.PeerID)
			if sentListed, sentOrdered := h.listPeerGateways(sent, s.principal.PeerID); !slices.Equal(listed, sentListed) || !slices.Equal(ordered, sentOrdered) {
				request.GatewayAddresses, request.OrderedGatewayAddresses = listed, ordered
			}
		}
		pingCtx, cancel := context.WithTimeout(ctx, max(pingTimeoutIntervals*current.heartbeatInterval, minPingTimeout))
		s.pingTickCount.Store(1)
		sentAt := time.Now()
		health, err := wire.Ping.Call(pingCtx, s.conn, request)
		s.pingTickCount.Store(0)
		hasTimedOut := pingCtx.Err() != nil
		cancel()
		if err == nil {
			sent = current
			s.recordRoundTrip(time.Since(sentAt))
			h.updateHealth(s, health)
		} else if hasTimedOut {
			h.closeSession(s, "ping timed out")
			return
		}
	}
}

// limitPingDelay shortens delay for a peer that has just started, which accepts no upload until it has loaded its index.
func (s *session) limitPingDelay(delay time.Duration) time.Duration {
	if s.presence.Load().Health.Accepting {
		return delay
	}
	return min(delay, max(time.Since(s.startedAt)/2, minPingDelay))
}

func (h *Hub) updateHealth(s *session, health *wire.PeerHealth) {
	previous := s.presence.Load()
	health = normalizeHealth(health)
	if !hasSignificantChange(previous, health) {
		return
	}
	next := &wire.PeerPresence{
		PeerId:       previous.PeerId,
		Online:       health.Serving,
		BootId:       previous.BootId,
		Spec:         previous.Spec,
		Health:       health,
		ConnectionId: previous.ConnectionId,
	}
	if health.Serving && !previous.Online {
		// Watchers may have missed the offline period, in which the peer may have missed orders.
		next.ConnectionId = rand.Uint64()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.presence.Store(next)
	if h.getSession(next.PeerId) == s {
		h.publishPresence(next)
	}
}

func hasSignificantChange(previous *wire.PeerPresence, health *wire.PeerHealth) bool {
	published := previous.Health
	usedBytesChange := max(health.UsedBytes-published.UsedBytes, published.UsedBytes-health.UsedBytes)
	uplinkChange := health.MeasuredUplinkBytesPerSecond - published.MeasuredUplinkBytesPerSecond
	freeBytes, _ := health.ComputeFreeBytes(previous.Spec)
	publishedFreeBytes, _ := published.ComputeFreeBytes(previous.Spec)
	return max(freeBytes-publishedFreeBytes, publishedFreeBytes-freeBytes) > publishedFreeBytes/freeBytesChangeDivisor ||
		health.Serving != published.Serving || health.Accepting != published.Accepting ||
		health.InventoryVersion != published.InventoryVersion || health.Releasing != published.Releasing ||
		max(uplinkChange, -uplinkChange) > published.MeasuredUplinkBytesPerSecond/uplinkChangeDivisor ||
		usedBytesChange >= max(previous.Spec.QuotaBytes/usedBytesSteps, minUsedBytesStep)
}
