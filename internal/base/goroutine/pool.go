package goroutine

import "sync"

const maxIdleWorkers = 256

// Pool runs functions on reused goroutines, whose stacks have already grown. The zero value is ready, and all methods
// are safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// idle is a stack, so the next worker is the one most likely to be in the CPU's cache.
	idle     []chan func()
	isClosed bool
	workers  sync.WaitGroup
}

// Go starts run at once, without a limit. After Close has begun, it still does, but nothing waits for run.
func (p *Pool) Go(run func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	switch {
	case p.isClosed:
		go run()
	case last < 0:
		p.workers.Go(func() { p.runWorker(run) })
	default:
		tasks := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		tasks <- run
		return
	}
	p.mutex.Unlock()
}

func (p *Pool) runWorker(run func()) {
	tasks := make(chan func(), 1)
	for ; run != nil; run = <-tasks {
		run()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *Pool) addIdleWorker(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// Close waits for the functions that have started, and ends the workers.
func (p *Pool) Close() {
	p.mutex.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
	p.mutex.Unlock()
	p.workers.Wait()
}
