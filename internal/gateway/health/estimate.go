package health

import (
	"cmp"
	"time"

	"github.com/selwyn-commons/holdfast/internal/presence"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// defaultBytesPerSecond is assumed of a link that is neither measured nor reported.
	defaultBytesPerSecond = 2.5e6
	// A rate's prior weighs as much as priorBytes of samples, and its samples cover at most maxSampleSeconds.
	priorBytes       = 192 << 10
	maxSampleSeconds = 1
	// Samples count half after these times. A peer that reports its capacity is slow only while it is busy.
	busySampleLifetime, capacitySampleLifetime = time.Second, 30 * time.Second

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

// Priority selects the load that a request has to wait for.
type Priority uint8

// A deferred request waits for all others, and an urgent one only for urgent ones.
const (
	Urgent Priority = iota
	Deferred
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
	meter          rateMeter
	latencySeconds float64
	finishedAt     time.Time
	// outstandingBytes are this gateway's requests, and queuedBytes what the peer reported at reportedAt.
	outstandingBytes, queuedBytes [Deferred + 1]int64
	reportedAt                    time.Time
	count, bytes                  int64
}

// Estimate describes a peer at one instant.
type Estimate struct {
	Tier    Tier
	IsLocal bool
	// Rate is what this gateway has recently obtained, and Capacity what the idle uplink gives, in bytes per second.
	Rate, Capacity float64
	LatencySeconds float64
	// BacklogSeconds is the work before a new request. QueueSeconds is the work that the peer last reported.
	BacklogSeconds, QueueSeconds float64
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

// EstimateRead predicts a request of the given priority.
func (p *Peer) EstimateRead(now time.Time, priority Priority) Estimate {
	p.mutex.Lock()
	p.refreshPresence(now)
	reads, state, isPenalized := &p.reads, p.presence.state, now.Before(p.penalizedUntil)
	e := Estimate{IsLocal: p.presence.isLocal, Rate: p.getReadRate(now), LatencySeconds: reads.latencySeconds}
	if e.Capacity = cmp.Or(p.presence.capacity, e.Rate); reads.count == 0 {
		e.LatencySeconds = p.table.GetTailLatency().Seconds() / 2
	}
	if age := now.Sub(reads.reportedAt); age < queueReportLifetime {
		e.QueueSeconds = min(float64(reads.queuedBytes[priority])/e.Capacity, maxQueueSeconds)
		e.BacklogSeconds = e.QueueSeconds - age.Seconds()
	}
	e.BacklogSeconds = max(e.BacklogSeconds, float64(reads.outstandingBytes[priority])/e.Rate)
	p.mutex.Unlock()

	switch isSilent := p.getSilence(now) > p.table.getProbeDelay(); {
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

// Read is a request in progress.
type Read struct {
	StartedAt time.Time
	peer      *Peer
	length    int64
	priority  Priority
	// wasIdle means that no other request of this gateway preceded it.
	wasIdle bool
}

// BeginRead adds a request to the peer's load. Finish or Abandon must follow.
func (p *Peer) BeginRead(now time.Time, length int64, priority Priority) Read {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	read := Read{now, p, length, priority, p.reads.outstandingBytes[priority] == 0}
	read.addLoad(length)
	return read
}

func (r *Read) addLoad(delta int64) {
	for priority := r.priority; priority <= Deferred; priority++ {
		r.peer.reads.outstandingBytes[priority] += delta
	}
}

// Finish records a response.
func (r *Read) Finish(now time.Time, response *wire.ReadResponse) {
	p, reads := r.peer, &r.peer.reads
	p.RecordQueue(now, response)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.addLoad(-r.length)
	elapsedSeconds := now.Sub(r.StartedAt).Seconds()
	if waitSeconds := max(elapsedSeconds-float64(r.length)/p.getReadRate(now), 0); !r.wasIdle {
		transferSeconds := min(now.Sub(reads.finishedAt).Seconds(), max(elapsedSeconds-reads.latencySeconds, elapsedSeconds/2))
		reads.meter.addSample(now, p.getSampleLifetime(), float64(r.length), max(transferSeconds, 0))
	} else {
		p.table.fetchTail.AddSample(ConvertSeconds(waitSeconds))
		latencySeconds := min(waitSeconds, maxLatencySeconds)
		if reads.latencySeconds += latencyWeight * (latencySeconds - reads.latencySeconds); reads.count == 0 {
			reads.latencySeconds = latencySeconds
		}
		if waitSeconds == 0 || waitSeconds > maxLatencySeconds {
			reads.meter.addSample(now, p.getSampleLifetime(), float64(r.length), elapsedSeconds-latencySeconds)
		}
	}
	reads.finishedAt, reads.count, reads.bytes = now, reads.count+1, reads.bytes+r.length
}

// Abandon records a request that failed or was cancelled. overdue is for how long it had been late, if at all.
func (r *Read) Abandon(now time.Time, overdue time.Duration) {
	p := r.peer
	p.mutex.Lock()
	r.addLoad(-r.length)
	if overdue > 0 {
		p.reads.meter.addSample(now, p.getSampleLifetime(), 0, max(min(overdue, now.Sub(p.reads.meter.sampledAt)), 0).Seconds())
	}
	p.mutex.Unlock()
	if overdue > p.table.GetTailLatency() {
		// The probe marks a vanished peer before further reads choose it.
		p.probeIfQuiet(now)
	}
}

// RecordQueue records the queue that the peer reported in a response.
func (p *Peer) RecordQueue(now time.Time, response *wire.ReadResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queuedBytes := max(response.QueuedBytes, 0)
	p.reads.queuedBytes = [...]int64{Urgent: max(queuedBytes-max(response.DeferredBytes, 0), 0), Deferred: queuedBytes}
	p.reads.reportedAt, p.answeredAt = now, now
	p.silentSince.Store(nil)
}

// ConvertSeconds returns seconds as a duration.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
