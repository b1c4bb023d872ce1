// Package batch merges concurrent lookups into calls of several keys.
package batch

import (
	"context"
	"math"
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
	// GetMinSize, if set, is called for each new batch. A smaller batch is sent no sooner than MinInterval after the
	// call before it began, which trades latency for fewer calls.
	GetMinSize  func() int
	MinInterval time.Duration

	mutex sync.Mutex
	// open accepts more keys.
	open      *batch[Key, Value]
	callCount int
	// lastSize is the size of the latest batch, which predicts that of the next.
	lastSize     int
	lastCallTime time.Time
}

type batch[Key comparable, Value any] struct {
	keys    []Key
	minSize int
	// values is set before done is closed.
	values []Value
	done   chan struct{}
	// timer sends the batch. isLingering means that it is set for MinInterval, and not for MaxDelay.
	timer       *time.Timer
	isLingering bool
}

// LimitRate sets the fields from MaxSize on, for a Batcher with one key. Its calls then begin at least minInterval apart.
func (b *Batcher[Key, Value]) LimitRate(minInterval, maxDelay time.Duration) {
	b.MaxSize, b.MaxDelay, b.GetMinSize, b.MinInterval = math.MaxInt, max(maxDelay, minInterval), func() int { return math.MaxInt }, minInterval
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
		if b.GetMinSize != nil {
			b.open.minSize = b.GetMinSize()
		}
	}
	joined := b.open
	index := slices.Index(joined.keys, key)
	if index < 0 {
		index, joined.keys = len(joined.keys), append(joined.keys, key)
	}
	ready := b.takeReadyBatch()
	b.mutex.Unlock()
	if ready != nil {
		b.Go(func() { b.runCalls(ready) })
	}
	return joined, index
}

// takeReadyBatch returns the open batch if it is to be sent now, and otherwise makes sure that its timer is set.
// The caller holds the mutex.
func (b *Batcher[Key, Value]) takeReadyBatch() *batch[Key, Value] {
	switch open := b.open; {
	case open == nil:
	case len(open.keys) >= b.MaxSize, b.callCount == 0 && len(open.keys) >= open.minSize:
		return b.takeOpenBatch()
	case b.callCount == 0 && !open.isLingering:
		delay := b.MinInterval - time.Since(b.lastCallTime)
		if delay <= 0 {
			return b.takeOpenBatch()
		}
		open.isLingering = true
		b.setTimer(open, delay)
	case open.timer == nil:
		b.setTimer(open, b.MaxDelay)
	}
	return nil
}

// takeOpenBatch closes the open batch and counts its call. The caller holds the mutex.
func (b *Batcher[Key, Value]) takeOpenBatch() *batch[Key, Value] {
	taken := b.open
	b.open, b.lastSize, b.lastCallTime = nil, len(taken.keys), time.Now()
	b.callCount++
	if taken.timer != nil {
		taken.timer.Stop()
	}
	return taken
}

func (b *Batcher[Key, Value]) setTimer(open *batch[Key, Value], delay time.Duration) {
	if open.timer != nil {
		open.timer.Reset(delay)
		return
	}
	open.timer = time.AfterFunc(delay, func() {
		b.mutex.Lock()
		isOpen := b.open == open
		if isOpen {
			b.takeOpenBatch()
		}
		b.mutex.Unlock()
		if isOpen {
			b.Go(func() { b.runCalls(open) })
		}
	})
}

// runCalls sends current, and then each batch that is ready when the call before it ends.
func (b *Batcher[Key, Value]) runCalls(current *batch[Key, Value]) {
	for current != nil {
		current.values = b.Call(current.keys)
		close(current.done)
		b.mutex.Lock()
		b.callCount--
		current = b.takeReadyBatch()
		b.mutex.Unlock()
	}
}
