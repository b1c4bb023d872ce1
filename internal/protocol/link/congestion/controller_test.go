package congestion

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const modelStep = 10 * time.Millisecond

// modem is a fluid model of a link whose sender sends a marker in each step.
type modem struct {
	controller Controller
	now        time.Time
	roundTrip  time.Duration
	// otherShare is the household's traffic, which does not adapt.
	capacity, otherShare, queuedBytes float64
	// bucketBytes is the size of a shaper's token bucket. Its tokens are a negative queuedBytes.
	bucketBytes float64
	// offeredRate, if not 0, is all that the sender has to send. Otherwise it has a backlog.
	offeredRate float64
	// drawExtraDelay, if set, returns a delay that does not depend on the sender.
	drawExtraDelay func() time.Duration
	// tcpRoundTrip, if not 0, makes every sample one of a busy connection, whose TCP measures this plus the modem's queue.
	tcpRoundTrip time.Duration
	pending      []Sample
}

// drawModem returns a link whose capacity the controller has measured.
func drawModem(t *rapid.T) *modem {
	m := drawUnusedModem(t)
	m.simulateSending(10 * time.Second)
	return m
}

func drawUnusedModem(t *rapid.T) *modem {
	return &modem{
		now:       time.Unix(1, 0),
		capacity:  125e3 * rapid.Float64Range(1, 500).Draw(t, "mbits"),
		roundTrip: time.Duration(rapid.IntRange(20, 120).Draw(t, "roundTripMs")) * time.Millisecond,
	}
}

func (m *modem) simulateSending(duration time.Duration) (utilization float64, delayP95 time.Duration) {
	var delays []time.Duration
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(modelStep) {
		for len(m.pending) > 0 && m.now.Sub(m.pending[0].SentAt) >= m.roundTrip+m.pending[0].Delay {
			m.controller.AddSample(m.pending[0], m.now)
			m.pending = m.pending[1:]
		}
		rate := 2 * m.capacity // TCP's slow start is no faster.
		if paced := m.controller.GetRate(m.now); paced > 0 {
			rate = min(rate, paced)
		}
		isIdle := m.offeredRate > 0 && m.offeredRate < rate
		if isIdle {
			rate = m.offeredRate
		}
		utilization += rate / m.capacity * float64(modelStep) / float64(duration)
		m.queuedBytes = max(m.queuedBytes+(rate-(1-m.otherShare)*m.capacity)*modelStep.Seconds(), -m.bucketBytes)
		delay := time.Duration(max(m.queuedBytes, 0) / m.capacity * float64(time.Second))
		if delays = append(delays, delay); m.drawExtraDelay != nil {
			delay += m.drawExtraDelay()
		}
		sample := Sample{SentAt: m.now, Delay: delay, BaseRoundTrip: m.roundTrip, ByteCount: int(rate * modelStep.Seconds()), FollowsIdle: isIdle}
		if sample.MayIncludeKernelWait = m.tcpRoundTrip > 0; m.controller.IsAmbiguous(sample) {
			sample.SeparateKernelWait(m.tcpRoundTrip+delays[len(delays)-1], m.tcpRoundTrip)
		}
		m.pending = append(m.pending, sample)
	}
	slices.Sort(delays)
	return utilization, delays[len(delays)*95/100]
}

func (m *modem) requireSending(t *rapid.T, duration time.Duration, minUtilization float64, maxDelay time.Duration) {
	t.Helper()
	if utilization, delay := m.simulateSending(duration); utilization < minUtilization || delay > maxDelay {
		t.Fatalf("utilization is %.2f and the p95 delay is %v; expected at least %.2f and at most %v", utilization, delay, minUtilization, maxDelay)
	}
}

func TestControllerFollowsCapacityWithShortQueue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModem(t)
		m.requireSending(t, 30*time.Second, 0.9, 30*time.Millisecond)
		m.capacity = max(m.capacity*rapid.Float64Range(0.1, 10).Draw(t, "factor"), 125e3)
		m.simulateSending(10 * time.Second)
		m.requireSending(t, time.Minute, 0.9, 30*time.Millisecond)
		if capacity, isSaturated := m.controller.GetCapacity(); !isSaturated || math.Abs(capacity/m.capacity-1) > 0.1 {
			t.Fatalf("capacity is %.0f, %v; expected %.0f, true", capacity, isSaturated, m.capacity)
		}
	})
}

func TestControllerYieldsToStandingQueueAndRecovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModem(t)
		m.now = m.now.Add(time.Minute)
		m.pending, m.drawExtraDelay = nil, func() time.Duration { return 300 * time.Millisecond }
		m.simulateSending(5 * time.Second)
		if utilization, _ := m.simulateSending(time.Minute); utilization < 0.03 || utilization > 0.11 {
			t.Fatalf("utilization behind a standing queue is %.3f; expected 0.03 to 0.11", utilization)
		}
		m.drawExtraDelay = nil
		m.simulateSending(time.Second)
		m.requireSending(t, time.Second, 0.85, 40*time.Millisecond)
	})
}

// Light traffic shows nothing about the capacity, so it must not become the basis of the minimum rate.
func TestBacklogAfterLightTrafficGetsItsShareBehindStandingQueue(t *testing.T) {
	for name, draw := range map[string]func(*rapid.T) *modem{"known capacity": drawModem, "unknown capacity": drawUnusedModem} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			m := draw(t)
			m.offeredRate = 10e3
			m.simulateSending(5 * time.Second)
			delay := time.Duration(rapid.IntRange(30, 300).Draw(t, "delayMs")) * time.Millisecond
			m.drawExtraDelay = func() time.Duration { return delay }
			m.simulateSending(5 * time.Second)
			m.offeredRate = 0
			m.simulateSending(15 * time.Second)
			if utilization, _ := m.simulateSending(time.Minute); utilization < 0.03 || utilization > 0.15 {
				t.Fatalf("utilization behind a standing queue is %.4f; expected 0.03 to 0.15", utilization)
			}
		}))
	}
}

func TestControllerLeavesRoomForCallAndRestoresCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawModem(t)
		m.otherShare = 0.4
		m.simulateSending(15 * time.Second)
		m.requireSending(t, time.Minute, 0.5, 40*time.Millisecond)
		m.now, m.otherShare, m.pending = m.now.Add(time.Minute), 0, nil
		m.requireSending(t, time.Second, 0.8, 30*time.Millisecond)
	})
}

// Each pause refills the bucket, and the next transfer then meets no queue until it is empty.
func TestShaperBucketIsNotTakenForCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawUnusedModem(t)
		m.capacity, m.bucketBytes = 125e3*rapid.Float64Range(2, 50).Draw(t, "slowMbits"), rapid.Float64Range(0, 256e3).Draw(t, "bucketBytes")
		m.roundTrip -= 20 * time.Millisecond * time.Duration(rapid.IntRange(0, 1).Draw(t, "isShorter"))
		m.simulateSending(10 * time.Second)
		queuedCount := 0
		for range 20 {
			m.offeredRate = 100
			m.simulateSending(3 * time.Second)
			m.offeredRate = 0
			if _, delay := m.simulateSending(3 * time.Second); delay > 35*time.Millisecond {
				queuedCount++
			}
		}
		if queuedCount > 2 {
			t.Fatalf("%d of 20 transfers caused a queue; expected at most 2, which reveal the bucket", queuedCount)
		}
		m.requireSending(t, time.Minute, 0.9, 30*time.Millisecond)
		m.capacity *= 4
		m.simulateSending(time.Minute)
		m.requireSending(t, time.Minute, 0.9, 30*time.Millisecond)
	})
}

func TestFastLinkWithoutIdleConnectionKeepsShortQueue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawUnusedModem(t)
		m.capacity, m.tcpRoundTrip = max(m.capacity, 2*FastRate), m.roundTrip
		m.simulateSending(10 * time.Second)
		m.requireSending(t, 30*time.Second, 0.9, 30*time.Millisecond)
	})
}

func TestRoundTripOfNearbyProxyHidesNoQueue(t *testing.T) {
	for _, least := range []time.Duration{0, 300 * time.Microsecond} {
		sample := Sample{Delay: 100 * time.Millisecond, BaseRoundTrip: 40 * time.Millisecond, MayIncludeKernelWait: true}
		if sample.SeparateKernelWait(least, least); sample.getQueueDelay() != sample.Delay || !sample.MayIncludeKernelWait {
			t.Errorf("sample is %+v after a TCP round trip of %v; expected no change", sample, least)
		}
	}
}

func TestSchedulingNoiseDoesNotThrottle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, random := drawModem(t), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m.drawExtraDelay = func() time.Duration { return time.Duration(random.ExpFloat64() * float64(8*time.Millisecond)) }
		m.requireSending(t, time.Minute, 0.85, 40*time.Millisecond)
	})
}

func TestPathSeparatesDirectionsDespiteClockDrift(t *testing.T) {
	const roundTrip, queueDelay = 40 * time.Millisecond, 100 * time.Millisecond
	for _, clockRate := range []float64{0.9998, 1.0002} {
		var path Path
		var elapsed time.Duration
		samplePath := func(forward, backward time.Duration) time.Duration {
			elapsed += time.Second
			sentAt, timestamp := time.Unix(1, 0).Add(elapsed), time.Hour+time.Duration(clockRate*float64(elapsed+forward))
			return path.AddSample(sentAt, sentAt.Add(roundTrip+forward+backward), timestamp, 0)
		}
		for range 3600 {
			samplePath(0, 0)
		}
		forward, backward := samplePath(queueDelay, 0), samplePath(0, queueDelay)
		if (forward-queueDelay).Abs() > time.Millisecond || backward > time.Millisecond {
			t.Errorf("clock rate %v: queues in the two directions gave %v and %v; expected %v and 0", clockRate, forward, backward, queueDelay)
		}
		for range 2*basePeriod/time.Second + 2 {
			samplePath(queueDelay, 0)
		}
		if delay := samplePath(queueDelay, 0); delay != 0 {
			t.Errorf("clock rate %v: a longer route still counts as a delay of %v", clockRate, delay)
		}
	}
}
