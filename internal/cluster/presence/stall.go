package presence

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A route is probed after routeCheckInterval with calls but no response, and the peer's other routes after another.
	routeCheckInterval = 100 * time.Millisecond
	// A route is stalled when its probe outlasts a later one on another route by that one's round trip and stallMargin.
	stallMargin = 150 * time.Millisecond
	// After routeProbeTimeout a stalled route is tried again.
	routeProbeTimeout = 30 * time.Second
	// After alternativeProbeTimeout the other routes are listed again, because the peer may have opened a new link.
	alternativeProbeTimeout = time.Second
	// The time between two probes of the other routes doubles up to maxAlternativeInterval.
	maxAlternativeInterval = 2 * time.Second
	// Each probesPerSlowdown unanswered probes add routeCheckInterval and stallMargin once more, up to maxSlowdown times.
	probesPerSlowdown = 16
	maxSlowdown       = 40
)

// RouteMonitor detects that one route to a peer has stalled: it delivers nothing, while another route to the same peer
// does. The monitor then interrupts the route's calls. A busy peer keeps sending bytes, and a paused one is silent on
// every route, so neither has its calls repeated. Nothing is sent while the route is idle or answering.
type RouteMonitor struct {
	view   *View
	peerID uint64
	// relay is the gateway that forwards the calls; nil for a direct route.
	relay     *gateway
	caller    link.Caller
	isStalled atomic.Bool
	// onStall, which may be nil, runs after the calls are interrupted.
	onStall func()

	// mutex guards the remaining fields.
	mutex           sync.Mutex
	activeCallCount int32
	// hasResponse is true if a call was answered since timer was started.
	hasResponse bool
	isProbing   bool
	// timer runs checkRoute. It is started while there are calls and no probe, and is nil before the first call.
	timer *time.Timer
	// interrupt is shared by the calls since the last stall.
	interrupt chan struct{}
}

// NewDirectRoute returns the route over the local gateway's link to a peer. caller must accept requests whose Target
// is peerID, and answer wire.Probe once the link delivers bytes. onStall, which may be nil, runs when the route stalls.
func (v *View) NewDirectRoute(peerID uint64, caller link.Caller, onStall func()) *RouteMonitor {
	return &RouteMonitor{view: v, peerID: peerID, caller: caller, onStall: onStall}
}

// getOrCreateRelayedRoute is for a link that is not in the view. Such a route is kept only while it is stalled.
func (v *View) getOrCreateRelayedRoute(peerID uint64, relay *gateway) *RouteMonitor {
	if stalled, ok := relay.stalledRoutes.Load(peerID); ok {
		return stalled.(*RouteMonitor)
	}
	return &RouteMonitor{view: v, peerID: peerID, relay: relay, caller: relay.monitor}
}

// scaleByProbes lengthens a time of stall detection while many routes wait for a probe. That delay is most likely this
// server's own, and more probes and repeated calls would add to it.
func (v *View) scaleByProbes(duration time.Duration) time.Duration {
	return duration * time.Duration(min(1+v.routeProbeCount.Load()/probesPerSlowdown, maxSlowdown))
}

func (m *RouteMonitor) isResponsive() bool {
	return !m.isStalled.Load() && (m.relay == nil || m.relay.isUsable())
}

// beginCall returns the call's link.Request.Interrupt. endCall must follow.
func (m *RouteMonitor) beginCall() <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.activeCallCount++; m.activeCallCount == 1 && !m.isProbing {
		m.startTimer()
	}
	if m.interrupt == nil {
		m.interrupt = make(chan struct{})
	}
	return m.interrupt
}

func (m *RouteMonitor) endCall(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasResponse = m.hasResponse || liveness.IsResponse(err)
	if m.activeCallCount--; m.activeCallCount == 0 {
		m.timer.Stop()
	}
}

// startTimer requires m.mutex.
func (m *RouteMonitor) startTimer() {
	m.hasResponse = false
	if interval := m.view.scaleByProbes(routeCheckInterval); m.timer == nil {
		m.timer = time.AfterFunc(interval, m.checkRoute)
	} else {
		m.timer.Reset(interval)
	}
}

// checkRoute probes a route whose calls have had no response, and compares it with the others while the probe waits.
func (m *RouteMonitor) checkRoute() {
	if !m.beginProbe() {
		return
	}
	defer m.endProbe()
	m.view.routeProbeCount.Add(1)
	defer m.view.routeProbeCount.Add(-1)
	ctx, cancel := context.WithTimeout(m.view.ctx, routeProbeTimeout)
	var probe sync.WaitGroup
	defer probe.Wait()
	probe.Go(func() {
		defer cancel()
		// A route that fails its probe also fails its calls, so they need no interruption.
		_, _ = m.caller.Call(ctx, link.Request{Method: wire.Probe.ID, Target: m.peerID})
	})
	// The backoff keeps slow peers that have only this route from costing the servers ten calls a second each.
	for delay, start := routeCheckInterval, time.Now(); syncutil.Sleep(ctx, max(delay-time.Since(start), m.view.scaleByProbes(routeCheckInterval))); delay = min(2*delay, maxAlternativeInterval) {
		start = time.Now()
		if m.hasCalls() && m.probeAlternatives(ctx) && syncutil.Sleep(ctx, time.Since(start)+m.view.scaleByProbes(stallMargin)) {
			m.interruptCalls()
			if m.onStall != nil {
				m.onStall()
			}
		}
	}
}

// beginProbe returns whether a probe is due. If so, endProbe must follow.
func (m *RouteMonitor) beginProbe() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.activeCallCount == 0 || m.isProbing {
		return false
	}
	if m.hasResponse {
		m.startTimer()
		return false
	}
	m.isProbing = true
	return true
}

func (m *RouteMonitor) endProbe() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isStalled.Swap(false) && m.relay != nil {
		m.relay.stalledRoutes.CompareAndDelete(m.peerID, m)
	}
	m.isProbing = false
	if m.activeCallCount > 0 {
		m.startTimer()
	}
}

func (m *RouteMonitor) hasCalls() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.activeCallCount > 0
}

// interruptCalls marks the route as stalled until endProbe.
func (m *RouteMonitor) interruptCalls() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isStalled.Store(true)
	if m.relay != nil {
		m.relay.stalledRoutes.Store(m.peerID, m)
	}
	if m.interrupt != nil {
		close(m.interrupt)
		m.interrupt = nil
	}
}

// completeRoundTrip returns whether the peer itself answers an empty request. A gateway answers wire.Probe at once for a
// link that is sending, which would hide the round trip and the modem's queue that all of the peer's routes share.
func (m *RouteMonitor) completeRoundTrip(ctx context.Context) bool {
	_, err := m.caller.Call(ctx, link.Request{Method: wire.Locate.ID, Target: m.peerID})
	return link.GetCode(err) != link.CodeUnavailable
}

// probeAlternatives returns true as soon as another route to the peer answers a probe.
func (m *RouteMonitor) probeAlternatives(ctx context.Context) bool {
	routes, _ := m.view.appendRelayedRoutes(nil, m.peerID)
	if direct, _ := m.view.getDirectRoute(m.peerID); direct != nil {
		routes = append(routes, direct)
	}
	ctx, cancel := context.WithTimeout(ctx, alternativeProbeTimeout)
	defer cancel()
	var hasAnswer atomic.Bool
	var probes sync.WaitGroup
	for _, alternative := range slices.DeleteFunc(routes, func(other *RouteMonitor) bool { return other.relay == m.relay }) {
		probes.Go(func() {
			if alternative.completeRoundTrip(ctx) {
				hasAnswer.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return hasAnswer.Load()
}
