package consensus

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxSlowdown keeps a leader's heartbeats within the election timeout of a follower that has no slowdown.
	maxSlowdown = 6
	// The median of delaySampleCount calls ignores the one that a pause has delayed.
	delaySampleCount = 5
	delayLifetime    = 10 * time.Second
)

// delayMeter measures how long the recent calls to a host have taken. It is safe for concurrent use.
type delayMeter struct {
	mutex      sync.Mutex
	latencies  [delaySampleCount]time.Duration
	recordedAt time.Time
}

func (m *delayMeter) recordLatency(latency time.Duration, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copy(m.latencies[:], m.latencies[1:])
	m.latencies[delaySampleCount-1], m.recordedAt = latency, now
}

// getDelay returns false if few calls have succeeded, or none within delayLifetime.
func (m *delayMeter) getDelay(now time.Time) (delay time.Duration, isKnown bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latencies := m.latencies
	slices.Sort(latencies[:])
	delay = latencies[delaySampleCount/2]
	return delay, delay > 0 && now.Sub(m.recordedAt) < delayLifetime
}

// computeSlowdown returns the factor for a replica's timeouts, from the known delays of the other voters. It is above 1 only while
// no majority answers promptly. An election would then find no better leader, and its cost would prolong the overload.
func computeSlowdown(delays []time.Duration, voterCount int) int32 {
	count := min(len(delays), voterCount/2)
	if count == 0 {
		return 1
	}
	slices.Sort(delays)
	return int32(min(max(delays[count-1]/heartbeatInterval, 1), maxSlowdown))
}

func (r *replica) updateSlowdown() {
	voters, now := r.log.getRaftMembership().GetVoters(), time.Now()
	delays := make([]time.Duration, 0, 4)
	for _, address := range voters {
		if address == r.address {
			continue
		}
		if delay, isKnown := r.host.transport.getRoute(address).delays.getDelay(now); isKnown {
			delays = append(delays, delay)
		}
	}
	r.slowdown.Store(computeSlowdown(delays, len(voters)))
}

// scaleDuration applies the replica's slowdown to an interval or timeout.
func (g *Group) scaleDuration(duration time.Duration) time.Duration {
	return duration * time.Duration(max(1, g.slowdown.Load()))
}
