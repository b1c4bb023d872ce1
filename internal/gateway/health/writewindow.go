package health

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxFileIdleTime is half of the time after which a peer discards a file that receives no part.
const maxFileIdleTime = time.Minute

// FileWrite is the state that the parts of one file share at one peer. The window's mutex guards it.
type FileWrite struct {
	// admittedAt is when the window last admitted a part, or zero.
	admittedAt time.Time
}

// writeWindow admits writeWindowBytes at a time, in arrival order. The part of a file that the peer would soon
// discard goes first, so no more files begin than the downlink can keep alive.
type writeWindow struct {
	mutex     sync.Mutex
	usedBytes int64
	waiters   []*writeWaiter
}

type writeWaiter struct {
	length int64
	// file is nil for a write of whole files.
	file     *FileWrite
	admitted chan struct{}
}

// acquireBytes must be followed by releaseBytes unless it fails.
func (w *writeWindow) acquireBytes(ctx context.Context, length int64, file *FileWrite) error {
	waiter := &writeWaiter{length, file, make(chan struct{})}
	w.editWindow(func() { w.waiters = append(w.waiters, waiter) })
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}
	w.editWindow(func() {
		if index := slices.Index(w.waiters, waiter); index >= 0 {
			w.waiters = slices.Delete(w.waiters, index, index+1)
		} else {
			w.usedBytes -= length
		}
	})
	return ctx.Err()
}

func (w *writeWindow) releaseBytes(length int64) { w.editWindow(func() { w.usedBytes -= length }) }

// editWindow calls edit with the mutex held, and then admits the waiters that fit.
func (w *writeWindow) editWindow(edit func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	edit()
	for now := time.Now(); len(w.waiters) > 0; {
		index := max(0, slices.IndexFunc(w.waiters, func(waiter *writeWaiter) bool {
			return waiter.file != nil && !waiter.file.admittedAt.IsZero() && now.Sub(waiter.file.admittedAt) > maxFileIdleTime
		}))
		next := w.waiters[index]
		if w.usedBytes > 0 && w.usedBytes+next.length > writeWindowBytes {
			return
		}
		w.waiters, w.usedBytes = slices.Delete(w.waiters, index, index+1), w.usedBytes+next.length
		if next.file != nil {
			next.file.admittedAt = now
		}
		close(next.admitted)
	}
}
