package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func (o *outcomes) countRefusals() int64 { return o.offered.Load() - o.timely.Load() - o.late.Load() }

// busyGateway serves small reads at up to gatewayCapacity a second, each of which then waits for its holders.
type busyGateway struct {
	*Controller
	processor fifoServer
	readCount atomic.Int64
}

const (
	gatewayCapacity = 2000
	readTime        = time.Second / gatewayCapacity
	// The lookups before Admit take half of readTime, and a refusal before them refusalTime.
	refusalTime = readTime / 20
)

func newBusyGateway() *busyGateway {
	g := new(busyGateway)
	g.Controller = newTestController(g.processor.awaitMarker)
	return g
}

func (g *busyGateway) serveRead(ctx context.Context, results *outcomes, holderTime time.Duration) {
	if g.processor.consumeTime(refusalTime); g.CheckRead(ctx, func() bool { return false }) != nil {
		results.offered.Add(1)
		return
	}
	g.processor.consumeTime(readTime/2 - refusalTime)
	results.runRequest(ctx, g.Controller, ClassRead, 8<<10, func() {
		g.processor.consumeTime(readTime / 2)
		time.Sleep(holderTime)
	})
}

func TestReadsOfSlowHoldersGetNoReadRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newBusyGateway()
		var requests sync.WaitGroup
		var results [3]outcomes
		// Over 3,000 reads are in flight, and most of those are late.
		offerRequests(&requests, gatewayCapacity*2/3, 12*time.Second, func() {
			index := g.readCount.Add(1) % 3
			g.serveRead(t.Context(), &results[index], []time.Duration{0, 800 * time.Millisecond, 8 * time.Second}[index])
		})
		requests.Wait()
		time.Sleep(time.Second)
		if results[0].timely.Load() != results[0].offered.Load() || results[1].timely.Load() != results[1].offered.Load() || results[2].countRefusals() > 0 {
			t.Errorf("%d, %d and %d reads were refused, and %d of fast holders late; expected none",
				results[0].countRefusals(), results[1].countRefusals(), results[2].countRefusals(), results[0].late.Load()+results[1].late.Load())
		}
	})
}

func TestPauseOfTheHostIsWorkedOffWithoutRefusals(t *testing.T) {
	const rate = gatewayCapacity * 2 / 3
	for _, pause := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := newBusyGateway()
			var requests sync.WaitGroup
			var during, later outcomes
			serve := func() { g.serveRead(t.Context(), &during, 500*time.Millisecond) }
			offerRequests(&requests, rate, 10*time.Second, serve)
			time.Sleep(pause)
			for range int(rate * pause.Seconds()) {
				requests.Go(serve)
			}
			offerRequests(&requests, rate, 5*time.Second, serve)
			offerRequests(&requests, rate, time.Second, func() { g.serveRead(t.Context(), &later, 500*time.Millisecond) })
			requests.Wait()
			time.Sleep(time.Second)
			if during.countRefusals() > 0 || later.timely.Load() != later.offered.Load() {
				t.Errorf("after a pause of %v, %d reads were refused, and 5 s later %d of %d were in time", pause, during.countRefusals(), later.timely.Load(), later.offered.Load())
			}
		})
	}
}

func TestFloodOfSmallReadsIsRefusedBeforeItsLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 5
		g := newBusyGateway()
		var requests sync.WaitGroup
		// The first and the third phase are the transitions.
		var phases [4]outcomes
		for index, factor := range []float64{2.5, 2.5, 0.7, 0.7} {
			offerRequests(&requests, factor*gatewayCapacity, seconds*time.Second, func() { g.serveRead(t.Context(), &phases[index], 300*time.Millisecond) })
		}
		requests.Wait()
		time.Sleep(time.Second)
		flood, later := &phases[1], &phases[3]
		if count := flood.timely.Load(); count < seconds*gatewayCapacity*9/10 || flood.late.Load()+flood.refusedLate.Load() > 0 {
			t.Errorf("%d reads were in time, %d late and %d refused after 1 s; expected 90%% of %d, 0 and 0", count, flood.late.Load(), flood.refusedLate.Load(), seconds*gatewayCapacity)
		}
		if later.timely.Load() != later.offered.Load() {
			t.Errorf("%d of %d reads were in time after the flood; expected all", later.timely.Load(), later.offered.Load())
		}
	})
}

func TestRefusalsDoNotOutlastAnOverloadOfUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, startedAt := newTestController(func() {}), time.Now()
		var link fifoServer
		var workers sync.WaitGroup
		var during, later outcomes
		const burstEnd = 15 * time.Second
		runWorkers := func(workerCount int, end time.Duration) {
			for range workerCount {
				workers.Go(func() {
					for time.Since(startedAt) < end {
						results, isStored := &during, false
						// The link needs 20 s for the uploads that the others have left.
						if time.Since(startedAt) > burstEnd+25*time.Second {
							results = &later
						}
						if results.runRequest(t.Context(), c, ClassUpload, 500_000, func() { link.consumeTime(300 * time.Millisecond); isStored = true }); !isStored {
							time.Sleep(time.Second)
						}
					}
				})
			}
		}
		runWorkers(minOverloadCount, 90*time.Second)
		time.Sleep(10 * time.Second)
		runWorkers(60, burstEnd)
		if workers.Wait(); during.countRefusals() == 0 || later.countRefusals() > 0 {
			t.Errorf("%d uploads were refused in the burst, and %d afterwards; expected some, then 0", during.countRefusals(), later.countRefusals())
		}
		time.Sleep(time.Second)
	})
}

func TestOverloadOfUploadsContinuesWhenItsQueueEmptiesForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, seconds = 500, 10
		c := newTestController(func() {})
		var catalog fifoServer
		var requests sync.WaitGroup
		var onset, later outcomes
		offerUploads := func(results *outcomes, duration time.Duration) {
			offerRequests(&requests, 2*capacity, duration, func() {
				results.runRequest(t.Context(), c, ClassUpload, 10_000, func() { catalog.consumeTime(time.Second / capacity) })
			})
		}
		offerUploads(&onset, 8*time.Second)
		time.Sleep(300 * time.Millisecond)
		offerUploads(&later, seconds*time.Second)
		requests.Wait()
		time.Sleep(time.Second)
		if later.timely.Load() < seconds*capacity*9/10 || later.late.Load() > 0 {
			t.Errorf("%d uploads were in time and %d late; expected 90%% of %d, and 0", later.timely.Load(), later.late.Load(), seconds*capacity)
		}
	})
}

func TestBatchThatStartsAboveTheLimitIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController(func() {})
		var catalog fifoServer
		var requests sync.WaitGroup
		var later outcomes
		// These are admitted before the first body arrives.
		for range 2000 {
			permit := c.NewPermit(16)
			testutil.RequireNoError(t, permit.Admit(t.Context(), ClassUpload, false))
			requests.Go(func() {
				time.Sleep(time.Second)
				permit.BeginStore(16)
				catalog.consumeTime(time.Millisecond)
				permit.Finish(true)
				later.runRequest(t.Context(), c, ClassUpload, 16, func() { catalog.consumeTime(time.Millisecond) })
			})
		}
		requests.Wait()
		if time.Sleep(time.Second); later.countRefusals() > 0 {
			t.Errorf("%d uploads were refused; expected 0", later.countRefusals())
		}
	})
}

func TestUploadsOfStalledShardGetNoOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController(func() {})
		var requests sync.WaitGroup
		var results [4]outcomes
		var uploadCount atomic.Int64
		offerRequests(&requests, 100, 30*time.Second, func() {
			index := uploadCount.Add(1) % 4
			results[index].runRequest(t.Context(), c, ClassUpload, 10_000, func() {
				if time.Sleep(100 * time.Millisecond); index == 0 {
					time.Sleep(time.Minute)
				}
			})
		})
		if requests.Wait(); results[1].timely.Load() != results[1].offered.Load() {
			t.Errorf("%d of %d uploads of a working shard were in time; expected all", results[1].timely.Load(), results[1].offered.Load())
		}
	})
}

func TestSlowBodiesHoldNoPartOfTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, startedAt := newTestController(func() {}), time.Now()
		// The first uploads use most of the limit, so the others are counted before their bodies.
		for index := range minOverloadCount + 1 {
			permit := c.NewPermit(photoBytes)
			defer permit.Close()
			if testutil.RequireNoError(t, permit.Admit(t.Context(), ClassUpload, false)); index < minOverloadCount*3/4 {
				permit.BeginStore(photoBytes)
			}
			if index == minOverloadCount-1 {
				startedAt = time.Now()
			}
		}
		if elapsed := time.Since(startedAt); elapsed == 0 || elapsed > maxBodyTime {
			t.Errorf("an upload waited %v for those without a body; expected up to %v", elapsed, maxBodyTime)
		}
		time.Sleep(time.Second)
	})
}

func TestFailedRequestsGetNoOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController(func() {})
		var requests sync.WaitGroup
		// Each read fails after its timeout, and each upload at once.
		for class, failureTime := range map[Class]time.Duration{ClassRead: 5 * time.Second, ClassUpload: 100 * time.Millisecond} {
			offerRequests(&requests, 100, 10*time.Second, func() {
				permit, startedAt := c.NewPermit(photoBytes), time.Now()
				defer permit.Close()
				if err := permit.Admit(t.Context(), class, false); err != nil || time.Since(startedAt) > 0 {
					t.Errorf("a request of class %v returned %v after %v; expected no wait", class, err, time.Since(startedAt))
				} else if class == ClassUpload {
					permit.BeginStore(photoBytes)
				}
				time.Sleep(failureTime)
			})
			if requests.Wait(); c.GetStatus(class) != (Status{}) || c.GetUploadLimit() < minOverloadCount {
				t.Errorf("class %v has status %+v, and the upload limit is %d; expected no request, and at least %d", class, c.GetStatus(class), c.GetUploadLimit(), minOverloadCount)
			}
		}
	})
}

func TestLateReadIsDroppedOnlyAtBusyGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController(func() {})
		permits := make([]Permit, minOverloadCount+1)
		for index := range permits {
			permits[index] = c.NewPermit(photoBytes)
			defer permits[index].Close()
			testutil.RequireNoError(t, permits[index].Admit(t.Context(), ClassRead, false))
			time.Sleep(time.Minute)
			if isRefused, _ := permits[0].ConfirmDrop(); isRefused != (index == minOverloadCount) {
				t.Fatalf("with %d reads in progress, ConfirmDrop returned %t; expected true only above %d", index+1, isRefused, minOverloadCount)
			}
		}
		permits[1].Close()
		if isRefused, _ := permits[0].ConfirmDrop(); isRefused {
			t.Error("a late read was dropped after the overload")
		}
	})
}

func TestCancelledRequestsLeaveNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		marker := make(chan struct{})
		defer close(marker)
		c := newTestController(func() { <-marker })
		ctx, cancel := context.WithTimeout(t.Context(), 350*time.Millisecond)
		defer cancel()
		var requests sync.WaitGroup
		for index := range 1000 {
			requests.Go(func() {
				new(outcomes).runRequest([]context.Context{ctx, connectClient(ctx, 1)}[index%2], c, Class(index)%ClassCount, 200_000, func() {})
			})
		}
		requests.Wait()
		time.Sleep(time.Second)
		for class := range ClassCount {
			if status := c.GetStatus(class); status != (Status{}) || c.IsOverloaded(class) {
				t.Errorf("class %v has status %+v, and IsOverloaded %t; expected no request and false", class, status, c.IsOverloaded(class))
			}
		}
		if count := c.transferCount.Load() + int64(len(c.bursts.entries)+c.storeLimit.permits.Len()+c.storeLimit.reservedCount); count != 0 {
			t.Errorf("%d transfers, bursts and stores remain; expected 0", count)
		}
	})
}

func BenchmarkAdmitRead(b *testing.B) {
	marker, err := NewMarker()
	testutil.RequireNoError(b, err)
	defer marker.Close()
	c := NewController(Config{WindowBytes: 8 << 20, AwaitMarker: marker.AwaitRoundTrip, ComputeTimeout: computeTimeout, CountResult: func(Class, string) {}})
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			permit := c.NewPermit(8 << 10)
			if permit.Admit(b.Context(), ClassRead, false) == nil {
				permit.MayDrop()
			}
			permit.Close()
		}
	})
}
