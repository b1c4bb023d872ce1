// Package bufferpool recycles the buffers of file data. A recycled buffer needs no zeroing, causes no garbage
// collection, and is often still in the CPU's cache.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// Buffers outside these sizes are ordinary allocations.
	minPooledSize = 2<<10 + 1
	maxPooledBits = 23
	// Each power of two has 1<<stepBits size classes, so at most a ninth of a buffer is unused.
	stepBits = 3
)

// pools holds pointers to first bytes, because a slice in an interface would be allocated.
var pools [(maxPooledBits + 1) << stepBits]sync.Pool

// getSizeClass returns a nil pool for a size that is not pooled.
func getSizeClass(size int) (pool *sync.Pool, capacity int) {
	if size < minPooledSize || size > 1<<maxPooledBits {
		return nil, size
	}
	shift := bits.Len(uint(size-1)) - 1 - stepBits
	stepCount := (size-1)>>shift + 1
	return &pools[shift<<stepBits+stepCount-1], stepCount << shift
}

// Get returns size bytes of undefined content.
func Get(size int) []byte {
	pool, capacity := getSizeClass(size)
	if pool != nil {
		if first, ok := pool.Get().(*byte); ok {
			return unsafe.Slice(first, capacity)[:size]
		}
	}
	return make([]byte, size, capacity)
}

// Put recycles buffer up to its capacity. The caller must hold the only reference to those bytes. Calling Put is optional.
func Put(buffer []byte) {
	if pool, capacity := getSizeClass(cap(buffer)); pool != nil && capacity == cap(buffer) {
		pool.Put(unsafe.SliceData(buffer))
	}
}
