package presence

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/liveness"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// A gateway compares itself with at most maxNeighbours others. With one, a delay could be on either side.
	minNeighbours, maxNeighbours = 2, 6

	// While it is in use, a gateway exchanges sampleBytes with one neighbour every sampleInterval. A delay of
	// sampleThreshold starts a round, which exchanges roundBytes with all. The bytes expose packet loss and fair queues.
	sampleInterval  = 100 * time.Millisecond
	sampleBytes     = 4 << 10
	sampleThreshold = 20 * time.Millisecond
	roundBytes      = 16 << 10
	roundThreshold  = 40 * time.Millisecond
	roundTimeout    = 2 * time.Second
	// roundInterval separates the rounds while their result does not change.
	roundInterval = 300 * time.Millisecond
	// slowRoundCount consecutive rounds make a gateway slow.
	slowRoundCount = 2
	// Sampling ends after inactivityTimeout without RecordActivity.
	inactivityTimeout = 10 * time.Second
)

var loadPadding [roundBytes]byte

// loadMonitor decides whether the local gateway is slow. It is delayed when two thirds of its neighbours answer late,
// which happens when its own network or CPU has a queue. It is slow when those neighbours are not delayed themselves.
//
// A gateway reports that it is delayed before its last round, so of any set of gateways the last to report cannot
// count the others: they are never all slow. See journal/slow-gateways.md.
type loadMonitor struct {
	neighbours  atomic.Pointer[[]*gateway]
	hasActivity atomic.Bool
	// wake is signalled when hasActivity becomes true.
	wake         chan struct{}
	wasRoundLate atomic.Bool
	exclusion    exclusion
}

// roundResult counts the neighbours of a round.
type roundResult struct {
	neighbourCount int
	// promptCount answered in time. witnessCount answered late, and were not delayed. delayedCount were delayed.
	promptCount, witnessCount, delayedCount int
}

func (r roundResult) exceedsThird(count int) bool { return 3*count > r.neighbourCount }

func (r roundResult) isSlow() bool { return !r.exceedsThird(r.neighbourCount - r.witnessCount) }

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
	return &wire.GatewayLoad{Delayed: v.load.isDelayed(), SlowMs: v.load.exclusion.getRemainingTime().Milliseconds(), ActiveCallCount: activeCallCount}
}

// MonitorLoad updates IsSlow until ctx ends.
func (v *View) MonitorLoad(ctx context.Context) {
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

// selectNeighbours also starts sampling, which measures their round trips before there is load.
func (v *View) selectNeighbours(gateways []*gateway) {
	key := uint64(owner.ComputeGatewayID(v.localAddress))
	others := slices.DeleteFunc(slices.Clone(gateways), func(g *gateway) bool { return g.address == v.localAddress })
	slices.SortFunc(others, func(a, b *gateway) int {
		return cmp.Compare(owner.ComputeScore(key, b.id), owner.ComputeScore(key, a.id))
	})
	v.load.neighbours.Store(&others)
	v.RecordActivity()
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
	for index := 0; syncutil.Sleep(ctx, sampleInterval); index++ {
		if m.hasActivity.Swap(false) {
			activeAt = time.Now()
		} else if time.Since(activeAt) >= inactivityTimeout {
			return
		}
		switch neighbours := m.listNeighbours(); {
		case len(neighbours) < minNeighbours:
			m.wasRoundLate.Store(false)
			m.endExclusion()
		case m.isDelayed() || isSampleLate(ctx, neighbours[index%len(neighbours)]):
			m.runRounds(ctx, neighbours)
		}
	}
}

func isSampleLate(ctx context.Context, neighbour *gateway) bool {
	timeout := roundTimeout
	if neighbour.minRoundTrip.Load() != 0 {
		timeout = neighbour.addPathDelay(sampleThreshold)
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, _ = neighbour.getLoad(ctx, sampleBytes) // A prompt failure is no delay.
	return time.Since(start) >= timeout
}

func (m *loadMonitor) endExclusion() {
	if m.exclusion.isActive() {
		m.exclusion.setRemainingTime(0)
	}
}

// runRounds starts an exclusion after slowRoundCount slow rounds, and ends one when the others cannot take the load.
func (m *loadMonitor) runRounds(ctx context.Context, neighbours []*gateway) {
	var result roundResult
	for range slowRoundCount {
		result = measureRound(ctx, neighbours)
		m.wasRoundLate.Store(!result.exceedsThird(result.promptCount))
		if !result.isSlow() {
			break
		}
	}
	if result.isSlow() && !m.exclusion.isActive() {
		m.exclusion.startWithBackoff()
	} else if result.exceedsThird(result.delayedCount) {
		m.endExclusion()
	}
	if m.isDelayed() {
		syncutil.Sleep(ctx, roundInterval)
	}
}

// measureRound returns as soon as the answers decide whether the local gateway is slow.
func measureRound(ctx context.Context, neighbours []*gateway) roundResult {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	result := roundResult{neighbourCount: len(neighbours)}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	start := time.Now()
	for _, neighbour := range neighbours {
		calls.Go(func() {
			load, err := neighbour.getLoad(ctx, roundBytes)
			isLate := time.Since(start) > neighbour.addPathDelay(roundThreshold)
			mutex.Lock()
			defer mutex.Unlock()
			if load.GetDelayed() {
				result.delayedCount++
			}
			if !isLate {
				result.promptCount++
			} else if err == nil && !load.Delayed {
				result.witnessCount++
			}
			if result.isSlow() {
				cancel()
			} else if result.exceedsThird(result.promptCount) {
				time.AfterFunc(roundInterval, cancel) // The delayed neighbours are the last to answer.
			}
		})
	}
	calls.Wait()
	return result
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
	return threshold + 3*time.Duration(g.minRoundTrip.Load())
}
