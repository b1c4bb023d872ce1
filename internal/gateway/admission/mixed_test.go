package admission

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// offerPhotos sends factor times one processor's capacity in photos of log-normal sizes. A fifth of them come in pages,
// and a fifth are hits.
func offerPhotos(ctx context.Context, factor float64, duration time.Duration) *outcomes {
	const bytesPerSecond, medianBytes, meanBytes, pageShare, meanPageLength = 75e6, 0.55e6, 0.91e6, 0.2, 60
	var processor fifoServer
	var requests sync.WaitGroup
	results, random := new(outcomes), rand.New(rand.NewPCG(1, 2))
	c := newTestController(processor.awaitMarker)
	startRead := func(ctx context.Context) {
		length, class := int64(min(medianBytes*math.Exp(random.NormFloat64()), maxCostBytes)), ClassRead
		if random.IntN(5) == 0 {
			class = ClassHit
		}
		requests.Go(func() {
			results.runRequest(ctx, c, class, length, func() {
				processor.consumeTime(time.Duration(length+requestCostBytes) * time.Second / bytesPerSecond)
				time.Sleep(100 * time.Millisecond)
			})
		})
	}
	readRate := factor * bytesPerSecond / (meanBytes + requestCostBytes)
	singleRate := (1 - pageShare) * readRate
	visitRate := singleRate + pageShare*readRate/meanPageLength
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() / visitRate * float64(time.Second))) {
		if random.Float64()*visitRate < singleRate {
			startRead(ctx)
			continue
		}
		pageCtx := connectClient(ctx, 1)
		for range meanPageLength/3 + random.IntN(meanPageLength*4/3+1) {
			startRead(pageCtx)
		}
	}
	requests.Wait()
	// The last marker must return.
	time.Sleep(time.Second)
	return results
}

func TestShortageOfCPUTimeCostsFewerReadsThanItsShareOfTheBytes(t *testing.T) {
	// A refusal that ignores sizes would cost 11% of the reads at 1.15 times the capacity, and 30% at 1.5 times.
	for factor, maxMissShare := range map[float64]float64{0.95: 0, 1.15: 0.05, 1.5: 0.18} {
		synctest.Test(t, func(t *testing.T) {
			results := offerPhotos(t.Context(), factor, time.Minute)
			missShare := 1 - float64(results.timely.Load())/float64(results.offered.Load())
			if t.Logf("at %v times the capacity, %.2f%% of the reads missed", factor, 100*missShare); missShare > maxMissShare || results.late.Load() > 0 {
				t.Errorf("%d reads were late; expected none, and at most %v%% misses", results.late.Load(), 100*maxMissShare)
			}
		})
	}
}

func TestLargeUploadIsNotStarvedByBatchOfSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var processor fifoServer
		var clients sync.WaitGroup
		var small, large outcomes
		c := newTestController(processor.awaitMarker)
		serve := func() { processor.consumeTime(5 * time.Millisecond) }
		end := time.Now().Add(20 * time.Second)
		for range 3 * minOverloadCount {
			clients.Go(func() {
				for time.Now().Before(end) {
					small.runRequest(t.Context(), c, ClassUpload, 10_000, serve)
				}
			})
		}
		time.Sleep(2 * time.Second)
		if large.runRequest(t.Context(), c, ClassUpload, photoBytes, serve); large.timely.Load() != 1 {
			t.Errorf("the large upload ended %v before the batch; expected it in time", time.Until(end))
		}
		clients.Wait()
		time.Sleep(time.Second)
	})
}
