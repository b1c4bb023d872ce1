package health

import (
	"cmp"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	// defaultBytesPerSecond is assumed of a link that is neither measured nor reported.
	defaultBytesPerSecond = 2.5e6
	// A rate's prior weighs as much as priorBytes of samples, and its samples cover at most maxSampleSeconds.
	priorBytes       = 192 << 10
	maxSampleSeconds = 1
	// Samples count half after these times. A peer that reports its capacity is slower only while it is busy, or TCP's window is small.
	busySampleLifetime, capacitySampleLifetime = 5 * time.Second, 30 * time.Second

	latencyWeight = 0.2
	// maxLatencySeconds covers three long round trips of TCP slow start. A longer wait counts against the rate.
	maxLatencySeconds = 0.4
	// A reported queue is believed for queueReportLifetime, and up to maxQueueSeconds.
	queueReportLifetime = 2 * time.Second
	maxQueueSeconds     = 10
)

// Tier orders holders before their speed does.
type Tier uint8

// The tiers, best first.
const (
	TierHealthy Tier = iota
	// TierUncertain has unknown presence, or is not on record as having the file.
	TierUncertain
	// TierSuspect is silent, failed recently, or had a damaged copy of the file.
	TierSuspect
	TierOffline
)

// rateMeter averages the speed of transfers.
type rateMeter struct {
	bytes, seconds float64
	sampledAt      time.Time
}

func (m *rateMeter) getFreshness(now time.Time, lifetime time.Duration) float64 {
	return float64(lifetime) / (float64(lifetime) + float64(max(now.Sub(m.sampledAt), 0)))
}

func (m *rateMeter) addSample(now time.Time, lifetime time.Duration, bytes, seconds float64) {
	weight := min(m.getFreshness(now, lifetime), maxSampleSeconds/max(m.seconds, maxSampleSeconds))
	*m = rateMeter{weight*m.bytes + bytes, weight*m.seconds + seconds, now}
}

// getRate returns bytes per second.
func (m *rateMeter) getRate(now time.Time, lifetime time.Duration, priorRate float64) float64 {
	weight := m.getFreshness(now, lifetime)
	return (weight*m.bytes + priorBytes) / (weight*m.seconds + priorBytes/priorRate)
}

type readState struct {
	// shortestTime is the least time of a response, as of shortestAt.
	shortestTime time.Duration
	shortestAt   time.Time

	meter          rateMeter
	latencySeconds float64
	finishedAt     time.Time
	// pending are this gateway's requests in deadline order, in which the peer sends them.
	pending []*Read
	// At reportedAt the peer had queuedBytes for other gateways, of which deferredBytes yield to urgent requests.
	// reportedBytes includes those for this gateway.
	queuedBytes, deferredBytes, reportedBytes int64
	reportedAt                                time.Time
	count, bytes                              int64
}

// Estimate describes a peer at one instant.
type Estimate struct {
	Tier Tier
	// IsOnline means that some gateway has a session with the peer.
	IsLocal, IsOnline bool
	// Rate is what this gateway has recently obtained, and Capacity what the idle uplink gives, in bytes per second.
	Rate, Capacity float64
	LatencySeconds float64
	// BacklogSeconds is the work before a new request, and foreignSeconds the part that other gateways requested.
	BacklogSeconds, foreignSeconds float64
}

// PredictTime returns the time until length bytes have arrived.
func (e *Estimate) PredictTime(length int64) time.Duration {
	return ConvertSeconds(max(e.LatencySeconds, e.BacklogSeconds) + float64(length)/e.Rate)
}

// getReadRate requires the mutex, as does getSampleLifetime.
func (p *Peer) getReadRate(now time.Time) float64 {
	return p.reads.meter.getRate(now, p.getSampleLifetime(), cmp.Or(p.presence.capacity, defaultBytesPerSecond))
}

func (p *Peer) getSampleLifetime() time.Duration {
	if p.presence.capacity > 0 {
		return busySampleLifetime
	}
	return capacitySampleLifetime
}

// EstimateRead predicts a request that is due in timeLeft.
func (p *Peer) EstimateRead(now time.Time, timeLeft time.Duration) Estimate {
	p.mutex.Lock()
	p.refreshPresence(now)
	reads, state, isPenalized := &p.reads, p.presence.state, now.Before(p.penalizedUntil)
	e := Estimate{IsLocal: p.presence.isLocal, IsOnline: state == presence.Online, Rate: p.getReadRate(now), LatencySeconds: reads.latencySeconds}
	if e.Capacity = cmp.Or(p.presence.capacity, e.Rate); reads.count == 0 {
		e.LatencySeconds = p.table.GetTailLatency().Seconds() / 2
	}
	if age := now.Sub(reads.reportedAt); age < queueReportLifetime {
		queuedBytes := reads.queuedBytes
		if timeLeft < link.DeferredDeadline {
			queuedBytes -= reads.deferredBytes
		}
		e.foreignSeconds = max(min(float64(queuedBytes)/e.Capacity, maxQueueSeconds)-age.Seconds(), 0)
	}
	if e.BacklogSeconds = e.foreignSeconds; len(reads.pending) > 0 {
		if earlier := reads.pending[:reads.countDueBy(now.Add(timeLeft))]; len(earlier) > 0 {
			remaining, _ := predictLast(now, earlier, e.Rate)
			e.BacklogSeconds = max(e.BacklogSeconds, remaining.Seconds())
		}
	}
	p.mutex.Unlock()

	switch isSilent := p.getSilence(now) > p.GetProbeDelay(); {
	case state == presence.Offline:
		e.Tier = TierOffline
	case isSilent:
		// Probes find out when the peer is back, so that no read has to.
		e.Tier = TierSuspect
		p.probeIfQuiet(now)
	case isPenalized:
		e.Tier = TierSuspect
	case state != presence.Online:
		e.Tier = TierUncertain
	}
	return e
}

// ConvertSeconds returns seconds as a duration.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
