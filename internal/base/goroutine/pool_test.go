package goroutine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// synctest also fails the test if a worker outlives Close.
func TestPoolRunsEverythingConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 2 * maxIdleWorkers
		var pool Pool
		var finishedCount atomic.Int64
		startTasks := func() {
			for range taskCount {
				pool.Go(func() { time.Sleep(time.Second); finishedCount.Add(1) })
			}
		}
		startTasks()
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if len(pool.idle) != maxIdleWorkers {
			t.Errorf("%d workers are idle; expected %d", len(pool.idle), maxIdleWorkers)
		}
		startedAt := time.Now()
		startTasks()
		pool.Close()
		if finishedCount.Load() != 2*taskCount || time.Since(startedAt) != time.Second {
			t.Errorf("Close returned after %v and %d tasks; expected 1s and %d", time.Since(startedAt), finishedCount.Load(), 2*taskCount)
		}
		done := make(chan struct{})
		pool.Go(func() { close(done) })
		<-done
	})
}
