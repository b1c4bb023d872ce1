package gateway

import (
	"hash"

	"github.com/selwyn-commons/holdfast/internal/bufferpool"
)

// hasherBufferCount is the number of buffers by which receiving a body may be ahead of hashing it.
const hasherBufferCount = 4

// backgroundHasher hashes a large body on another core while it is received and spooled, which takes about as long.
// One goroutine calls its methods, and follows each takeBuffer with hashBuffer.
type backgroundHasher struct{ filled, free chan []byte }

func startHasher(digest hash.Hash) *backgroundHasher {
	h := &backgroundHasher{filled: make(chan []byte, hasherBufferCount), free: make(chan []byte, hasherBufferCount)}
	for range hasherBufferCount {
		h.free <- bufferpool.Get(spoolCopyBytes)
	}
	go func() {
		defer close(h.free)
		for buffer := range h.filled {
			digest.Write(buffer)
			h.free <- buffer[:spoolCopyBytes]
		}
	}()
	return h
}

func (h *backgroundHasher) takeBuffer() []byte { return <-h.free }

// hashBuffer queues a prefix of the buffer that was taken last. The caller may read it until it takes the next.
func (h *backgroundHasher) hashBuffer(buffer []byte) { h.filled <- buffer }

// finishHashing returns once the digest has every queued byte.
func (h *backgroundHasher) finishHashing() {
	close(h.filled)
	for buffer := range h.free {
		bufferpool.Put(buffer)
	}
}
