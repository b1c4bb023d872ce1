// Package asynchash hashes a large stream on another core, while its writer receives and stores it.
package asynchash

import "hash"

// BlockBytes is the unit in which bytes are handed over, so a shorter stream gains nothing.
const BlockBytes = 1 << 20

// blockCount bounds the blocks by which the writer is ahead of the hash.
const blockCount = 4

// Writer passes copies of its input to a hash. One goroutine uses it, and must call Flush.
type Writer struct {
	block      []byte
	full, free chan []byte
	done       chan struct{}
}

// NewWriter takes over digest until Flush returns.
func NewWriter(digest hash.Hash) *Writer {
	w := &Writer{full: make(chan []byte, blockCount), free: make(chan []byte, blockCount), done: make(chan struct{})}
	for range blockCount - 1 {
		w.free <- nil
	}
	go func() {
		defer close(w.done)
		for block := range w.full {
			digest.Write(block)
			w.free <- block[:0]
		}
	}()
	return w
}

// Write never fails.
func (w *Writer) Write(data []byte) (int, error) {
	if len(w.block)+len(data) > BlockBytes {
		w.full <- w.block
		w.block = <-w.free
	}
	w.block = append(w.block, data...)
	return len(data), nil
}

// Flush waits until the hash has every byte. No call may follow.
func (w *Writer) Flush() {
	w.full <- w.block
	close(w.full)
	<-w.done
}
