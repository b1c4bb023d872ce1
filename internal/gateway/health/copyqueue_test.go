package health

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestCopyQueueAdmitsByUrgencyAndKeepsShareForRoutineParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewCopyQueue(1)
		releaseFirst, _ := queue.Acquire(t.Context(), 1, NewFileProgress(1, CopyLast))
		var order []int64
		var waiters sync.WaitGroup
		addWaiter := func(ctx context.Context, urgency CopyUrgency, size int64) {
			file := NewFileProgress(size, urgency)
			waiters.Go(func() {
				if release, err := queue.Acquire(ctx, 1, file); err == nil {
					order = append(order, size)
					release()
				}
			})
			synctest.Wait()
		}
		cancelledContext, cancel := context.WithCancel(t.Context())
		for urgency, sizes := range map[CopyUrgency][]int64{CopyRoutine: {2, 1}, CopyAtRisk: {14, 13, 12, 11, 10}, CopyLast: {21, 20}} {
			addWaiter(cancelledContext, urgency, 0)
			for _, size := range sizes {
				addWaiter(t.Context(), urgency, size)
			}
		}
		cancel()
		synctest.Wait()
		releaseFirst()
		waiters.Wait()
		if expected := []int64{20, 21, 10, 11, 12, 2, 13, 14, 1}; !slices.Equal(order, expected) || queue.usedBytes != 0 {
			t.Errorf("the order is %v, and %d bytes stay in use; expected %v and 0", order, queue.usedBytes, expected)
		}
	})
}
