package gateway

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/presence"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// A tailEstimator moves by tailStep for each sample, within the two limits.
	tailQuantile       = 0.95
	tailStep           = 0.05
	initialTailLatency = 10 * time.Millisecond
	minTailLatency     = 4 * time.Millisecond
	maxTailLatency     = 400 * time.Millisecond

	// Each fetch earns one hedge token, and a hedge on latency costs hedgeCost.
	hedgeCost      = 16
	maxHedgeTokens = 64 * hedgeCost

	// estimateWeight is the weight of a new sample in a peer's moving averages.
	estimateWeight = 0.25
	// bulkBytes is the least load at which a fetch measures the uplink instead of the latency.
	bulkBytes = 64 << 10
	// estimateLifetime is the age at which a measurement counts half, so that a once-slow peer is tried again.
	estimateLifetime = 30 * time.Second
	// maxReportedQueueBytes and minUplinkBytesPerSecond bound what a peer's own statements add to its timeouts.
	maxReportedQueueBytes   = 64 << 20
	minUplinkBytesPerSecond = 1 << 10

	recentPeerCount = 1 << 15

	failurePenalty    = time.Second
	corruptionPenalty = 30 * time.Second
)

// tier orders holders before their cost does.
type tier uint8

const (
	// tierHealthy is online, and on record as having the file.
	tierHealthy tier = iota
	// tierUncertain has unknown presence, or is not on record as having the file.
	tierUncertain
	// tierSuspect is silent, failed recently, or had a damaged copy of the file.
	tierSuspect
	tierOffline
)

// scheduler keeps what a gateway has measured about peers.
type scheduler struct {
	gateway *Gateway
	peers   sync.Map // peer ID to *peerState
	// recentPeers is a direct-mapped cache of peers, whose lookups take several cache misses.
	recentPeers [recentPeerCount]atomic.Pointer[peerState]
	// startedAt is the origin of the times that are stored in atomic integers.
	startedAt time.Time
	// fetchTail is the time that fetches take beyond their transfer time; probeTail is the round trip of probes.
	fetchTail, probeTail tailEstimator
	hedgeTokens          atomic.Int64
	latePeers            latePeerSet
}

func newScheduler(g *Gateway) *scheduler {
	s := &scheduler{gateway: g, startedAt: time.Now()}
	s.fetchTail.nanoseconds.Store(int64(initialTailLatency))
	s.probeTail.nanoseconds.Store(int64(initialTailLatency))
	s.hedgeTokens.Store(maxHedgeTokens)
	return s
}

func (s *scheduler) getPeer(peerID uint64) *peerState {
	recent := &s.recentPeers[peerID%recentPeerCount]
	if state := recent.Load(); state != nil && state.id == peerID {
		return state
	}
	state, ok := s.peers.Load(peerID)
	if !ok {
		state, _ = s.peers.LoadOrStore(peerID, &peerState{scheduler: s, id: peerID})
	}
	recent.Store(state.(*peerState))
	return state.(*peerState)
}

func (s *scheduler) getTailLatency() time.Duration { return s.fetchTail.getLatency() }

// getProbeDelay grows when fetches and probes are both slow, so that an overloaded gateway does not take every peer
// for stalled. Saturated uplinks slow only the fetches, and leave it short.
func (s *scheduler) getProbeDelay() time.Duration {
	return max(2*min(s.fetchTail.getLatency(), s.probeTail.getLatency()), minProbeDelay)
}

// tailEstimator tracks the 95th percentile of a stream of latencies.
type tailEstimator struct{ nanoseconds atomic.Int64 }

func (e *tailEstimator) getLatency() time.Duration { return time.Duration(e.nanoseconds.Load()) }

// addSample may lose a concurrent update, which only skips a sample.
func (e *tailEstimator) addSample(sample time.Duration) {
	tail, factor := e.getLatency(), 1-tailStep*(1-tailQuantile)
	if sample > tail {
		factor = 1 + tailStep*tailQuantile
	}
	e.nanoseconds.Store(int64(min(max(time.Duration(float64(tail)*factor), minTailLatency), maxTailLatency)))
}

func (s *scheduler) earnHedgeToken() {
	if s.hedgeTokens.Load() < maxHedgeTokens {
		s.hedgeTokens.Add(1)
	}
}

func (s *scheduler) trySpendHedgeTokens() bool {
	tokens := s.hedgeTokens.Load()
	return tokens >= hedgeCost && s.hedgeTokens.CompareAndSwap(tokens, tokens-hedgeCost)
}

// peerState is one peer's load, speed and liveness as this gateway sees them. Every fetch reads those of all its holders,
// so estimates take no lock. One that mixes two measurements is as good as either.
type peerState struct {
	scheduler *scheduler
	id        uint64
	presence  cachedPresence

	outstandingBytes atomic.Int64
	// reportedQueueBytes, latencySeconds and secondsPerByte are as of measuredAt.
	reportedQueueBytes             atomic.Int64
	latencySeconds, secondsPerByte atomicFloat
	measuredAt                     atomic.Int64
	// silentSince is the time of the first probe or failure that no answer has followed; nil if there is none.
	silentSince, penalizedUntil atomic.Pointer[time.Time]

	reads readTally

	// mutex guards the remaining fields, and the changes of silentSince and penalizedUntil.
	mutex                sync.Mutex
	answeredAt, probedAt time.Time
	isProbing            bool
}

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) loadValue() float64       { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) storeValue(value float64) { f.bits.Store(math.Float64bits(value)) }

// estimate predicts one fetch from one holder.
type estimate struct {
	peer        *peerState
	holderIndex int
	tier        tier
	// loadBytes is the fetch and what is queued before it; transferTime is what the uplink needs for them.
	loadBytes              int64
	transferTime, duration time.Duration
	// queueSeconds is the part of transferTime before the fetch.
	queueSeconds float64
	// secondsPerByte is 0 while the uplink is unknown.
	secondsPerByte float64
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// getMeasurementAge returns the seconds since the last measurement, and the weight that it still has.
func (p *peerState) getMeasurementAge(now time.Time) (seconds, freshness float64) {
	seconds = float64(max(int64(now.Sub(p.scheduler.startedAt))-p.measuredAt.Load(), 0)) / float64(time.Second)
	return seconds, 1 / (1 + seconds/estimateLifetime.Seconds())
}

func (p *peerState) estimateFetch(now time.Time, length int64) estimate {
	p.refreshPresence(now)
	age, freshness := p.getMeasurementAge(now)
	result := estimate{peer: p, secondsPerByte: max(p.secondsPerByte.loadValue()*freshness, p.presence.secondsPerByte.loadValue())}
	queuedBytes := p.outstandingBytes.Load()
	if result.secondsPerByte > 0 {
		// The reported queue includes this gateway's requests, and has drained since the report.
		queuedBytes = max(queuedBytes, int64(max(float64(p.reportedQueueBytes.Load())-age/result.secondsPerByte, 0)))
	}
	result.loadBytes, result.queueSeconds = queuedBytes+length, float64(queuedBytes)*result.secondsPerByte
	result.transferTime = convertSeconds(float64(result.loadBytes) * result.secondsPerByte)
	result.duration = result.transferTime + convertSeconds(p.latencySeconds.loadValue()*freshness)

	silence, penalizedUntil := p.getSilence(now), p.penalizedUntil.Load()
	isSilent := silence > 0
	isSuspect := (penalizedUntil != nil && now.Before(*penalizedUntil)) || (isSilent && silence > p.scheduler.getProbeDelay())
	switch state := p.presence.getState(); {
	case state == presence.Offline:
		result.tier = tierOffline
	case isSuspect:
		result.tier = tierSuspect
		if isSilent {
			// Probes find out when the peer is back, so that no read has to.
			p.probeIfQuiet(now)
		}
	case state != presence.Online:
		result.tier = tierUncertain
	}
	return result
}

func (p *peerState) addOutstandingBytes(delta int64) { p.outstandingBytes.Add(delta) }

// recordDuration updates the speed estimates. A cancelled fetch has no answer, and its duration is a lower bound.
// It may lose a concurrent update, which only skips a sample.
func (p *peerState) recordDuration(now time.Time, predicted *estimate, elapsed time.Duration, answer *wire.ReadResponse, length int) {
	_, freshness := p.getMeasurementAge(now)
	latencySeconds, secondsPerByte := p.latencySeconds.loadValue()*freshness, p.secondsPerByte.loadValue()*freshness
	if answer != nil {
		p.reportedQueueBytes.Store(min(max(answer.QueuedBytes, 0), maxReportedQueueBytes))
	}
	if loadBytes := max(predicted.loadBytes, p.reportedQueueBytes.Load()+int64(length)); loadBytes >= bulkBytes {
		secondsPerByte = updateAverage(secondsPerByte, max(elapsed.Seconds()-latencySeconds, elapsed.Seconds()/4)/float64(loadBytes))
	} else {
		latencySeconds = updateAverage(latencySeconds, max(elapsed-predicted.transferTime, 0).Seconds())
	}
	p.latencySeconds.storeValue(latencySeconds)
	p.secondsPerByte.storeValue(secondsPerByte)
	p.measuredAt.Store(int64(now.Sub(p.scheduler.startedAt)))
}

func updateAverage(average, sample float64) float64 {
	if average == 0 {
		return sample
	}
	return average + estimateWeight*(sample-average)
}
