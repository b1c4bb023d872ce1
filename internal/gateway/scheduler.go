package gateway

import (
	"math"
	"math/rand/v2"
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
	// minProbeDelay is the least silence before a probe, and the least time that a peer gets to answer it.
	minProbeDelay = 25 * time.Millisecond
	probeTimeout  = 5 * time.Second
	// quietBytes is what a peer's uplink could have sent during a silence before the peer is probed.
	quietBytes = 2 << 10
	// maxProbeSampleFactor, times the probe delay, is the longest round trip that counts as a sample.
	maxProbeSampleFactor = 8
	// reprobeInterval is the least time between probes of a peer that stays silent.
	reprobeInterval = 500 * time.Millisecond

	// Each fetch earns one hedge token, and a hedge on latency costs hedgeCost.
	hedgeCost      = 16
	maxHedgeTokens = 64 * hedgeCost

	// estimateWeight is the weight of a new sample in a peer's moving averages.
	estimateWeight = 0.25
	// bulkBytes is the least load at which a fetch measures the uplink instead of the latency.
	bulkBytes = 64 << 10
	// estimateLifetime is the age at which a measurement counts half, so that a once-slow peer is tried again.
	estimateLifetime = 30 * time.Second
	// servedLifetime is the time constant over which the bytes that a peer served are remembered. It spans the daily
	// cycle, so that peers which served all night are spared while the others are online.
	servedLifetime = 24 * time.Hour
	// maxReportedQueueBytes and minUplinkBytesPerSecond bound what a peer's own statements add to its timeouts.
	maxReportedQueueBytes   = 64 << 20
	minUplinkBytesPerSecond = 1 << 10

	// baseCostSeconds and costJitter make holders whose expected times differ by noise equal.
	baseCostSeconds = 0.005
	costJitter      = 0.25
	// forwardedCostSeconds prices the work of the second gateway, when the peer has no link to this one.
	forwardedCostSeconds = 0.02

	failurePenalty    = time.Second
	corruptionPenalty = 30 * time.Second

	// A guarded call is checked every guardInterval, and fails once its peer is silent for silenceTimeout.
	guardInterval  = 50 * time.Millisecond
	silenceTimeout = 3 * time.Second
)

// tier orders holders before their cost does.
type tier uint8

const (
	// The zero value is a holder that is online and on record as having the file.
	_ tier = iota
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
	// fetchTail is the time that fetches take beyond their transfer time; probeTail is the round trip of probes.
	fetchTail, probeTail tailEstimator
	hedgeTokens          atomic.Int64
	latePeers            latePeerSet
}

func newScheduler(g *Gateway) *scheduler {
	s := &scheduler{gateway: g}
	s.fetchTail.nanoseconds.Store(int64(initialTailLatency))
	s.probeTail.nanoseconds.Store(int64(initialTailLatency))
	s.hedgeTokens.Store(maxHedgeTokens)
	return s
}

func (s *scheduler) getPeer(peerID uint64) *peerState {
	state, ok := s.peers.Load(peerID)
	if !ok {
		state, _ = s.peers.LoadOrStore(peerID, &peerState{scheduler: s, id: peerID})
	}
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

// peerState is one peer's load, speed and liveness as this gateway sees them.
type peerState struct {
	scheduler *scheduler
	id        uint64
	reads     readTally

	mutex            sync.Mutex
	outstandingBytes int64
	// reportedQueueBytes, latencySeconds, secondsPerByte and servedBytes are as of measuredAt.
	reportedQueueBytes             int64
	latencySeconds, secondsPerByte float64
	servedBytes                    float64
	measuredAt                     time.Time

	answeredAt time.Time
	// silentSince is the time of the first probe or failure that no answer has followed; zero if there is none.
	silentSince    time.Time
	probedAt       time.Time
	isProbing      bool
	penalizedUntil time.Time
	connectionAge  connectionAge
}

// estimate predicts one fetch from one holder.
type estimate struct {
	peer        *peerState
	holderIndex int
	tier        tier
	// loadBytes is the fetch and what is queued before it; transferTime is what the uplink needs for them.
	loadBytes              int64
	transferTime, duration time.Duration
	cost, servedBytes      float64
	// secondsPerByte is 0 while the uplink is unknown.
	secondsPerByte float64
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (p *peerState) estimateFetch(now time.Time, length int64) estimate {
	peers := p.scheduler.gateway.peers
	state, details := peers.GetPeer(p.id)
	declaredSecondsPerByte := 0.0
	if uplink := details.GetSpec().GetUplinkBytesPerSecond(); uplink > 0 {
		declaredSecondsPerByte = 1 / float64(max(uplink, minUplinkBytesPerSecond))
	}

	p.mutex.Lock()
	age := now.Sub(p.measuredAt).Seconds()
	freshness := 1 / (1 + max(age, 0)/estimateLifetime.Seconds())
	secondsPerByte := max(declaredSecondsPerByte, p.secondsPerByte*freshness)
	result := estimate{peer: p, loadBytes: p.outstandingBytes + length, servedBytes: p.decayServedBytes(age), secondsPerByte: secondsPerByte}
	if secondsPerByte > 0 {
		// The reported queue includes this gateway's requests, and has drained since the report.
		remainingBytes := max(float64(p.reportedQueueBytes)-age/secondsPerByte, 0)
		result.loadBytes = max(p.outstandingBytes, int64(remainingBytes)) + length
	}
	transferSeconds := float64(result.loadBytes) * secondsPerByte
	seconds := p.latencySeconds*freshness + transferSeconds
	ageCost := p.connectionAge.observeConnection(details.GetConnectionId(), now)
	isSilent := !p.silentSince.IsZero()
	isSuspect := now.Before(p.penalizedUntil) || (isSilent && now.Sub(p.silentSince) > p.scheduler.getProbeDelay())
	p.mutex.Unlock()

	result.transferTime, result.duration = convertSeconds(transferSeconds), convertSeconds(seconds)
	result.cost = (baseCostSeconds + seconds) * ageCost * (1 + costJitter*rand.Float64())
	if !peers.IsLocal(p.id) {
		result.cost += forwardedCostSeconds
	}
	switch {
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

func (p *peerState) decayServedBytes(ageSeconds float64) float64 {
	return p.servedBytes * math.Exp(-max(ageSeconds, 0)/servedLifetime.Seconds())
}

func (p *peerState) addOutstandingBytes(delta int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outstandingBytes += delta
}

// recordDuration updates the speed estimates. A cancelled fetch has no answer, and its duration is a lower bound.
func (p *peerState) recordDuration(now time.Time, predicted *estimate, elapsed time.Duration, answer *wire.ReadResponse, length int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	age := now.Sub(p.measuredAt).Seconds()
	freshness := 1 / (1 + max(age, 0)/estimateLifetime.Seconds())
	p.latencySeconds *= freshness
	p.secondsPerByte *= freshness
	p.servedBytes, p.measuredAt = p.decayServedBytes(age)+float64(length), now
	if answer != nil {
		p.reportedQueueBytes = min(max(answer.QueuedBytes, 0), maxReportedQueueBytes)
	}
	if loadBytes := max(predicted.loadBytes, p.reportedQueueBytes+int64(length)); loadBytes >= bulkBytes {
		sample := max(elapsed.Seconds()-p.latencySeconds, elapsed.Seconds()/4) / float64(loadBytes)
		p.secondsPerByte = updateAverage(p.secondsPerByte, sample)
	} else {
		p.latencySeconds = updateAverage(p.latencySeconds, max(elapsed-predicted.transferTime, 0).Seconds())
	}
}

func updateAverage(average, sample float64) float64 {
	if average == 0 {
		return sample
	}
	return average + estimateWeight*(sample-average)
}
