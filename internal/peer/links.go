package peer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	homeLinkCount = 2
	// defaultHeartbeatInterval applies until a gateway has sent the cluster's.
	defaultHeartbeatInterval = time.Second
	minBackoff               = 50 * time.Millisecond
	// maxBackoff is what gateways allow for reconnection before they report an absent peer as offline.
	maxBackoff = 5 * time.Second
	// fallbackDelay is how long a first attempt may take before the next gateway is dialed too.
	fallbackDelay = time.Second
)

// computeBackoff doubles from minBackoff to one heartbeat interval, and subtracts a random share of up to a half.
func computeBackoff(failureCount int, heartbeatInterval time.Duration) time.Duration {
	limit := min(minBackoff<<min(failureCount-1, 10), heartbeatInterval, maxBackoff)
	return limit - rand.N(limit/2+1)
}

// gateway is the connection state of one address.
type gateway struct {
	session      *session
	failureCount int
	// retryTime applies while the peer has no link, and spareRetryTime otherwise.
	retryTime, spareRetryTime time.Time
	// wasSlow reports that the last attempt took at least fallbackDelay to fail.
	wasSlow bool
	// isDuplicate is set while the gateway's last answer was that another process has the peer's identity.
	isDuplicate bool
	// closeTime is set while the link is surplus. The delay lets its requests finish and routes change.
	closeTime time.Time
}

// hasSession accepts a nil g.
func (g *gateway) hasSession() bool { return g != nil && g.session != nil }

func (g *gateway) isLinked() bool { return g.session != nil && g.session.isLinked.Load() }

// linkManager keeps links to the peer's homeLinkCount first gateways, and to substitutes for those that do not answer. One goroutine runs it.
type linkManager struct {
	daemon            *daemon
	dataLinks         *dataLinkSet
	gateways          map[string]*gateway
	fallbackAddresses []string
	heartbeatInterval time.Duration
	changed           chan struct{}
	sessions          sync.WaitGroup
	// wakeTime is the next time at which a decision is due, or zero.
	wakeTime time.Time
	// substituteIndex selects the next substitute to dial, and substituteBudgetTime is when all earlier dials will be paid for.
	substituteIndex      int
	substituteBudgetTime time.Time
	// linkCount is the number of links that are not stalled. While it is positive, no dial starts before spareDialTime.
	linkCount     int
	spareDialTime time.Time
}

// maintainLinks returns when ctx ends or the peer is refused permanently.
func (d *daemon) maintainLinks(ctx context.Context, invitation *identity.Invitation) error {
	stored := d.enrollment.Load()
	m := &linkManager{
		daemon:            d,
		gateways:          map[string]*gateway{},
		fallbackAddresses: stored.InvitationAddresses,
		heartbeatInterval: defaultHeartbeatInterval,
		changed:           d.linkWakeup,
	}
	if invitation != nil {
		m.fallbackAddresses = slices.Concat(invitation.GatewayAddresses, m.fallbackAddresses)
	}
	ctx, cancel := context.WithCancel(ctx)
	m.dataLinks = newDataLinkSet(ctx, d)
	defer m.dataLinks.tasks.Wait()
	defer m.dataLinks.closeLinks()
	defer m.sessions.Wait()
	defer cancel()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-m.changed:
		case <-d.specWakeup:
			m.restartSessions(ctx)
		case <-timer.C:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := m.collectSessions(); err != nil {
			return err
		}
		if m.updateLinks(ctx); !m.wakeTime.IsZero() {
			timer.Reset(time.Until(m.wakeTime))
		}
	}
}

// restartSessions replaces every link, because a link's spec and rate are fixed. The gateway closes the old link when
// it admits the new one, so the peer stays online.
func (m *linkManager) restartSessions(ctx context.Context) {
	m.dataLinks.closeLinks()
	for _, g := range m.gateways {
		if g.session != nil {
			m.replaceSession(ctx, g)
		}
	}
}

// replaceSession starts a new session, and leaves a linked one open until the gateway has admitted that.
func (m *linkManager) replaceSession(ctx context.Context, g *gateway) {
	previous := g.session
	if !g.isLinked() {
		previous.cancel()
	}
	m.sessions.Go(func() {
		syncutil.Sleep(ctx, connectTimeout)
		previous.cancel()
	})
	g.session = m.startSession(ctx, previous.address)
}

// collectSessions schedules retries for ended sessions, and adopts the settings that the linked gateways report.
// The gateway list is their union, so that one gateway with an old directory cannot hide another.
func (m *linkManager) collectSessions() error {
	var addresses, orderedAddresses, linkedAddresses []string
	var refusal error
	for address, g := range m.gateways {
		s := g.session
		if s == nil {
			continue
		}
		if result := s.result.Load(); result != nil {
			if !s.isLinked.Load() && isPermanentRefusal(*result) {
				refusal = fmt.Errorf("gateway %s refused this peer: %w", address, *result)
			}
			m.scheduleRetry(g, *result)
		} else if s.isLinked.Load() {
			linkedAddresses, m.heartbeatInterval = append(linkedAddresses, address), time.Duration(s.heartbeatInterval.Load())
			reported := s.gatewayAddresses.Load()
			addresses = append(addresses, reported.listed...)
			// Orders differ only while a directory spreads. The choice must not depend on the map's iteration.
			if slices.Compare(reported.ordered, orderedAddresses) > 0 {
				orderedAddresses = reported.ordered
			}
		}
	}
	slices.Sort(linkedAddresses)
	m.daemon.linkedAddresses.Store(&linkedAddresses)
	if len(linkedAddresses) == 0 {
		return refusal
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	stored := m.daemon.enrollment.Load()
	isStored := slices.Equal(addresses, slices.Sorted(slices.Values(stored.GatewayAddresses))) && slices.Equal(orderedAddresses, stored.OrderedGatewayAddresses)
	if len(addresses) > 0 && !isStored {
		m.daemon.updateEnrollment(func(e *enrollment) { e.GatewayAddresses, e.OrderedGatewayAddresses = addresses, orderedAddresses })
	}
	return nil
}

func (m *linkManager) scheduleRetry(g *gateway, cause error) {
	s := g.session
	// A link that closes at once keeps its backoff, so that two clones of one identity do not reconnect in a tight loop.
	if s.isLinked.Load() && time.Since(s.startTime) > m.heartbeatInterval {
		g.failureCount = 0
	}
	g.failureCount++
	if g.failureCount == 1 || s.isLinked.Load() {
		m.daemon.logger.Warn("no link to gateway; retrying", "gateway", s.address, "error", cause)
	}
	now, backoff := time.Now(), computeBackoff(g.failureCount, m.heartbeatInterval)
	*g = gateway{
		failureCount: g.failureCount, retryTime: now.Add(backoff), spareRetryTime: now.Add(max(backoff, m.drawRetryDelay())),
		wasSlow: !s.isLinked.Load() && now.Sub(s.startTime) >= fallbackDelay, isDuplicate: link.GetCode(cause) == link.CodeConflict,
	}
	switch {
	case g.wasSlow && s.isAccepted.Load(): // The gateway may be overloaded.
		g.retryTime = g.spareRetryTime
	case !s.isLinked.Load(): // A dial that timed out has already waited.
		g.retryTime, g.spareRetryTime = s.startTime.Add(backoff), g.spareRetryTime.Add(s.startTime.Sub(now))
	}
}

// updateLinks opens the links that the peer needs, which are none while it is restricted to be offline, and closes the rest.
func (m *linkManager) updateLinks(ctx context.Context) {
	m.wakeTime = time.Time{}
	if m.daemon.getRestriction() < restrictionOffline {
		m.closeOtherLinks(m.connectPreferred(ctx))
	} else if m.closeOtherLinks(nil); len(m.gateways) == 0 {
		m.dataLinks.closeLinks()
	}
}

// connectPreferred walks the gateways in order of preference until homeLinkCount are linked. It returns those whose state it needs.
func (m *linkManager) connectPreferred(ctx context.Context) map[string]bool {
	stored := m.daemon.enrollment.Load()
	isNeeded, count := map[string]bool{}, 0
	m.countLinks()
	visit := func(addresses []string, limit int) {
		for _, address := range addresses {
			if count < limit && !isNeeded[address] {
				isNeeded[address] = true
				if m.connect(ctx, address) {
					count++
				}
			}
		}
	}
	ranked := stored.rankGateways()
	substitutes := ranked[min(homeLinkCount, len(ranked)):]
	visit(ranked[:len(ranked)-len(substitutes)], homeLinkCount)
	for _, address := range substitutes {
		if g := m.gateways[address]; g != nil && (g.session != nil || g.isDuplicate) {
			visit([]string{address}, homeLinkCount)
		}
	}
	for count < homeLinkCount {
		address, ok := m.selectSubstitute(substitutes, isNeeded)
		if !ok {
			break
		}
		visit([]string{address}, homeLinkCount)
	}
	if len(*m.daemon.linkedAddresses.Load()) >= homeLinkCount {
		m.substituteIndex = 0
	}
	if count < homeLinkCount || m.substituteIndex > 0 {
		// This keeps their failure counts, and keeps the walks below from dialing them.
		for _, address := range substitutes {
			isNeeded[address] = isNeeded[address] || !m.gateways[address].hasSession()
		}
	}
	// An unlisted address may be an alias of a listed one, so it is used only as the sole link.
	for address, g := range m.gateways {
		if g.isLinked() {
			visit([]string{address}, 1)
		}
	}
	if address := m.daemon.settings.Load().FallbackGateway; address != "" {
		visit([]string{address}, 1)
	}
	visit(m.fallbackAddresses, 1)
	return isNeeded
}

// selectSubstitute returns the next gateway in turn that may be dialed now. The peer dials at most homeLinkCount of them at
// a time, and as many in each maximum backoff. Without those limits, every peer would dial every gateway when all restart
// or answer slowly, and so keep them slow; see journal/swarm.md.
func (m *linkManager) selectSubstitute(substitutes []string, isVisited map[string]bool) (address string, ok bool) {
	pendingCount := 0
	for _, address := range substitutes {
		if g := m.gateways[address]; g.hasSession() && !g.isLinked() {
			pendingCount++
		}
	}
	if pendingCount >= homeLinkCount || m.isDialDeferred() {
		return "", false
	}
	dialCost := min(m.heartbeatInterval, maxBackoff) / homeLinkCount
	for offset := range substitutes {
		address = substitutes[(m.substituteIndex+offset)%len(substitutes)]
		if g := m.gateways[address]; isVisited[address] || g != nil && m.isRetryDeferred(g) {
			continue
		}
		if m.scheduleWakeup(m.substituteBudgetTime.Add(-(homeLinkCount - 1) * dialCost)) {
			break
		}
		m.substituteIndex += offset + 1
		m.substituteBudgetTime = time.Now().Add(max(time.Until(m.substituteBudgetTime), 0) + dialCost)
		return address, true
	}
	return "", false
}

func (m *linkManager) closeOtherLinks(isNeeded map[string]bool) {
	for address, g := range m.gateways {
		if isNeeded[address] {
			continue
		}
		if g.isLinked() && g.closeTime.IsZero() {
			g.closeTime = time.Now().Add(m.heartbeatInterval)
		}
		if m.scheduleWakeup(g.closeTime) {
			continue
		}
		if g.session != nil {
			g.session.cancel()
		}
		delete(m.gateways, address)
	}
}

// scheduleWakeup reports whether deadline is in the future, and if so schedules an update for it.
func (m *linkManager) scheduleWakeup(deadline time.Time) bool {
	if !time.Now().Before(deadline) {
		return false
	}
	if m.wakeTime.IsZero() || deadline.Before(m.wakeTime) {
		m.wakeTime = deadline
	}
	return true
}

// connect dials address if that is due, and reports whether it is linked or expected to be soon. A gateway that refuses
// a duplicate counts too, because a later one may not know of the other process.
func (m *linkManager) connect(ctx context.Context, address string) bool {
	g := m.gateways[address]
	if g == nil {
		g = &gateway{}
		m.gateways[address] = g
	}
	g.closeTime = time.Time{}
	if g.session == nil {
		if m.isRetryDeferred(g) || m.isDialDeferred() {
			return g.isDuplicate
		}
		g.session = m.startSession(ctx, address)
	} else if g.session.isStalled.Load() {
		// After an outage, TCP's backoff can keep the old connection silent for as long again.
		m.replaceSession(ctx, g)
	}
	return g.isLinked() || g.isDuplicate || (g.failureCount == 0 && m.scheduleWakeup(g.session.startTime.Add(fallbackDelay)))
}

func (m *linkManager) startSession(ctx context.Context, address string) *session {
	ctx, cancel := context.WithCancel(ctx)
	s := &session{daemon: m.daemon, dataLinks: m.dataLinks, address: address, startTime: time.Now(), cancel: cancel, changed: m.changed}
	s.heartbeatInterval.Store(int64(m.heartbeatInterval))
	m.sessions.Go(func() {
		defer cancel()
		err := s.run(ctx)
		s.result.Store(&err)
		syncutil.Notify(m.changed)
	})
	return s
}
