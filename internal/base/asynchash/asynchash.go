// Package asynchash hashes a large stream on another core, while its writer receives and stores it.
package asynchash

import (
	"hash"

	"golang.org/x/sync/semaphore"
)

// BlockBytes is the unit in which bytes are handed over, so a shorter stream gains nothing.
const BlockBytes = 1 << 20

const (
	// blockCount bounds the blocks by which the writer is ahead of the hash.
	blockCount = 4
	// maxBackgroundCount bounds the process's writers that have blocks, and so their memory, to 128 MiB.
	maxBackgroundCount = 32
)

var backgroundSlots = semaphore.NewWeighted(maxBackgroundCount)

// Writer passes its input to a hash. One goroutine uses it, and must call Flush. While maxBackgroundCount other writers
// are running, it hashes on that goroutine, without a copy.
type Writer struct {
	digest hash.Hash
	block  []byte
	// The channels are nil until the writer has a slot.
	full, free chan []byte
	done       chan struct{}
}

// NewWriter takes over digest until Flush returns.
func NewWriter(digest hash.Hash) *Writer { return &Writer{digest: digest} }

func (w *Writer) startBackground() {
	w.full, w.free, w.done = make(chan []byte, blockCount), make(chan []byte, blockCount), make(chan struct{})
	for range blockCount - 1 {
		w.free <- nil
	}
	go func() {
		defer close(w.done)
		for block := range w.full {
			w.digest.Write(block)
			w.free <- block[:0]
		}
	}()
}

// Write never fails.
func (w *Writer) Write(data []byte) (int, error) {
	if w.full == nil {
		if !backgroundSlots.TryAcquire(1) {
			return w.digest.Write(data)
		}
		w.startBackground()
	}
	if len(w.block)+len(data) > BlockBytes {
		w.full <- w.block
		w.block = <-w.free
	}
	w.block = append(w.block, data...)
	return len(data), nil
}

// Flush waits until the hash has every byte. No call may follow.
func (w *Writer) Flush() {
	if w.full == nil {
		return
	}
	w.full <- w.block
	close(w.full)
	<-w.done
	backgroundSlots.Release(1)
}
