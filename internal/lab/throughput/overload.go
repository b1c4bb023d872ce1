package throughput

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

const (
	// An open-loop request that finds maxOpenCount others in progress is not sent.
	maxOpenCount = 7500
	// A refusal after maxRefusalTime is late.
	maxRefusalTime = time.Second
	// memorySampleInterval is long, because a sample blocks the process's page faults.
	memorySampleInterval = 2 * time.Second
)

var errNotSent = errors.New("too many requests are in progress")

// OpenLoopResult describes a load of Poisson arrivals without retries. The counts cover the requests that were due
// within the timed window, and add up to OfferedCount.
type OpenLoopResult struct {
	Factor       float64 `json:"factor"`
	OfferedCount int     `json:"offered"`
	// A request is in time if it succeeds within 1 s plus 2 s per MB.
	InTimeCount      int `json:"in_time"`
	LateCount        int `json:"late"`
	RefusedCount     int `json:"refused"`
	RefusedLateCount int `json:"refused_late"`
	// UnansweredCount includes the requests that were not sent.
	UnansweredCount int `json:"unanswered"`
	// P50Milliseconds and P99Milliseconds cover the requests that succeeded.
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	// Usage is empty on systems other than Linux.
	Usage usage.Report `json:"usage"`
}

// openLoop is the state of one OpenLoopResult. mutex guards the fields after it.
type openLoop struct {
	timeout time.Duration

	mutex  sync.Mutex
	result OpenLoopResult
	// idleWorkers is a stack, so that a light load uses few connections.
	idleWorkers []chan time.Time
	latencies   []time.Duration
}

func (l *openLoop) recordOutcome(latency time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.result.OfferedCount++; err == nil {
		l.latencies = append(l.latencies, latency)
	}
	switch isRefused := errors.Is(err, errRefused); {
	case err == nil && latency <= l.timeout:
		l.result.InTimeCount++
	case err == nil:
		l.result.LateCount++
	case isRefused && latency <= maxRefusalTime:
		l.result.RefusedCount++
	case isRefused:
		l.result.RefusedLateCount++
	default:
		l.result.UnansweredCount++
	}
}

func (l *openLoop) addIdleWorker(worker chan time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleWorkers = append(l.idleWorkers, worker)
}

// takeIdleWorker returns nil if every worker is busy.
func (l *openLoop) takeIdleWorker() (worker chan time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.idleWorkers) - 1; last >= 0 {
		worker, l.idleWorkers = l.idleWorkers[last], l.idleWorkers[:last]
	}
	return worker
}

// measureOpenLoop offers factor times the peak rate. A wrong body or an error status other than 503 ends it.
func (m *measurement) measureOpenLoop(ctx context.Context, factor float64, send sendFunc) (OpenLoopResult, error) {
	options := m.system.options
	l := &openLoop{timeout: time.Second + 2*time.Microsecond*time.Duration(m.FileBytes), result: OpenLoopResult{Factor: factor}}
	start := time.Now().Add(options.Warmup)
	end := start.Add(options.Duration)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		windowContext, cancel := context.WithDeadline(groupContext, end)
		defer cancel()
		if syncutil.Sleep(windowContext, time.Until(start)) {
			l.result.Usage = usage.Measure(windowContext, memorySampleInterval, func() []usage.Process { return m.system.processes })
		}
		return nil
	})
	runWorker := func(worker chan time.Time, workerIndex int) error {
		c, random := m.system.newClient(), rand.New(rand.NewPCG(uint64(start.UnixNano()), uint64(workerIndex)))
		defer c.closeConnections()
		for dueAt := range worker {
			err := send(c, workerIndex%options.ConnectionCount, random)
			if errors.Is(err, errWrongBody) || errors.Is(err, errUnexpectedStatus) {
				return err
			}
			if !dueAt.Before(start) {
				l.recordOutcome(time.Since(dueAt), err)
			}
			l.addIdleWorker(worker)
		}
		return nil
	}
	var workers []chan time.Time
	meanInterval := float64(time.Second) / (factor * m.RequestsPerSecond)
	for dueAt := time.Now(); dueAt.Before(end) && groupContext.Err() == nil; dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
		if delay := time.Until(dueAt); delay > 0 {
			syncutil.Sleep(groupContext, delay)
		}
		worker := l.takeIdleWorker()
		if workerIndex := len(workers); worker == nil && workerIndex < maxOpenCount {
			worker = make(chan time.Time, 1)
			workers = append(workers, worker)
			group.Go(func() error { return runWorker(worker, workerIndex) })
		}
		if worker != nil {
			worker <- dueAt
		} else if !dueAt.Before(start) {
			l.recordOutcome(0, errNotSent)
		}
	}
	for _, worker := range workers {
		close(worker)
	}
	err := errors.Join(group.Wait(), ctx.Err())
	percentiles := stats.ComputePercentiles(l.latencies)
	l.result.P50Milliseconds, l.result.P99Milliseconds = percentiles.P50, percentiles.P99
	return l.result, err
}
