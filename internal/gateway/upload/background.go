package upload

import (
	"container/list"
	"context"
	"sync"
)

// maxBackgroundUploads bounds the acknowledged uploads with writes in progress. The leader completes the others.
const maxBackgroundUploads = 4096

// cancelQueue bounds a set of operations by cancelling the oldest. Old uploads wait only for slow targets, while a new
// one still has writes to healthy ones.
type cancelQueue struct {
	limit   int
	mutex   sync.Mutex
	cancels list.List
}

// addOperation returns the function that the operation calls when it ends, and whether another was cancelled.
func (q *cancelQueue) addOperation(cancel context.CancelFunc) (remove func(), hasCancelled bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if hasCancelled = q.cancels.Len() >= q.limit; hasCancelled {
		q.cancels.Remove(q.cancels.Front()).(context.CancelFunc)()
	}
	element := q.cancels.PushBack(cancel)
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.cancels.Remove(element)
	}, hasCancelled
}

func (q *cancelQueue) countOperations() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int64(q.cancels.Len())
}
