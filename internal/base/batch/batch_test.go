package batch

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// recordCalls loads keys in order while each call takes callDuration, and returns the keys of each call.
func recordCalls(t *testing.T, callDuration, arrivalInterval time.Duration, minSize int, keys ...int) (calls [][]int) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var goroutines sync.WaitGroup
		batcher := &Batcher[int, int]{Go: goroutines.Go, MaxSize: 3, MaxDelay: 25 * time.Millisecond, Call: func(keys []int) (values []int) {
			mutex.Lock()
			calls = append(calls, slices.Clone(keys))
			mutex.Unlock()
			time.Sleep(callDuration)
			for _, key := range keys {
				values = append(values, -key)
			}
			return values
		}}
		batcher.GetMinSize, batcher.MinInterval = func() int { return minSize }, 10*time.Millisecond
		for _, key := range keys {
			goroutines.Go(func() {
				if value, ok := batcher.Load(t.Context(), key); !ok || value != -key {
					t.Errorf("Load(%d) returned %d, %t; expected %d", key, value, ok, -key)
				}
			})
			synctest.Wait()
			time.Sleep(arrivalInterval)
		}
		goroutines.Wait()
	})
	return calls
}

func TestKeysShareCalls(t *testing.T) {
	for name, test := range map[string]struct {
		callDuration, arrivalInterval time.Duration
		minSize                       int
		keys                          []int
		expected                      [][]int
	}{
		"idle":                        {time.Millisecond, time.Second, 0, []int{1, 2}, [][]int{{1}, {2}}},
		"key of the call in progress": {time.Millisecond, 0, 0, []int{1, 1, 2, 1}, [][]int{{1}, {1, 2}}},
		"full batch":                  {time.Millisecond, 0, 0, []int{1, 2, 3, 4, 5}, [][]int{{1}, {2, 3, 4}, {5}}},
		"stalled call":                {time.Second, 20 * time.Millisecond, 0, []int{1, 2, 3, 4}, [][]int{{1}, {2, 3}, {4}}},
		"small batch that fills":      {time.Millisecond, 2 * time.Millisecond, 2, []int{1, 2, 3, 4, 5}, [][]int{{1}, {2, 3}, {4, 5}}},
		"small batch at the interval": {time.Millisecond, 4 * time.Millisecond, 3, []int{1, 2, 3, 4}, [][]int{{1}, {2, 3}, {4}}},
	} {
		if calls := recordCalls(t, test.callDuration, test.arrivalInterval, test.minSize, test.keys...); !reflect.DeepEqual(calls, test.expected) {
			t.Errorf("%s: calls are %v; expected %v", name, calls, test.expected)
		}
	}
}

func TestLoadReportsFailureAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		batcher := &Batcher[int, int]{Go: goroutines.Go, MaxSize: 2, MaxDelay: time.Hour, Call: func([]int) []int {
			time.Sleep(time.Minute)
			return nil
		}}
		if _, ok := batcher.Load(t.Context(), 1); ok {
			t.Error("Load succeeded after a failed call")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		start := time.Now()
		if _, ok := batcher.Load(ctx, 1); ok || time.Since(start) != time.Second {
			t.Errorf("Load returned %t after %v; expected false at its deadline", ok, time.Since(start))
		}
	})
}
