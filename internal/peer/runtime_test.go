package peer

import (
	"runtime/metrics"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

var garbage []byte

func TestIdlePeerCollectsOnlyForGarbageOrActivity(t *testing.T) {
	const percentMetric, limitMetric, forcedMetric = "/gc/gogc:percent", "/gc/gomemlimit:bytes", "/gc/cycles/forced:gc-cycles"
	synctest.Test(t, func(t *testing.T) {
		activePercent, activeLimit := readRuntimeMetric(percentMetric), readRuntimeMetric(limitMetric)
		activity := make(chan struct{})
		var worker sync.WaitGroup
		t.Cleanup(worker.Wait)
		worker.Go(func() { releaseIdleMemory(t.Context(), activity) })
		time.Sleep(idleDelay)
		synctest.Wait()
		if percent, limit := readRuntimeMetric(percentMetric), readRuntimeMetric(limitMetric); int64(percent) != -1 || limit >= activeLimit {
			t.Errorf("an idle peer has GOGC %d and a memory limit of %d; expected -1 and less than %d", int64(percent), limit, activeLimit)
		}
		forcedCount := readRuntimeMetric(forcedMetric)
		garbage = make([]byte, maxIdleGarbageBytes)
		time.Sleep(2 * idleDelay)
		if synctest.Wait(); readRuntimeMetric(forcedMetric) == forcedCount {
			t.Errorf("an idle peer did not collect after it had allocated %d bytes", len(garbage))
		}
		activity <- struct{}{}
		synctest.Wait()
		if percent, limit := readRuntimeMetric(percentMetric), readRuntimeMetric(limitMetric); percent != activePercent || limit != activeLimit {
			t.Errorf("an active peer has GOGC %d and a memory limit of %d; expected %d and %d", int64(percent), limit, activePercent, activeLimit)
		}
	})
}
