package load

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
)

// maxSleep bounds the time that a scheduler takes to notice cancellation.
const maxSleep = 100 * time.Millisecond

// sleepUntil returns false when ctx has ended. Unlike syncutil.Sleep, it allocates no timer for each request.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		time.Sleep(min(remaining, maxSleep))
	}
	return false
}

// workerPool runs each task at once, up to limit at a time. One goroutine submits.
type workerPool[Task any] struct {
	runTask      func(Task)
	limit        int64
	runningCount atomic.Int64
	goroutines   goroutine.Pool
}

func newWorkerPool[Task any](limit int, runTask func(Task)) *workerPool[Task] {
	return &workerPool[Task]{runTask: runTask, limit: int64(limit)}
}

// submitTask returns false when limit tasks are running.
func (p *workerPool[Task]) submitTask(task Task) bool {
	if p.runningCount.Load() == p.limit {
		return false
	}
	p.runningCount.Add(1)
	p.goroutines.Go(func() {
		p.runTask(task)
		p.runningCount.Add(-1)
	})
	return true
}

func (p *workerPool[Task]) close() { p.goroutines.Close() }
