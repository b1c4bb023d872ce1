package background

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// workload has tasks that compute, by sleeping on the virtual clock, until it is stopped.
type workload struct {
	class                         *Class
	tasks                         sync.WaitGroup
	isStopped                     atomic.Bool
	runningCount, maxRunningCount int
	mutex                         sync.Mutex
	computed                      [kindCount]time.Duration
}

func (w *workload) compute(kind Kind, duration time.Duration) {
	w.mutex.Lock()
	w.runningCount++
	w.maxRunningCount = max(w.maxRunningCount, w.runningCount)
	w.mutex.Unlock()
	time.Sleep(duration)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningCount--
	w.computed[kind] += duration
}

func (w *workload) startTasks(kind Kind, taskCount int, step time.Duration) {
	for range taskCount {
		w.tasks.Go(func() {
			w.class.Run(kind, func(turn *Turn) {
				for ; !w.isStopped.Load(); turn.Yield() {
					w.compute(kind, step)
				}
			})
		})
	}
}

func (w *workload) stop() {
	w.isStopped.Store(true)
	w.tasks.Wait()
}

func TestKindsShareSlotsByWeight(t *testing.T) {
	for coreCount, slotCount := range map[int]int{1: 1, 4: 1, 16: 4} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 6 * time.Second
			w := &workload{class: NewClass(coreCount)}
			for kind := range kindCount {
				// Neither the number of a kind's tasks nor the length of their steps changes its share.
				w.startTasks(kind, 4+10*int(kind), time.Duration(kindCount-kind)*timeSlice)
			}
			time.Sleep(duration)
			w.stop()
			for kind, computed := range w.computed {
				expected := duration * time.Duration(slotCount) / 2
				if Kind(kind) != Planning {
					expected /= planningWeight
				}
				if (computed - expected).Abs() > expected/10 {
					t.Errorf("with %d cores, %s ran for %v; expected about %v", coreCount, kindNames[kind], computed, expected)
				}
			}
			if w.maxRunningCount != slotCount || w.class.freeSlotCount != slotCount {
				t.Errorf("with %d cores, %d tasks ran at once and %d slots are free; expected %d", coreCount, w.maxRunningCount, w.class.freeSlotCount, slotCount)
			}
		})
	}
}

func TestNewWorkWaitsForFewSlicesBehindAnyBacklog(t *testing.T) {
	for _, kind := range []Kind{Planning, Monitoring} {
		synctest.Test(t, func(t *testing.T) {
			w := &workload{class: NewClass(4)}
			defer w.stop()
			w.startTasks(Search, 500, timeSlice)
			w.startTasks(Backup, 500, timeSlice)
			for range 20 {
				time.Sleep(100*timeSlice + timeSlice/3)
				startTime := time.Now()
				w.class.Run(kind, func(*Turn) {
					if delay := time.Since(startTime); delay > timeSlice {
						t.Errorf("%s waited for %v; expected at most %v", kindNames[kind], delay, timeSlice)
					}
					time.Sleep(10 * timeSlice)
				})
			}
		})
	}
}

func TestIdleKindSavesNoCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &workload{class: NewClass(4)}
		w.startTasks(Planning, 1, timeSlice)
		time.Sleep(10 * time.Second)
		w.startTasks(Search, 1, timeSlice)
		time.Sleep(700 * timeSlice)
		if w.stop(); w.computed[Search] > 110*timeSlice {
			t.Errorf("the search ran for %v of 700 ms beside planning; expected about 100 ms", w.computed[Search])
		}
	})
}

func TestBlockedTurnLosesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		class, unblocked, startTime := NewClass(1), make(chan struct{}), time.Now()
		go class.Run(Backup, func(turn *Turn) { <-unblocked; turn.Yield() })
		synctest.Wait()
		class.Run(Planning, func(*Turn) { close(unblocked) })
		if synctest.Wait(); time.Since(startTime) != maxTurnDuration || class.freeSlotCount != 1 {
			t.Errorf("planning ran after %v, and %d slots are free; expected %v and 1", time.Since(startTime), class.freeSlotCount, maxTurnDuration)
		}
	})
}
