package health

import (
	"cmp"
	"container/heap"
	"container/list"
	"context"
	"sync"
	"sync/atomic"
)

// CopyUrgency is the class in which a file's parts wait.
type CopyUrgency int

// The classes, most urgent first.
const (
	CopyLast CopyUrgency = iota
	CopyAtRisk
	CopyRoutine
	copyUrgencyCount
)

// While files at risk wait, routine parts get one byte for each atRiskShare of theirs, so that read-backs still end.
const atRiskShare = 3

// fileSequence numbers the files in the order of their arrival.
var fileSequence atomic.Uint64

// CopyQueue is a weighted semaphore for the parts of copied files. Last copies go first, and never wait for the parts of
// other files while maxBytes has room. Files at risk follow. Within those two classes, the file with
// the fewest remaining bytes goes first, which completes the most files by any time. Routine parts go in order of arrival.
type CopyQueue struct {
	// lastCopyCapacity bounds the last copies, and maxBytes all parts.
	lastCopyCapacity, maxBytes int64

	mutex sync.Mutex
	// capacity is the use beyond which only last copies are admitted.
	capacity                               int64
	usedBytes, lastCopyBytes, waitingBytes int64
	urgent                                 urgentWaiters
	routine                                list.List
	// atRiskCredit is the weight of the parts at risk that have passed routine ones, less what those have received in turn.
	atRiskCredit int64
}

// NewCopyQueue returns an empty queue in which last copies have capacity, and the other parts again.
func NewCopyQueue(capacity int64) *CopyQueue {
	return &CopyQueue{capacity: capacity, lastCopyCapacity: capacity, maxBytes: 2 * capacity}
}

// NewBoundedCopyQueue returns an empty queue that admits maxBytes in all, and only last copies until SetCapacity is called.
func NewBoundedCopyQueue(maxBytes int64) *CopyQueue {
	return &CopyQueue{lastCopyCapacity: maxBytes, maxBytes: maxBytes}
}

// SetCapacity changes the use beyond which only last copies are admitted. Admitted parts stay.
func (q *CopyQueue) SetCapacity(capacity int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.capacity = min(capacity, q.maxBytes)
	q.admitWaiters()
}

// CopyLoad has the weights of the admitted and of the waiting parts of a CopyQueue.
type CopyLoad struct{ UsedBytes, WaitingBytes int64 }

// GetLoad returns the present load.
func (q *CopyQueue) GetLoad() CopyLoad {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return CopyLoad{q.usedBytes, q.waitingBytes}
}

type copyWaiter struct {
	file   *FileProgress
	weight int64
	// remainingBytes is the file's at the waiter's arrival.
	remainingBytes int64
	admitted       chan struct{}
	// A waiting part has either heapIndex or element.
	heapIndex int
	element   *list.Element
}

// Acquire waits for weight, which must not exceed the capacity. The caller must call release once.
func (q *CopyQueue) Acquire(ctx context.Context, weight int64, file *FileProgress) (release func(), err error) {
	waiter := &copyWaiter{file: file, weight: weight, remainingBytes: file.remainingBytes.Load(), admitted: make(chan struct{})}
	q.mutex.Lock()
	if q.waitingBytes += weight; file.urgency == CopyRoutine {
		waiter.element = q.routine.PushBack(waiter)
	} else {
		heap.Push(&q.urgent, waiter)
	}
	q.admitWaiters()
	q.mutex.Unlock()
	release = func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		select {
		case <-waiter.admitted:
			q.addUsage(waiter, -1)
		default:
			q.removeWaiter(waiter)
		}
		q.admitWaiters()
	}
	select {
	case <-waiter.admitted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// HasUrgentParts reports whether a last copy is admitted, or a part of any file at risk waits.
func (q *CopyQueue) HasUrgentParts() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.urgent) > 0 || q.lastCopyBytes > 0
}

func (q *CopyQueue) addUsage(waiter *copyWaiter, sign int64) {
	if q.usedBytes += sign * waiter.weight; waiter.file.urgency == CopyLast {
		q.lastCopyBytes += sign * waiter.weight
	}
}

func (q *CopyQueue) removeWaiter(waiter *copyWaiter) {
	if q.waitingBytes -= waiter.weight; waiter.element != nil {
		q.routine.Remove(waiter.element)
	} else {
		heap.Remove(&q.urgent, waiter.heapIndex)
	}
}

// getNextWaiter returns nil if no part waits.
func (q *CopyQueue) getNextWaiter() *copyWaiter {
	var routine *copyWaiter
	if front := q.routine.Front(); front != nil {
		routine = front.Value.(*copyWaiter)
	}
	if len(q.urgent) == 0 || routine != nil && q.urgent[0].file.urgency == CopyAtRisk && q.atRiskCredit >= atRiskShare*routine.weight {
		return routine
	}
	return q.urgent[0]
}

func (q *CopyQueue) admitWaiters() {
	for waiter := q.getNextWaiter(); waiter != nil; waiter = q.getNextWaiter() {
		freeBytes := q.capacity - q.usedBytes
		if waiter.file.urgency == CopyLast {
			freeBytes = min(q.lastCopyCapacity-q.lastCopyBytes, q.maxBytes-q.usedBytes)
		}
		if waiter.weight > freeBytes {
			return
		}
		if waiter.file.urgency == CopyRoutine {
			q.atRiskCredit = max(q.atRiskCredit-atRiskShare*waiter.weight, 0)
		} else if waiter.file.urgency == CopyAtRisk && q.routine.Len() > 0 {
			q.atRiskCredit += waiter.weight
		}
		q.removeWaiter(waiter)
		q.addUsage(waiter, 1)
		close(waiter.admitted)
	}
}

// urgentWaiters is a min-heap in the order of admission.
type urgentWaiters []*copyWaiter

func (w *urgentWaiters) Len() int { return len(*w) }

func (w *urgentWaiters) Less(i, j int) bool {
	a, b := (*w)[i], (*w)[j]
	return cmp.Or(cmp.Compare(a.file.urgency, b.file.urgency), cmp.Compare(a.remainingBytes, b.remainingBytes), cmp.Compare(a.file.sequence, b.file.sequence)) < 0
}

func (w *urgentWaiters) Swap(i, j int) {
	(*w)[i], (*w)[j] = (*w)[j], (*w)[i]
	(*w)[i].heapIndex, (*w)[j].heapIndex = i, j
}

func (w *urgentWaiters) Push(entry any) {
	waiter := entry.(*copyWaiter)
	waiter.heapIndex, *w = len(*w), append(*w, waiter)
}

func (w *urgentWaiters) Pop() any {
	last := len(*w) - 1
	waiter := (*w)[last]
	(*w)[last], *w = nil, (*w)[:last]
	return waiter
}
