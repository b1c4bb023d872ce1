// Package batch merges concurrent lookups into calls of several keys.
package batch

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Batcher sends a key at once while no call is in progress, and otherwise with the others that arrive until that call
// ends. A call starts after each Load that it serves, so its answer is never older than the Load.
// It is safe for concurrent use, and its exported fields must not change after the first Load.
type Batcher[Key comparable, Value any] struct {
	// Call returns one value for each of the distinct keys, or nil after a failure. It must return in bounded time.
	Call func(keys []Key) []Value
	// Go runs a function on another goroutine.
	Go func(func())
	// A batch waits no longer for the call before it once it has MaxSize keys, or has waited for MaxDelay.
	MaxSize  int
	MaxDelay time.Duration

	mutex sync.Mutex
	// open accepts more keys. It is nil while callCount is 0.
	open      *batch[Key, Value]
	callCount int
	// lastSize is the size of the latest batch, which predicts that of the next.
	lastSize int
}

type batch[Key comparable, Value any] struct {
	keys []Key
	// values is set before done is closed.
	values []Value
	done   chan struct{}
	timer  *time.Timer
}

// Load returns the value of key. It returns false if the call fails or ctx ends.
func (b *Batcher[Key, Value]) Load(ctx context.Context, key Key) (value Value, ok bool) {
	joined, index := b.addKey(key)
	select {
	case <-joined.done:
		if joined.values != nil {
			return joined.values[index], true
		}
	case <-ctx.Done():
	}
	return value, false
}

func (b *Batcher[Key, Value]) addKey(key Key) (*batch[Key, Value], int) {
	b.mutex.Lock()
	if b.open == nil {
		b.open = &batch[Key, Value]{keys: make([]Key, 0, b.lastSize+1), done: make(chan struct{})}
	}
	joined := b.open
	index := slices.Index(joined.keys, key)
	if index < 0 {
		index, joined.keys = len(joined.keys), append(joined.keys, key)
	}
	var ready *batch[Key, Value]
	if b.callCount == 0 || len(joined.keys) >= b.MaxSize {
		ready = b.takeOpenBatch()
	} else if joined.timer == nil {
		joined.timer = time.AfterFunc(b.MaxDelay, func() { b.startOverdueBatch(joined) })
	}
	b.mutex.Unlock()
	if ready != nil {
		b.Go(func() { b.runCalls(ready) })
	}
	return joined, index
}

// takeOpenBatch closes the open batch and counts its call. It returns nil if there is none. The caller holds the mutex.
func (b *Batcher[Key, Value]) takeOpenBatch() *batch[Key, Value] {
	taken := b.open
	if taken != nil {
		b.open, b.lastSize = nil, len(taken.keys)
		b.callCount++
		if taken.timer != nil {
			taken.timer.Stop()
		}
	}
	return taken
}

func (b *Batcher[Key, Value]) startOverdueBatch(overdue *batch[Key, Value]) {
	b.mutex.Lock()
	isOpen := b.open == overdue
	if isOpen {
		b.takeOpenBatch()
	}
	b.mutex.Unlock()
	if isOpen {
		b.Go(func() { b.runCalls(overdue) })
	}
}

// runCalls sends current, and then each batch that has formed meanwhile.
func (b *Batcher[Key, Value]) runCalls(current *batch[Key, Value]) {
	for current != nil {
		current.values = b.Call(current.keys)
		close(current.done)
		b.mutex.Lock()
		b.callCount--
		current = b.takeOpenBatch()
		b.mutex.Unlock()
	}
}
