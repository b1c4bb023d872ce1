package health

import (
	"slices"
	"sort"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// deadlineTolerance is the difference within which a peer may order two deadlines otherwise than the gateway.
const deadlineTolerance = 50 * time.Millisecond

// Read is a request in progress.
type Read struct {
	StartedAt time.Time
	// Transfer may be nil. It is set before BeginRead.
	Transfer *Transfer
	peer     *Peer
	length   int64
	dueAt    time.Time
	// ownBytes were this gateway's pending requests at StartedAt, and ownDeferredBytes those with distant deadlines.
	ownBytes, ownDeferredBytes int64
	isDeferred                 bool

	// The peer's mutex guards the remaining fields.
	// progressAt is when the transfer of this request, or of those before it, is taken to have begun.
	progressAt time.Time
	// hasWaited means that another request of this gateway went first.
	hasWaited bool
}

func (s *readState) countDueBy(dueAt time.Time) int {
	return sort.Search(len(s.pending), func(index int) bool { return s.pending[index].dueAt.After(dueAt) })
}

// BeginRead initializes r and adds it to the peer's load. Finish or Abandon must follow.
func (p *Peer) BeginRead(r *Read, now time.Time, length int64, timeLeft time.Duration, e *Estimate) {
	*r = Read{
		StartedAt: now, Transfer: r.Transfer, peer: p, length: length, dueAt: now.Add(timeLeft), isDeferred: timeLeft >= link.DeferredDeadline,
		progressAt: now.Add(ConvertSeconds(max(e.LatencySeconds, e.foreignSeconds))),
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.reads.pending {
		if r.ownBytes += other.length; other.isDeferred {
			r.ownDeferredBytes += other.length
		}
	}
	p.reads.pending = slices.Insert(p.reads.pending, p.reads.countDueBy(r.dueAt), r)
}

// predictLast is Predict for the last of reads, which follows the others.
func predictLast(now time.Time, reads []*Read, rate float64) (remaining, overdue time.Duration) {
	var length int64
	for _, r := range reads {
		length += r.length
	}
	elapsed := now.Sub(reads[len(reads)-1].progressAt)
	overdue = max(elapsed-ConvertSeconds(float64(reads[0].length)/rate), 0)
	// A late response is expected to need as long again as it is late.
	return ConvertSeconds(float64(length)/rate) - elapsed + 2*overdue, overdue
}

// Predict returns the expected time until the response, and for how long the peer has been behind rate.
func (r *Read) Predict(now time.Time, rate float64) (remaining, overdue time.Duration) {
	r.peer.mutex.Lock()
	defer r.peer.mutex.Unlock()
	if index := slices.Index(r.peer.reads.pending, r); index >= 0 {
		return predictLast(now, r.peer.reads.pending[:index+1], rate)
	}
	return 0, 0
}

// Finish records a response.
func (r *Read) Finish(now time.Time, response *wire.ReadResponse) {
	p, reads := r.peer, &r.peer.reads
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reads.queuedBytes, reads.deferredBytes = max(response.QueuedBytes, r.ownBytes)-r.ownBytes, max(response.DeferredBytes, r.ownDeferredBytes)-r.ownDeferredBytes
	reads.reportedBytes, reads.reportedAt, p.answeredAt = response.QueuedBytes, now, now
	p.silentSince.Store(nil)
	index := slices.Index(reads.pending, r)
	reads.pending = slices.Delete(reads.pending, index, index+1)
	for _, later := range reads.pending[reads.countDueBy(r.dueAt.Add(-deadlineTolerance)):] {
		if later.hasWaited = true; now.After(later.progressAt) {
			later.progressAt = now
		}
	}
	if r.addSamples(now); response.QueuedBytes == 0 {
		r.measureNetworkDelay(now)
	}
	reads.finishedAt, reads.count, reads.bytes = now, reads.count+1, reads.bytes+r.length
}

// addSamples divides a response's time between the peer's latency and its rate. It requires the mutex.
func (r *Read) addSamples(now time.Time) {
	p, reads, elapsedSeconds := r.peer, &r.peer.reads, now.Sub(r.StartedAt).Seconds()
	if r.hasWaited {
		transferSeconds := min(now.Sub(reads.finishedAt).Seconds(), max(elapsedSeconds-reads.latencySeconds, elapsedSeconds/2))
		reads.meter.addSample(now, p.getSampleLifetime(), float64(r.length), max(transferSeconds, 0))
		return
	}
	waitSeconds := max(elapsedSeconds-float64(r.length)/p.getReadRate(now), 0)
	p.table.fetchTail.AddSample(ConvertSeconds(waitSeconds))
	latencySeconds := min(waitSeconds, maxLatencySeconds)
	if reads.latencySeconds += latencyWeight * (latencySeconds - reads.latencySeconds); reads.count == 0 {
		reads.latencySeconds = latencySeconds
	}
	p.latency.Store(int64(ConvertSeconds(reads.latencySeconds)))
	if waitSeconds == 0 || waitSeconds > maxLatencySeconds {
		reads.meter.addSample(now, p.getSampleLifetime(), float64(r.length), elapsedSeconds-latencySeconds)
	}
}

// Abandon records a request that failed or was cancelled.
func (r *Read) Abandon(now time.Time) {
	p, reads := r.peer, &r.peer.reads
	p.mutex.Lock()
	index := slices.Index(reads.pending, r)
	_, overdue := predictLast(now, reads.pending[:index+1], p.getReadRate(now))
	if reads.pending = slices.Delete(reads.pending, index, index+1); overdue > 0 {
		reads.meter.addSample(now, p.getSampleLifetime(), 0, max(min(overdue, now.Sub(reads.meter.sampledAt)), 0).Seconds())
	}
	p.mutex.Unlock()
	if overdue > p.table.GetTailLatency() {
		// The probe marks a vanished peer before further reads choose it.
		p.probeIfQuiet(now)
	}
}
