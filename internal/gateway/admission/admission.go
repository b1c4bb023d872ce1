// Package admission makes expensive requests wait while the process is short of CPU, and refuses those that wait too long.
//
// A busy Go process queues work in two structures that it cannot reorder: the run queues and the network poller's list
// of ready sockets. A Queue keeps both short. It admits one window of requests for each round trip of a marker, which
// waits in the same two structures. An idle process returns the marker within microseconds.
//
// Such a request holds nothing once admitted, so one that waits for a slow peer or a slow client delays no other.
// A Queue without a marker is a concurrency limit, for requests whose bottleneck is another machine.
package admission

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"
)

// Reasons for a refusal.
var (
	ErrDeadline  = errors.New("the request waited in the admission queue until its deadline")
	ErrQueueFull = errors.New("the admission queue is full")
)

// Config configures a Queue.
type Config struct {
	// Window is the total cost that is admitted for each round trip of the marker.
	Window int
	// MaxWaiting is the number of waiting requests at which a new one displaces the oldest.
	MaxWaiting int
	// LIFODelay is the age of the oldest waiting request above which the newest is admitted first. Arrival order loses
	// no request in a short burst, but in a lasting overload it would make every request late.
	LIFODelay time.Duration
	// AwaitMarker returns after one round trip; see Marker. If it is nil, only Release returns credit, so Window is a
	// limit on concurrency.
	AwaitMarker func()
}

// Queue is safe for concurrent use. It has a goroutine only while the marker is in flight.
type Queue struct {
	config Config

	mutex sync.Mutex
	// credit is positive only while no request waits.
	credit           int
	isMarkerInFlight bool
	// The lists hold *waiter, in the order of insertion.
	ordinary, expedited list.List
}

// Ticket identifies one request. The zero value is ready, and the queue's mutex guards its fields.
type Ticket struct {
	// IsExpedited makes the request wait as if Expedite had been called.
	IsExpedited bool
	waiter      *waiter
}

type waiter struct {
	cost      int
	maxWait   time.Duration
	arrivedAt time.Time
	timer     *time.Timer
	result    chan error
	// list is nil once the result is sent.
	list    *list.List
	element *list.Element
}

// NewQueue returns an empty queue.
func NewQueue(config Config) *Queue { return &Queue{config: config, credit: config.Window} }

// CountWaiting returns the number of waiting requests.
func (q *Queue) CountWaiting() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int64(q.countWaiting())
}

func (q *Queue) countWaiting() int { return q.ordinary.Len() + q.expedited.Len() }

// Admit returns nil when the request may start, and otherwise ErrDeadline after maxWait, ErrQueueFull or ctx's error.
func (q *Queue) Admit(ctx context.Context, ticket *Ticket, cost int, maxWait time.Duration) (waitTime time.Duration, err error) {
	q.mutex.Lock()
	if q.credit > 0 {
		q.credit -= cost
		q.sendMarker()
		q.mutex.Unlock()
		return 0, nil
	}
	if q.countWaiting() >= q.config.MaxWaiting {
		cmp.Or(q.ordinary.Front(), q.expedited.Front()).Value.(*waiter).finishWait(ErrQueueFull)
	}
	w := &waiter{cost: cost, maxWait: maxWait, arrivedAt: time.Now(), timer: time.NewTimer(maxWait), result: make(chan error, 1)}
	defer w.timer.Stop()
	if w.list = &q.ordinary; ticket.IsExpedited {
		w.list = &q.expedited
	}
	ticket.waiter, w.element = w, w.list.PushBack(w)
	q.mutex.Unlock()

	select {
	case err = <-w.result:
		return time.Since(w.arrivedAt), err
	case <-w.timer.C:
		err = ErrDeadline
	case <-ctx.Done():
		err = ctx.Err()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if w.list != nil {
		w.finishWait(err)
	}
	return time.Since(w.arrivedAt), <-w.result
}

// Expedite restarts a waiting request's maxWait, and puts it before the requests that were not expedited. It does
// nothing for a request that is not waiting.
func (q *Queue) Expedite(ticket *Ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	w := ticket.waiter
	if w == nil || w.list == nil {
		return
	}
	w.timer.Reset(w.maxWait)
	if w.list == &q.ordinary {
		q.ordinary.Remove(w.element)
		w.list, w.element = &q.expedited, q.expedited.PushBack(w)
	}
}

// finishWait requires the queue's mutex.
func (w *waiter) finishWait(err error) {
	w.list.Remove(w.element)
	w.list, w.element = nil, nil
	w.result <- err
}

// sendMarker asks for the next window when half of this one is used, so that an idle process never runs out of credit.
// The caller holds the mutex.
func (q *Queue) sendMarker() {
	if !q.isMarkerInFlight && q.config.AwaitMarker != nil && q.credit <= q.config.Window/2 {
		q.isMarkerInFlight = true
		go q.admitWindow()
	}
}

func (q *Queue) admitWindow() {
	q.config.AwaitMarker()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.credit, q.isMarkerInFlight = min(q.credit, 0)+q.config.Window, false
	q.admitWaiters()
	q.sendMarker()
}

// Release returns an admitted request's cost to a queue without a marker.
func (q *Queue) Release(cost int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.credit += cost
	q.admitWaiters()
}

// admitWaiters requires the mutex.
func (q *Queue) admitWaiters() {
	for now := time.Now(); q.credit > 0 && q.countWaiting() > 0; {
		candidates := &q.ordinary
		if q.expedited.Len() > 0 {
			candidates = &q.expedited
		}
		next := candidates.Front().Value.(*waiter)
		if now.Sub(next.arrivedAt) > q.config.LIFODelay {
			next = candidates.Back().Value.(*waiter)
		}
		q.credit -= next.cost
		next.finishWait(nil)
	}
}
