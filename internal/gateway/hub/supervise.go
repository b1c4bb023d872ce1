package hub

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	ticksPerInterval = 4
	// minPingTicks is the number of ticks that a peer has to answer a ping, however late an overloaded gateway sent it.
	minPingTicks = ticksPerInterval * 3 / 2
	// minIsolatedSessions is the number of peers that must all be overdue or disconnect for the gateway to suspect its own network.
	minIsolatedSessions = 8
	// An incarnation stays unsettled while its session count grows by more than 1/growthDivisor, and by more than
	// minGrowth, per heartbeat interval, but for at most maxSettleExtension.
	growthDivisor      = 20
	minGrowth          = 16
	maxSettleExtension = 2 * time.Minute
)

// observer is the gateway's assessment of its own ability to see peers.
type observer struct {
	lastTickAt time.Time
	// resumedAt is the end of the last suspension. Silence before it is not the peers' fault.
	resumedAt time.Time
	// reachableSince is when peers became able to connect.
	reachableSince time.Time
	isIsolated     bool
	// hasHadSession is the first evidence that peers can connect.
	hasHadSession bool
	// recentCounts is a ring of the session counts at the last ticks.
	recentCounts [ticksPerInterval]int
	tickCount    int
}

// startIncarnation requires h.mutex.
func (h *Hub) startIncarnation(now time.Time) {
	h.observer.reachableSince = now
	h.log.startIncarnation()
}

// noteSession starts the time for peers to connect at the first session, because the gateway's network may have been
// down until then. It precedes the session's publication, and requires h.mutex.
func (h *Hub) noteSession(now time.Time) {
	if !h.observer.hasHadSession {
		h.observer.hasHadSession = true
		h.startIncarnation(now)
	}
}

// checkSuspension starts a new incarnation when this process has not run for 1.5 heartbeat intervals, after
// which peers may close their connections. It runs before every publication, because after a suspension those
// connections can fail before the next tick. It requires h.mutex.
func (h *Hub) checkSuspension(now time.Time) {
	o := &h.observer
	if o.lastTickAt.IsZero() {
		return
	}
	// The monotonic clock may stop while the machine sleeps, so the wall clock is compared too.
	gap := max(now.Sub(o.lastTickAt), now.Round(0).Sub(o.lastTickAt.Round(0)))
	if gap > h.settings.Load().heartbeatInterval*3/2 {
		h.config.Logger.Warn("gateway was suspended; absent peers are unknown until they have had time to reconnect", "duration", gap)
		o.lastTickAt, o.resumedAt = now, now
		h.startIncarnation(now)
	}
}

// superviseSessions closes silent sessions and settles the incarnation, until ctx ends.
func (h *Hub) superviseSessions(ctx context.Context) {
	settings, err := h.waitForSettings(ctx)
	if err != nil {
		return
	}
	h.mutex.Lock()
	h.observer.lastTickAt = time.Now()
	h.observer.reachableSince = h.observer.lastTickAt
	h.mutex.Unlock()
	ticker := time.NewTicker(settings.heartbeatInterval / ticksPerInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.settingsChanged:
			if next := h.settings.Load(); next.heartbeatInterval != settings.heartbeatInterval {
				settings = next
				ticker.Reset(settings.heartbeatInterval / ticksPerInterval)
			}
		case <-ticker.C:
			for _, s := range h.checkSessions() {
				h.waitGroup.Go(func() { h.closeSession(s, "silent") })
			}
		}
	}
}

// checkSessions runs one tick and returns the silent sessions.
func (h *Hub) checkSessions() (silent []*session) {
	settings := h.settings.Load()
	interval := settings.heartbeatInterval
	activeCount, overdueCount := 0, 0
	for s := range h.iterateSessions {
		isOverdue, silence := s.conn.GetIdleTime() > interval*3/2, s.silenceMeter.MeasureSilence(s.conn, interval*3/2)
		s.isOverdue.Store(isOverdue)
		if isOverdue {
			overdueCount++
		} else {
			activeCount++
		}
		pingTickCount := s.pingTickCount.Load()
		if pingTickCount > 0 {
			s.pingTickCount.CompareAndSwap(pingTickCount, pingTickCount+1)
		}
		if silence >= wire.SilenceIntervals*interval && pingTickCount > minPingTicks {
			silent = append(silent, s)
		}
	}

	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, o := time.Now(), &h.observer
	h.checkSuspension(now)
	o.lastTickAt = now
	hasJustResumed := now.Sub(o.resumedAt) < wire.SilenceIntervals*interval
	switch {
	case !o.isIsolated && !hasJustResumed && activeCount == 0 && overdueCount >= minIsolatedSessions:
		h.config.Logger.Warn("every peer is silent; this gateway may have lost its network", "peer_count", overdueCount)
		o.isIsolated = true
		h.startIncarnation(now)
	case !o.isIsolated && activeCount == 0 && h.sessionCount == 0 && slices.Max(o.recentCounts[:]) >= minIsolatedSessions:
		h.config.Logger.Warn("every peer has disconnected at once; this gateway may have lost its network")
		o.isIsolated = true
		h.startIncarnation(now)
	case o.isIsolated && activeCount > 0:
		o.isIsolated, o.reachableSince = false, now
	}
	earlierCount := &o.recentCounts[o.tickCount%ticksPerInterval]
	isGrowing := h.sessionCount-*earlierCount > max(*earlierCount/growthDivisor, minGrowth)
	*earlierCount = h.sessionCount
	o.tickCount++

	// A peer needs wire.SilenceIntervals to notice a dead connection, and waits at most one interval between dials.
	excess := now.Sub(o.reachableSince) - (wire.SilenceIntervals+1)*interval - h.timeouts.reconnect
	if settings.isRegistered && !o.isIsolated && excess >= 0 && (!isGrowing || excess >= maxSettleExtension) {
		h.log.markSettled()
	}
	if hasJustResumed {
		return nil
	}
	return silent
}
