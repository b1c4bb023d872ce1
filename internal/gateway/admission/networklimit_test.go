package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// delayedNetwork has no limit on its rate. Each hundredth read has 5 MB and takes largeReadTime, and the others have 100 kB.
type delayedNetwork struct {
	*Controller
	readTime, largeReadTime time.Duration
	measureDelay            func() time.Duration
	readCount               atomic.Int64
}

// offerReads returns the number of refusals, once all reads have ended.
func (n *delayedNetwork) offerReads(t *testing.T, rate float64, duration time.Duration) int64 {
	var requests sync.WaitGroup
	var results outcomes
	requests.Go(func() {
		for range duration / (100 * time.Millisecond) {
			time.Sleep(100 * time.Millisecond)
			n.RecordNetworkDelay(n.measureDelay())
		}
	})
	offerRequests(&requests, rate, duration, func() {
		length, readTime := int64(100_000), n.readTime
		if n.readCount.Add(1)%100 == 0 {
			length, readTime = 5_000_000, n.largeReadTime
		}
		results.runRequest(t.Context(), n.Controller, ClassRead, length, func() { time.Sleep(readTime) })
	})
	requests.Wait()
	time.Sleep(time.Second)
	return results.countRefusals()
}

func TestJitterGetsNoReadRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		n := &delayedNetwork{Controller: newTestController(func() {}), readTime: 250 * time.Millisecond, largeReadTime: 600 * time.Millisecond}
		n.measureDelay = func() time.Duration { return time.Duration(65+random.IntN(70)) * time.Millisecond }
		if refusalCount := n.offerReads(t, 300, 15*time.Second); refusalCount > 0 {
			t.Errorf("%d reads were refused; expected 0", refusalCount)
		}
	})
}

func TestLongerRouteGetsNoReadRefusedBesideLargeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &delayedNetwork{Controller: newTestController(func() {}), readTime: 30 * time.Millisecond, largeReadTime: 100 * time.Millisecond}
		n.measureDelay = func() time.Duration { return 0 }
		if refusalCount := n.offerReads(t, 150, 8*time.Second); refusalCount > 0 {
			t.Fatalf("%d reads were refused before the route changed; expected 0", refusalCount)
		}
		n.readTime, n.largeReadTime = 370*time.Millisecond, 8*time.Second
		// The next read is a large one.
		n.readCount.Store(99)
		n.measureDelay = func() time.Duration { return 300 * time.Millisecond }
		if refusalCount := n.offerReads(t, 150, 20*time.Second); refusalCount > 0 {
			t.Errorf("%d reads were refused; expected 0", refusalCount)
		}
	})
}

// The delay is constant behind a queue that drops packets, and the throughput falls when the link's rate does.
func TestSaturatedLinkHasNoForeignDelay(t *testing.T) {
	const capacity = 2000
	for name, test := range map[string]struct {
		maxDelay            time.Duration
		loadFactor, divisor float64
	}{
		"QueueDropsPackets": {250 * time.Millisecond, 3, 1},
		"RateHalves":        {time.Hour, 0.8, 2},
		"RateFallsToAFifth": {time.Hour, 0.8, 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestController(func() {})
				var link fifoServer
				var requests sync.WaitGroup
				requests.Go(func() {
					for range 200 {
						time.Sleep(100 * time.Millisecond)
						c.RecordNetworkDelay(min(link.getDelay(), test.maxDelay))
						if delay := c.networkLimit.current.Load().foreign.delay; delay >= minPlateauDelay {
							t.Errorf("the foreign delay is %v; expected less than %v", delay, minPlateauDelay)
							return
						}
					}
				})
				offerReads := func(rate, linkRate float64, duration time.Duration) {
					offerRequests(&requests, rate, duration, func() {
						new(outcomes).runRequest(t.Context(), c, ClassRead, 60_000, func() { link.consumeTime(time.Duration(float64(time.Second) / linkRate)) })
					})
				}
				offerReads(0.8*capacity, capacity, 5*time.Second)
				offerReads(test.loadFactor*capacity, capacity/test.divisor, 15*time.Second)
				requests.Wait()
				time.Sleep(time.Second)
			})
		})
	}
}
