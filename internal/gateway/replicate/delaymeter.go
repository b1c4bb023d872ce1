package replicate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
)

const (
	// A delayMeter probes up to maxProbedPeers, and has no result with fewer than minProbedPeers.
	minProbedPeers, maxProbedPeers = 8, 16
	// A peer's shortest round trip rises by the passed time divided by roundTripDriftDivisor, so that a new route is learned.
	roundTripDriftDivisor = 5000
)

// delayMeter measures the delay that the calls to nearly all peers share, which is a queue in this gateway's network or for
// its processors. It probes, because reads that the caches serve show no such delay, although they suffer from it.
// It keeps its peers, whose shortest round trips are then from before the queue.
type delayMeter struct {
	ctx    context.Context
	cancel context.CancelFunc
	probes sync.WaitGroup

	mutex sync.Mutex
	peers map[*health.Peer]*probedPeer
}

type probedPeer struct {
	// probedAt is zero unless a probe is running, and answeredAt until one has ended.
	probedAt, answeredAt             time.Time
	shortestRoundTrip, lastRoundTrip time.Duration
}

// newDelayMeter returns a meter without peers. The caller must call close.
func newDelayMeter(ctx context.Context) *delayMeter {
	m := &delayMeter{peers: map[*health.Peer]*probedPeer{}}
	m.ctx, m.cancel = context.WithCancel(ctx)
	return m
}

func (m *delayMeter) close() {
	m.cancel()
	m.probes.Wait()
}

// offerPeer adds a peer if the meter has too few.
func (m *delayMeter) offerPeer(peer *health.Peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.peers) < maxProbedPeers && m.peers[peer] == nil {
		m.peers[peer] = &probedPeer{}
	}
}

// measureDelay starts the next probes, and returns the lower quartile of the peers' latest delays, or 0.
func (m *delayMeter) measureDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.peers) < minProbedPeers {
		return 0
	}
	var delays []time.Duration
	for peer, state := range m.peers {
		if state.probedAt.IsZero() {
			state.probedAt = time.Now()
			m.probes.Go(func() { m.probePeer(peer, state) })
		}
		if !state.answeredAt.IsZero() {
			delays = append(delays, max(state.lastRoundTrip, time.Since(state.probedAt))-state.shortestRoundTrip)
		}
	}
	if slices.Sort(delays); len(delays) < minProbedPeers {
		return 0
	}
	return delays[len(delays)/4]
}

// probePeer forgets a peer that fails.
func (m *delayMeter) probePeer(peer *health.Peer, state *probedPeer) {
	err := peer.GuardCall(m.ctx, sourceProbeTimeout, sendProbe)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		delete(m.peers, peer)
		return
	}
	now := time.Now()
	state.lastRoundTrip = now.Sub(state.probedAt)
	if state.answeredAt.IsZero() {
		state.shortestRoundTrip = state.lastRoundTrip
	} else {
		state.shortestRoundTrip = min(state.shortestRoundTrip+now.Sub(state.answeredAt)/roundTripDriftDivisor, state.lastRoundTrip)
	}
	state.probedAt, state.answeredAt = time.Time{}, now
}
