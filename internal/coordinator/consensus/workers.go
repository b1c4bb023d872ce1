package consensus

import (
	"sync"
	"time"
)

// stallTimeout is how long one write may take before a leader transfers the leadership. Heartbeats need no disk, so
// the followers would never depose it.
const stallTimeout = 2 * time.Second

// worker runs one batch of tasks at a time outside the Raft loop. Tasks queued meanwhile form the next batch, so
// batching adds no delay while the worker is idle. Raft's flow control bounds the queued entries. The fields belong to the loop.
type worker[Task, Result any] struct {
	queued, running []Task
	batches         chan []Task
	results         chan Result
	startTime       time.Time // of the running batch
}

func (w *worker[Task, Result]) start(goroutines *sync.WaitGroup, process func([]Task) Result) {
	w.batches, w.results = make(chan []Task, 1), make(chan Result, 1)
	goroutines.Go(func() {
		for batch := range w.batches {
			w.results <- process(batch)
		}
	})
}

func (w *worker[Task, Result]) dispatch() {
	if w.running == nil && w.queued != nil {
		w.running, w.queued, w.startTime = w.queued, nil, time.Now()
		w.batches <- w.running
	}
}

// finishBatch returns the tasks whose result the caller has received.
func (w *worker[Task, Result]) finishBatch() []Task {
	tasks := w.running
	w.running = nil
	return tasks
}

func (w *worker[Task, Result]) isIdle() bool { return w.running == nil && w.queued == nil }

func (w *worker[Task, Result]) isStalled() bool {
	return w.running != nil && time.Since(w.startTime) > stallTimeout
}

// drainWorkers finishes every write and apply.
func (r *replica) drainWorkers() error {
	for {
		err := r.processReady()
		if err != nil || r.writer.isIdle() && r.applier.isIdle() {
			return err
		}
		r.writer.dispatch()
		r.applier.dispatch()
		select {
		case writeErr := <-r.writer.results:
			err = r.finishWrite(writeErr)
		case result := <-r.applier.results:
			err = r.finishApply(result)
		}
		if err != nil {
			return err
		}
	}
}
