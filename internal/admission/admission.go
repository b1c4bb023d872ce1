// Package admission makes expensive requests wait while the process is short of CPU, and refuses those that wait too long.
//
// A busy Go process queues work in two places that it cannot reorder: the run queues and the network poller's list of
// ready sockets. A Queue keeps both short. It admits one window of requests for each round trip of a marker byte through
// a pipe, and the marker waits in the same two places. An idle process returns the marker within microseconds.
//
// An admitted request holds nothing, so one that waits for a slow peer or a slow client delays no other.
package admission

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// Reasons for a refusal.
var (
	ErrDeadline  = errors.New("the request waited for CPU until its deadline")
	ErrQueueFull = errors.New("too many requests are waiting for CPU")
)

// Config configures a Queue.
type Config struct {
	// Window is the total cost that is admitted in one round trip of the marker.
	Window int
	// MaxWaiting bounds the number of waiting requests.
	MaxWaiting int
	// LIFODelay is the age of the oldest waiting request above which the newest is admitted first.
	LIFODelay time.Duration
	// PromotionDelay is the age at which a request is refused or admitted first.
	PromotionDelay time.Duration
	// IsConcurrencyLimit is an experiment: Release returns the credit, and there is no marker.
	IsConcurrencyLimit bool
}

// Queue is safe for concurrent use.
type Queue struct {
	config                     Config
	markerReader, markerWriter *os.File
	dispatcher                 sync.WaitGroup

	mutex        sync.Mutex
	credit       int
	isMarkerSent bool
	waiters      list.List
}

type waiter struct {
	cost                   int
	arrivedAt, latestStart time.Time
	result                 chan error
}

// NewQueue starts a queue, which the caller closes.
func NewQueue(config Config) (*Queue, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create admission pipe: %w", err)
	}
	q := &Queue{config: config, credit: config.Window, markerReader: reader, markerWriter: writer}
	q.dispatcher.Go(func() {
		var marker [1]byte
		for {
			if _, err := reader.Read(marker[:]); err != nil {
				return
			}
			q.mutex.Lock()
			q.credit, q.isMarkerSent = min(q.credit, 0)+q.config.Window, false
			q.dispatch(time.Now())
			q.mutex.Unlock()
		}
	})
	return q, nil
}

// Close stops the queue.
func (q *Queue) Close() {
	_ = q.markerWriter.Close()
	q.dispatcher.Wait()
	_ = q.markerReader.Close()
}

// Release ends a request under a concurrency limit.
func (q *Queue) Release(cost int) {
	if q.config.IsConcurrencyLimit {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.credit += cost
		q.dispatch(time.Now())
	}
}

// CountWaiting returns the number of waiting requests.
func (q *Queue) CountWaiting() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int64(q.waiters.Len())
}

// TryAdmit admits a request if it need not wait.
func (q *Queue) TryAdmit(cost int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.trySpend(cost)
}

func (q *Queue) trySpend(cost int) bool {
	if q.credit <= 0 {
		return false
	}
	q.credit -= cost
	q.sendMarker()
	return true
}

func (q *Queue) sendMarker() {
	if !q.isMarkerSent && q.credit <= q.config.Window/2 && !q.config.IsConcurrencyLimit {
		q.isMarkerSent = true
		go func() { _, _ = q.markerWriter.Write([]byte{0}) }()
	}
}

// Admit returns nil when the request may start.
func (q *Queue) Admit(ctx context.Context, cost int, latestStart time.Time) error {
	q.mutex.Lock()
	if q.trySpend(cost) {
		q.mutex.Unlock()
		return nil
	}
	if q.waiters.Len() >= q.config.MaxWaiting {
		q.waiters.Remove(q.waiters.Front()).(*waiter).result <- ErrQueueFull
	}
	w := &waiter{cost: cost, arrivedAt: time.Now(), latestStart: latestStart, result: make(chan error, 1)}
	element := q.waiters.PushBack(w)
	q.mutex.Unlock()
	select {
	case err := <-w.result:
		return err
	case <-ctx.Done():
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.waiters.Remove(element)
		return ctx.Err()
	}
}

func (q *Queue) dispatch(now time.Time) {
	for q.waiters.Len() > 0 {
		next := q.waiters.Front()
		oldest := next.Value.(*waiter)
		if now.After(oldest.latestStart) {
			q.waiters.Remove(next)
			oldest.result <- ErrDeadline
			continue
		}
		if q.credit <= 0 {
			break
		}
		if age := now.Sub(oldest.arrivedAt); age > q.config.LIFODelay && age < q.config.PromotionDelay {
			next = q.waiters.Back()
		}
		admitted := q.waiters.Remove(next).(*waiter)
		q.credit -= admitted.cost
		admitted.result <- nil
	}
	q.sendMarker()
}
