package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const photoBytes = 1500_000

func computeTimeout(length int64) time.Duration {
	return time.Second + 2*time.Microsecond*time.Duration(length)
}

func newTestController(awaitMarker func()) *Controller {
	return NewController(Config{
		WindowBytes: 2 << 20, AwaitMarker: awaitMarker, ComputeTimeout: computeTimeout, CountResult: func(Class, string) {},
	})
}

// fifoServer is a resource that serves one call at a time, in arrival order.
type fifoServer struct {
	mutex  sync.Mutex
	freeAt time.Time
}

func (s *fifoServer) consumeTime(duration time.Duration) {
	s.mutex.Lock()
	s.freeAt = time.Now().Add(max(time.Until(s.freeAt), 0) + duration)
	delay := time.Until(s.freeAt)
	s.mutex.Unlock()
	time.Sleep(delay)
}

func (s *fifoServer) getDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(time.Until(s.freeAt), 0)
}

// awaitMarker comes after the goroutines that are already runnable, as the poller does.
func (s *fifoServer) awaitMarker() {
	time.Sleep(time.Nanosecond)
	s.consumeTime(0)
}

// startDelayReports reports the lower of link's last two delays to c, as package health does, until the test ends.
func startDelayReports(t *testing.T, c *Controller, link *fifoServer) {
	var reports sync.WaitGroup
	t.Cleanup(reports.Wait)
	reports.Go(func() {
		for lastDelay := time.Duration(0); t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			delay := link.getDelay()
			c.RecordNetworkDelay(min(delay, lastDelay))
			lastDelay = delay
		}
	})
}

// outcomes counts the requests of one phase.
type outcomes struct{ offered, timely, late, refusedLate atomic.Int64 }

// runRequest is a request for length bytes, whose work is serve.
func (o *outcomes) runRequest(ctx context.Context, c *Controller, class Class, length int64, serve func()) {
	o.offered.Add(1)
	startedAt, permit := time.Now(), c.NewPermit(length)
	defer permit.Close()
	err := permit.JoinBurst(ctx)
	if err == nil {
		err = permit.Admit(ctx, class, false)
	}
	if err != nil {
		if time.Since(startedAt) > time.Second {
			o.refusedLate.Add(1)
		}
		return
	}
	if class == ClassUpload {
		permit.BeginStore(length)
	}
	serve()
	if permit.Finish(true); time.Now().After(permit.Deadline) {
		o.late.Add(1)
	} else {
		o.timely.Add(1)
	}
}

// offerRequests starts run at random times, rate times a second.
func offerRequests(requests *sync.WaitGroup, rate float64, duration time.Duration, run func()) {
	random := rand.New(rand.NewPCG(1, uint64(rate)))
	for end := time.Now().Add(duration); time.Now().Before(end); {
		requests.Go(run)
		time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
	}
}

func TestThreeTimesTheCapacityKeepsGoodputAndRefusesQuickly(t *testing.T) {
	for _, test := range []struct {
		name         string
		class        Class
		length       int64
		capacity     float64
		isBoundByCPU bool
	}{
		{"hits on a saturated CPU", ClassHit, photoBytes, 200, true},
		{"small reads on a saturated CPU", ClassRead, 10_000, 500, true},
		{"uploads on a saturated CPU", ClassUpload, photoBytes, 50, true},
		{"reads on a saturated link", ClassRead, photoBytes, 50, false},
		{"uploads on a saturated link", ClassUpload, photoBytes, 50, false},
		{"small uploads on a saturated catalog", ClassUpload, 10_000, 500, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const seconds = 20
				var resource fifoServer
				c := newTestController(func() {
					// Like the poller, the marker comes after the goroutines that are already runnable.
					if time.Sleep(time.Nanosecond); test.isBoundByCPU {
						resource.consumeTime(0)
					}
				})
				if test.class == ClassRead && !test.isBoundByCPU {
					startDelayReports(t, c, &resource)
				}
				var requests sync.WaitGroup
				// The second and the fourth phase are the transitions.
				var phases [5]outcomes
				for index, factor := range []float64{0.7, 3, 3, 0.7, 0.7} {
					offerRequests(&requests, factor*test.capacity, seconds*time.Second/time.Duration(1+index%2), func() {
						phases[index].runRequest(t.Context(), c, test.class, test.length, func() {
							resource.consumeTime(time.Duration(float64(time.Second) / test.capacity))
						})
					})
				}
				requests.Wait()
				// The last marker must return.
				time.Sleep(time.Second)
				for _, index := range []int{0, 4} {
					if phase := &phases[index]; phase.timely.Load() != phase.offered.Load() {
						t.Errorf("phase %d: %d of %d requests were in time; expected all", index, phase.timely.Load(), phase.offered.Load())
					}
				}
				onset, phase := &phases[1], &phases[2]
				t.Logf("of the first %d requests of the overload, %d were late and %d refused late", onset.offered.Load(), onset.late.Load(), onset.refusedLate.Load())
				if float64(phase.timely.Load()) < 0.9*seconds*test.capacity || 100*phase.late.Load() > phase.timely.Load() || phase.refusedLate.Load() > 0 {
					t.Errorf("%d requests were in time, %d late and %d refused after 1 s; expected 90%% of %v, 1%% of those and 0",
						phase.timely.Load(), phase.late.Load(), phase.refusedLate.Load(), seconds*test.capacity)
				}
			})
		})
	}
}

func TestParallelTransfersOfOneClientAreNeverRefused(t *testing.T) {
	// The same link refuses uploads of twice as many workers, so its limit is active.
	for workerCount, expectsRefusals := range map[int]bool{minOverloadCount: false, 2 * minOverloadCount: true} {
		synctest.Test(t, func(t *testing.T) {
			var link fifoServer
			var results outcomes
			var workers sync.WaitGroup
			var limitedCount atomic.Int64
			c := newTestController(func() {})
			for range workerCount {
				workers.Go(func() {
					for range 5 {
						results.runRequest(t.Context(), c, ClassUpload, maxCostBytes, func() {
							c.mutex.Lock()
							if !c.storeLimit.hasRoom(time.Now()) {
								limitedCount.Add(1)
							}
							c.mutex.Unlock()
							link.consumeTime(time.Second)
						})
					}
				})
			}
			if workers.Wait(); (results.countRefusals() > 0) != expectsRefusals || limitedCount.Load() == 0 {
				t.Errorf("with %d workers, %d uploads were refused and %d reached the limit; expected refusals: %t, and at least 1 at the limit",
					workerCount, results.countRefusals(), limitedCount.Load(), expectsRefusals)
			}
		})
	}
}

func TestBatchOfSmallUploadsWaitsInsteadOfBeingRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var catalog fifoServer
		var results outcomes
		var workers sync.WaitGroup
		c := newTestController(func() {})
		for range 2000 {
			workers.Go(func() {
				for range 5 {
					results.runRequest(t.Context(), c, ClassUpload, 16, func() { catalog.consumeTime(time.Millisecond) })
				}
			})
		}
		if workers.Wait(); results.timely.Load()+results.late.Load() != results.offered.Load() {
			t.Errorf("%d of %d uploads ran; expected all", results.timely.Load()+results.late.Load(), results.offered.Load())
		}
	})
}

func connectClient(ctx context.Context, index byte) context.Context {
	return WithClient(ctx, &net.TCPAddr{IP: net.IPv4(192, 0, 2, index)}, true)
}

func TestPagesAreAdmittedOrRefusedWhole(t *testing.T) {
	t.Run("saturated CPU", func(t *testing.T) {
		checkPagesInOverload(t, func(_ *testing.T, processor *fifoServer) *Controller { return newTestController(processor.awaitMarker) })
	})
	t.Run("saturated link", func(t *testing.T) {
		checkPagesInOverload(t, func(t *testing.T, link *fifoServer) *Controller {
			c := newTestController(func() {})
			startDelayReports(t, c, link)
			return c
		})
	})
}

func checkPagesInOverload(t *testing.T, newController func(*testing.T, *fifoServer) *Controller) {
	synctest.Test(t, func(t *testing.T) {
		const photoCount = 50
		var resource fifoServer
		var pages sync.WaitGroup
		var loadedCount, refusedCount, lateCount atomic.Int64
		c := newController(t, &resource)
		// The last marker must return.
		defer time.Sleep(time.Second)
		// The resource serves a page in 2.5 s, and three times as many arrive.
		offerRequests(&pages, 1.2, 2*time.Minute, func() {
			var page outcomes
			var photos sync.WaitGroup
			ctx := connectClient(t.Context(), 1)
			for range photoCount {
				photos.Go(func() {
					page.runRequest(ctx, c, ClassRead, photoBytes, func() { resource.consumeTime(50 * time.Millisecond) })
				})
			}
			switch photos.Wait(); page.timely.Load() + page.late.Load() {
			case photoCount:
				loadedCount.Add(1)
				lateCount.Add(page.late.Load())
			case 0:
				refusedCount.Add(1)
			default:
				t.Errorf("a page had %d photos in time and %d late; expected %d or 0 together", page.timely.Load(), page.late.Load(), photoCount)
			}
		})
		if pages.Wait(); loadedCount.Load() < 44 || refusedCount.Load() < loadedCount.Load() || len(c.bursts.entries) > 0 {
			t.Errorf("%d pages loaded, %d were refused and %d bursts remain; expected at least 44, more than that and 0", loadedCount.Load(), refusedCount.Load(), len(c.bursts.entries))
		}
		if 100*lateCount.Load() > photoCount*loadedCount.Load() {
			t.Errorf("%d photos of %d pages were late; expected at most 1%%", lateCount.Load(), loadedCount.Load())
		}
	})
}

func TestCoincidingPagesDelayNoSingleRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = 30 * time.Millisecond
		var processor fifoServer
		var requests sync.WaitGroup
		var results outcomes
		c := newTestController(processor.awaitMarker)
		// The last marker must return.
		defer time.Sleep(time.Second)
		// The pages need the processor for 15 s.
		for index := range byte(10) {
			ctx := connectClient(t.Context(), index)
			for range 50 {
				requests.Go(func() {
					results.runRequest(ctx, c, ClassHit+Class(index%2), photoBytes, func() { processor.consumeTime(serviceTime) })
				})
			}
		}
		offerRequests(&requests, 50, 10*time.Second, func() {
			results.runRequest(t.Context(), c, ClassRead, 10_000, func() { processor.consumeTime(serviceTime / 10) })
		})
		if requests.Wait(); results.timely.Load() != results.offered.Load() {
			t.Errorf("%d of %d reads were in time; expected all", results.timely.Load(), results.offered.Load())
		}
	})
}

func TestUnreadResponsesDelayTheirBurstOnlyUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx, startedAt := newTestController(func() {}), connectClient(t.Context(), 1), time.Now()
		const windowCount = burstWindowBytes / (photoBytes + requestCostBytes)
		for index := range windowCount + 1 {
			permit := c.NewPermit(photoBytes)
			defer permit.Close()
			testutil.RequireNoError(t, permit.JoinBurst(ctx))
			if expected := time.Duration(index/windowCount) * (computeTimeout(windowCount*photoBytes) - time.Second); time.Since(startedAt) != expected {
				t.Fatalf("read %d started after %v; expected %v", index, time.Since(startedAt), expected)
			}
		}
	})
}

func TestWindowOfABurstGrowsOnlyForAFastVisitor(t *testing.T) {
	for sendTime, expectedBytes := range map[time.Duration]int64{time.Millisecond: maxBurstWindowBytes, time.Second: burstWindowBytes} {
		synctest.Test(t, func(t *testing.T) {
			c, ctx := newTestController(func() {}), connectClient(t.Context(), 1)
			var photos sync.WaitGroup
			var mutex sync.Mutex
			var peakBytes int64
			for range 200 {
				photos.Go(func() {
					permit := c.NewPermit(photoBytes)
					defer permit.Close()
					if err := errors.Join(permit.JoinBurst(ctx), permit.Admit(ctx, ClassRead, false)); err != nil {
						t.Error(err)
					}
					mutex.Lock()
					peakBytes = max(peakBytes, c.GetStatus(ClassRead).InFlightCount*permit.costBytes)
					mutex.Unlock()
					time.Sleep(500 * time.Millisecond)
					permit.Finish(true)
					time.Sleep(sendTime)
				})
			}
			if photos.Wait(); peakBytes > expectedBytes || peakBytes < expectedBytes-2*photoBytes {
				t.Errorf("with a send time of %v, %d bytes were in flight; expected almost %d", sendTime, peakBytes, expectedBytes)
			}
		})
	}
}

func TestSmallMemoryHitNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		marker := make(chan struct{})
		defer close(marker)
		c, startedAt := newTestController(func() { <-marker }), time.Now()
		for _, length := range []int64{maxCostBytes, maxSmallCostBytes - requestCostBytes} {
			permit := c.NewPermit(length)
			if err := permit.Admit(t.Context(), ClassMemoryHit, false); err != nil || time.Since(startedAt) > 0 {
				t.Errorf("a hit of %d bytes returned %v after %v; expected no wait", length, err, time.Since(startedAt))
			}
		}
	})
}

func TestRequestsBeyondTheMaximumAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController(func() {})
		for index := range MaxRequestCount + 1 {
			permit := c.NewPermit(0)
			if err := permit.Admit(t.Context(), ClassUpload, false); errors.Is(err, ErrOverloaded) != (index == MaxRequestCount) {
				t.Fatalf("request %d returned %v", index, err)
			}
		}
	})
}

func TestMarkerAdmitsManyWindowsAndSurvivesClose(t *testing.T) {
	marker, err := NewMarker()
	testutil.RequireNoError(t, err)
	c := newTestController(marker.AwaitRoundTrip)
	for index := range 200 {
		if index == 100 {
			marker.Close()
		}
		permit := c.NewPermit(maxCostBytes)
		testutil.RequireNoError(t, permit.Admit(t.Context(), ClassHit, false))
	}
}
