package presence

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/base/cputime"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A gateway compares itself with at most maxNeighbours others.
	maxNeighbours = 6
	// While it is in use, a gateway exchanges sampleBytes with one neighbour every sampleInterval. The bytes expose packet
	// loss and fair queues. The delay of these samples decides how often a round runs; see getRoundInterval.
	sampleInterval = 100 * time.Millisecond
	sampleBytes    = 4 << 10
	// A round exchanges smallExchangeBytes with each neighbour, which exposes a long queue, and then roundBytes divided among
	// them, which exposes a full link even if its queue is short.
	smallExchangeBytes = 16 << 10
	roundBytes         = 2 << 20
	roundTimeout       = 2 * time.Second
	quorumTimeout      = 6 * time.Second
	// The first baselineRoundCount rounds run without a cause.
	baselineRoundCount = 3
	// An answer is late after lateThreshold beyond the path's own delay and, in a round, the fastest round's duration.
	lateThreshold = 40 * time.Millisecond
	// A second round confirms a late one after confirmationDelay, in which the others notice a delay that they share.
	confirmationDelay = 250 * time.Millisecond
	// A gateway tells the others of a late round for delayMemory. Gateways that are near a common limit are late in turns,
	// and the share of one that left would push the next over it.
	delayMemory = time.Minute
	// unknownRoundTrip lets the first exchange with a distant gateway finish.
	unknownRoundTrip = 200 * time.Millisecond
	// A gateway is busy, and not slow, if saturatedCPUShare of its processors was in use during a late round. The kernel,
	// a proxy or a hypervisor may have most of that, but a gateway with less than minOwnCPUShare serves little.
	saturatedCPUShare = 0.75
	minOwnCPUShare    = 0.125
	// Sampling ends after inactivityTimeout without RecordActivity.
	inactivityTimeout = 10 * time.Second
)

var loadPadding [roundBytes]byte

// loadMonitor decides whether the local gateway is slow. It is delayed when two thirds of its neighbours answer late,
// which happens when its own network or CPU has a queue. It is slow when those neighbours are not delayed themselves,
// unless its work helps to fill its processors and it refuses no read: it then serves its share at full capacity.
// A gateway that refuses reads also counts the neighbours that are delayed but refuse none.
//
// A gateway reports that it is delayed before it asks them, so of any set of gateways the last to report cannot
// count the others: they are never all slow. See journal/slow-gateways.md.
type loadMonitor struct {
	neighbours  atomic.Pointer[[]*gateway]
	hasActivity atomic.Bool
	// wake is signalled when hasActivity becomes true.
	wake         chan struct{}
	wasRoundLate atomic.Bool
	lateAt       atomic.Pointer[time.Time]
	exclusion    exclusion
	// The remaining fields belong to MonitorLoad. minRoundTime is 0 before the first round.
	arePeersLate    func(context.Context, time.Duration) bool
	readCPUSample   func() cputime.Sample
	isRefusingReads func() bool
	lastRoundAt     time.Time
	minRoundTime    time.Duration
	// wasRefusing is set if the gateway refused reads until its exclusion.
	wasRefusing bool
	roundCount  int
}

// RecordActivity keeps MonitorLoad sampling. An idle gateway sends nothing.
func (v *View) RecordActivity() {
	if m := &v.load; !m.hasActivity.Load() {
		m.hasActivity.Store(true)
		syncutil.Notify(m.wake)
	}
}

// IsSlow returns whether the local gateway is much slower than the others.
func (v *View) IsSlow() bool { return v.load.exclusion.isActive() }

// GetLoad returns the local gateway's answer to wire.GetLoad.
func (v *View) GetLoad(activeCallCount int64) *wire.GatewayLoad {
	return &wire.GatewayLoad{Delayed: v.load.isDelayed() || v.load.wasRecentlyLate(), SlowMs: v.load.exclusion.getRemainingTime().Milliseconds(), ActiveCallCount: activeCallCount}
}

// MonitorLoad updates IsSlow until ctx ends. arePeersLate reports whether most of the gateway's peers answer threshold later than at best.
func (v *View) MonitorLoad(ctx context.Context, arePeersLate func(ctx context.Context, threshold time.Duration) bool,
	readCPUSample func() cputime.Sample, isRefusingReads func() bool,
) {
	v.load.arePeersLate, v.load.readCPUSample, v.load.isRefusingReads = arePeersLate, readCPUSample, isRefusingReads
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.load.wake:
			v.load.sampleWhileActive(ctx)
		}
	}
}

func (m *loadMonitor) isDelayed() bool { return m.wasRoundLate.Load() || m.exclusion.isActive() }

func (m *loadMonitor) wasRecentlyLate() bool {
	lateAt := m.lateAt.Load()
	return lateAt != nil && time.Since(*lateAt) < delayMemory
}

// selectNeighbours orders the other gateways differently on each gateway, which spreads the samples.
func (v *View) selectNeighbours(gateways []*gateway) {
	key := uint64(owner.ComputeGatewayID(v.localAddress))
	others := slices.DeleteFunc(slices.Clone(gateways), func(g *gateway) bool { return g.address == v.localAddress })
	slices.SortFunc(others, func(a, b *gateway) int {
		return cmp.Compare(owner.ComputeScore(key, b.id), owner.ComputeScore(key, a.id))
	})
	v.load.neighbours.Store(&others)
}

// listNeighbours skips lost gateways. It keeps unresponsive ones, because all look so from behind a long queue.
func (m *loadMonitor) listNeighbours() (neighbours []*gateway) {
	if candidates := m.neighbours.Load(); candidates != nil {
		for _, g := range *candidates {
			if len(neighbours) == maxNeighbours {
				break
			}
			if g.getObservation() != observationLost {
				neighbours = append(neighbours, g)
			}
		}
	}
	return neighbours
}

func (m *loadMonitor) sampleWhileActive(ctx context.Context) {
	defer m.wasRoundLate.Store(false)
	activeAt := time.Now()
	var previousDelay time.Duration
	for index := 0; ctx.Err() == nil; index++ {
		// The random phase keeps the samples from following the period of a CPU quota.
		dueAt := time.Now().Add(sampleInterval/2 + rand.N(sampleInterval))
		syncutil.Sleep(ctx, time.Until(dueAt))
		if m.hasActivity.Swap(false) {
			activeAt = time.Now()
		} else if time.Since(activeAt) >= inactivityTimeout {
			return
		}
		neighbours := m.listNeighbours()
		if len(neighbours) == 0 {
			m.wasRoundLate.Store(false)
			m.endExclusion()
			continue
		}
		// One delayed sample may be the neighbour's fault.
		delay := measureDelay(ctx, neighbours[index%len(neighbours)], dueAt)
		if time.Since(m.lastRoundAt) >= m.getRoundInterval(min(delay, previousDelay)) {
			m.runRounds(ctx, neighbours)
		}
		previousDelay = delay
	}
}

// getRoundInterval spends the bytes of rounds where samples suggest a queue.
func (m *loadMonitor) getRoundInterval(sampleDelay time.Duration) time.Duration {
	switch {
	case m.exclusion.isActive() || m.roundCount < baselineRoundCount:
		return time.Second
	case m.wasRoundLate.Load():
		return 2 * time.Second
	case sampleDelay >= lateThreshold:
		return 500 * time.Millisecond
	case sampleDelay >= lateThreshold/8:
		return 3 * time.Second
	}
	return time.Minute
}

// measureDelay returns the time from dueAt to the end of a sample, without the path's own delay.
func measureDelay(ctx context.Context, neighbour *gateway, dueAt time.Time) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, neighbour.addPathDelay(lateThreshold))
	defer cancel()
	_, _ = neighbour.getLoad(ctx, sampleBytes) // A prompt failure is no delay.
	return time.Since(dueAt) - neighbour.addPathDelay(0)
}

func (m *loadMonitor) endExclusion() {
	if m.exclusion.isActive() {
		m.exclusion.setRemainingTime(0)
	}
}

// runRounds starts or extends an exclusion while only this gateway is delayed, and ends one when the others are too.
func (m *loadMonitor) runRounds(ctx context.Context, neighbours []*gateway) {
	isLate, isBusy := m.runRound(ctx, neighbours)
	if isLate {
		m.lateAt.Store(new(time.Now()))
	}
	if isLate && !m.isDelayed() {
		m.wasRoundLate.Store(true)
		if !syncutil.Sleep(ctx, confirmationDelay) {
			return
		}
		wasBusy := isBusy
		isLate, isBusy = m.runRound(ctx, neighbours)
		isBusy = isBusy || wasBusy
	}
	m.wasRoundLate.Store(isLate)
	isRefusing := m.isRefusingReads()
	isImpaired := isLate && (!isBusy || isRefusing)
	if !m.exclusion.isActive() {
		m.wasRefusing = isRefusing
	}
	m.lastRoundAt = time.Now()
	m.roundCount++
	// A lost answer neither starts nor ends an exclusion, because a full link loses many.
	isReported := func(ctx context.Context, requiredCount int, isDelayed bool) bool {
		return reachQuorum(ctx, neighbours, requiredCount, func(ctx context.Context, neighbour *gateway) bool {
			load, err := neighbour.getLoad(ctx, 0)
			// A delay at the others costs less than refusals here.
			return err == nil && (load.Delayed && (!m.wasRefusing || !load.HasCapacity)) == isDelayed
		})
	}
	if !m.exclusion.isActive() {
		if isImpaired && isReported(ctx, len(neighbours)-len(neighbours)/3, false) {
			m.exclusion.startWithBackoff()
		}
		return
	}
	if isImpaired {
		m.exclusion.setRemainingTime(max(m.exclusion.getRemainingTime(), minExclusion+roundTimeout))
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout) // The next round must precede the exclusion's end.
	defer cancel()
	if isReported(ctx, len(neighbours)/3+1, true) || !isLate && reachQuorum(ctx, neighbours, 1, lacksCapacity) {
		m.endExclusion()
	}
}

// lacksCapacity reports whether a neighbour that is not itself excluded refuses reads, or is unhealthy.
func lacksCapacity(ctx context.Context, neighbour *gateway) bool {
	load, err := neighbour.getLoad(ctx, 0)
	return err == nil && load.Delayed && !load.HasCapacity && load.SlowMs == 0
}

// runRound also asks the peers if there is one neighbour, because that neighbour's link could cause the delay.
func (m *loadMonitor) runRound(ctx context.Context, neighbours []*gateway) (isLate, isBusy bool) {
	start, before := time.Now(), m.readCPUSample()
	isLate = m.areNeighboursLate(ctx, neighbours) && (len(neighbours) > 1 || m.arePeersLate(ctx, lateThreshold))
	after, seconds := m.readCPUSample(), time.Since(start).Seconds()
	ownShare, idleShare := (after.ProcessTime-before.ProcessTime).Seconds()/seconds, (after.IdleTime-before.IdleTime).Seconds()/seconds
	return isLate, ownShare >= saturatedCPUShare || ownShare >= minOwnCPUShare && before.IdleTime > 0 && after.IdleTime > 0 && idleShare <= 1-saturatedCPUShare
}

// areNeighboursLate tries small exchanges first, because on a full link the large ones delay every later call for seconds.
// The first large exchange only sets minRoundTime.
func (m *loadMonitor) areNeighboursLate(ctx context.Context, neighbours []*gateway) bool {
	if isLate, _ := exchangeBytes(ctx, neighbours, smallExchangeBytes, 0); isLate {
		return true
	}
	start, minRoundTime := time.Now(), cmp.Or(m.minRoundTime, roundTimeout)
	isLate, hasFailure := exchangeBytes(ctx, neighbours, roundBytes/len(neighbours), minRoundTime)
	if !isLate && !hasFailure {
		m.minRoundTime = max(min(minRoundTime, time.Since(start)), 1)
	}
	return isLate
}

// exchangeBytes returns whether at least two thirds of the neighbours answer lateThreshold after expectedDuration.
func exchangeBytes(ctx context.Context, neighbours []*gateway, byteCount int, expectedDuration time.Duration) (isLate, hasFailure bool) {
	var failureCount atomic.Int64
	isPrompt := reachQuorum(ctx, neighbours, len(neighbours)/3+1, func(ctx context.Context, neighbour *gateway) bool {
		ctx, cancel := context.WithTimeout(ctx, expectedDuration+neighbour.addPathDelay(lateThreshold))
		defer cancel()
		if _, err := neighbour.getLoad(ctx, byteCount); err != nil && ctx.Err() == nil {
			failureCount.Add(1)
		}
		return ctx.Err() == nil
	})
	return !isPrompt, failureCount.Load() > 0
}

// reachQuorum calls predicate concurrently, and returns true as soon as it holds for requiredCount neighbours.
func reachQuorum(ctx context.Context, neighbours []*gateway, requiredCount int, predicate func(context.Context, *gateway) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	var count atomic.Int64
	var calls sync.WaitGroup
	for _, neighbour := range neighbours {
		calls.Go(func() {
			if predicate(ctx, neighbour) && count.Add(1) == int64(requiredCount) {
				cancel()
			}
		})
	}
	calls.Wait()
	return count.Load() >= int64(requiredCount)
}

// getLoad exchanges paddingBytes in each direction, and records the round trip.
func (g *gateway) getLoad(ctx context.Context, paddingBytes int) (*wire.GatewayLoad, error) {
	start := time.Now()
	load, _, err := wire.GetLoad.CallWithPayload(ctx, g.caller, nil, loadPadding[:paddingBytes])
	// Of two concurrent samples the larger may remain, until the next one.
	if sample, least := max(int64(time.Since(start)), 1), g.minRoundTrip.Load(); liveness.IsResponse(err) && (least == 0 || sample < least) {
		g.minRoundTrip.Store(sample)
	}
	return load, err
}

// addPathDelay adds three round trips to threshold, for the exchange itself and for TCP's slow start in each direction.
func (g *gateway) addPathDelay(threshold time.Duration) time.Duration {
	return threshold + 3*cmp.Or(time.Duration(g.minRoundTrip.Load()), unknownRoundTrip)
}
