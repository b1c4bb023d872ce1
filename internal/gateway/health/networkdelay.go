package health

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A measurement has one response of each peer. It takes at least minMeasurementTime and minPeerCount peers, and is
	// discarded if that needs over maxMeasurementTime.
	minMeasurementTime = 100 * time.Millisecond
	maxMeasurementTime = time.Second
	minPeerCount       = 12
	// A peer's shortest response time rises by the passed time divided by baseDriftDivisor, so that a new route is learned.
	baseDriftDivisor = 5000
)

// networkMeter measures the delay that nearly all peers' responses share, which is a queue in this gateway's network.
// It is the lower quartile of the peers' delays, so slow holders do not raise it, however many requests wait for them.
type networkMeter struct {
	mutex     sync.Mutex
	startedAt time.Time
	delays    map[uint64]time.Duration
	// lastDelay is the previous measurement's. One alone may have the responses that waited for a pause of the host, so
	// it gives no result. It is negative if there is none.
	lastDelay time.Duration
	result    atomic.Pointer[networkDelay]
}

type networkDelay struct {
	delay      time.Duration
	measuredAt time.Time
}

// GetNetworkDelay returns the last measurement of the shared delay, or 0 if there is no recent one.
func (t *Table) GetNetworkDelay(now time.Time) time.Duration {
	if result := t.network.result.Load(); result != nil && now.Sub(result.measuredAt) < 2*maxMeasurementTime {
		return result.delay
	}
	return 0
}

// addSample returns the shared delay if the sample completes a measurement.
func (m *networkMeter) addSample(now time.Time, peerID uint64, delay time.Duration) (sharedDelay time.Duration, isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.startedAt) > maxMeasurementTime {
		m.startedAt, m.delays, m.lastDelay = now, map[uint64]time.Duration{}, -1
	}
	if m.delays[peerID] = delay; len(m.delays) < minPeerCount || now.Sub(m.startedAt) < minMeasurementTime {
		return 0, false
	}
	quartile := slices.Sorted(maps.Values(m.delays))[len(m.delays)/4]
	sharedDelay, m.lastDelay, m.startedAt = min(quartile, m.lastDelay), quartile, now
	if clear(m.delays); sharedDelay < 0 {
		return 0, false
	}
	m.result.Store(&networkDelay{sharedDelay, now})
	return sharedDelay, true
}

// measureNetworkDelay takes a response that does not report a queue at its peer. It requires the peer's mutex.
func (r *Read) measureNetworkDelay(now time.Time) {
	p, reads, elapsed := r.peer, &r.peer.reads, now.Sub(r.StartedAt)
	isFirst := reads.shortestAt.IsZero()
	if reads.shortestTime = min(reads.shortestTime+now.Sub(reads.shortestAt)/baseDriftDivisor, elapsed); isFirst {
		reads.shortestTime = elapsed
	}
	if reads.shortestAt = now; isFirst || p.table.config.OnNetworkDelay == nil {
		return
	}
	transferTime := ConvertSeconds(float64(r.length) / cmp.Or(p.presence.capacity, p.getReadRate(now)))
	if delay, isComplete := p.table.network.addSample(now, p.ID, max(elapsed-reads.shortestTime-transferTime, 0)); isComplete {
		p.table.config.OnNetworkDelay(delay)
	}
}
