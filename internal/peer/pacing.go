package peer

import (
	"math/rand/v2"
	"time"
)

// maxReconnectSpread bounds the reconnect spread: the time, set by the gateways, over which their peers replace lost links.
// It is nearly 0 in a small cluster, where the rules of this file delay nothing. See journal/swarm.md.
const maxReconnectSpread = 2 * maxBackoff

func (m *linkManager) getReconnectSpread() time.Duration {
	return time.Duration(m.daemon.reconnectSpread.Load())
}

// countLinks updates linkCount. A peer that is left with one link, or regains its first, is reachable, so it draws a time
// within the spread for its next dial.
func (m *linkManager) countLinks() {
	previousCount := m.linkCount
	m.linkCount = 0
	for _, g := range m.gateways {
		if g.isLinked() && !g.session.isStalled.Load() {
			m.linkCount++
		}
	}
	if m.linkCount == 1 && previousCount != 1 {
		m.spareDialTime = time.Now().Add(rand.N(m.getReconnectSpread() + 1))
	}
}

// isDialDeferred reports whether no dial may start now, and if so schedules an update. A peer without a link dials one
// gateway at a time, and waits longer for one that has accepted the connection, because that may have a queue. It does
// not wait for a gateway that was slow to fail, which could otherwise keep it from the others.
func (m *linkManager) isDialDeferred() bool {
	if m.linkCount > 0 {
		return m.linkCount < homeLinkCount && m.scheduleWakeup(m.spareDialTime)
	}
	for _, g := range m.gateways {
		if !g.hasSession() || g.isLinked() || g.wasSlow {
			continue
		}
		timeout := m.getReconnectSpread()
		if !g.session.isAccepted.Load() {
			timeout = min(timeout, fallbackDelay)
		}
		if m.scheduleWakeup(g.session.startTime.Add(timeout)) {
			return true
		}
	}
	return false
}

// isRetryDeferred reports whether g's backoff is running, and if so schedules an update.
func (m *linkManager) isRetryDeferred(g *gateway) bool {
	if m.linkCount > 0 {
		return m.scheduleWakeup(g.spareRetryTime)
	}
	return m.scheduleWakeup(g.retryTime)
}

// drawRetryDelay returns the least backoff of a dial that is not urgent, or that an overloaded gateway did not finish.
func (m *linkManager) drawRetryDelay() time.Duration {
	limit := m.getReconnectSpread() / 2
	return limit - rand.N(limit/2+1)
}
