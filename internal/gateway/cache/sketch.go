package cache

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync/atomic"
)

const (
	// A sketch has countersPerEntry counters for each segment that fits in the cache, within the two limits.
	countersPerEntry = 256
	minCounterCount  = 1 << 17
	maxCounterCount  = 1 << 24
	hashCount        = 3
)

// sketch estimates how often each segment was read recently, cached or not. It is a count-min sketch whose counters
// are halved in turn, one for each access, so that a count halves after as many accesses as there are counters.
type sketch struct {
	counters    []atomic.Uint32
	accessCount atomic.Uint64
}

func newSketch(entryCount int64) *sketch {
	counterCount := min(max(entryCount*countersPerEntry, minCounterCount), maxCounterCount)
	return &sketch{counters: make([]atomic.Uint32, 1<<bits.Len64(uint64(counterCount-1)))}
}

// getCounter relies on the file ID being a keyed hash.
func (s *sketch) getCounter(key Key, hashIndex int) *atomic.Uint32 {
	// Consecutive segments share cache lines. The ID's first bytes select the shard.
	return &s.counters[(binary.LittleEndian.Uint64(key.ID[8+8*hashIndex:])+uint64(key.Index))&uint64(len(s.counters)-1)]
}

func (s *sketch) estimateCount(key Key) uint32 {
	count := uint32(math.MaxUint32)
	for hashIndex := range hashCount {
		count = min(count, s.getCounter(key, hashIndex).Load())
	}
	return count
}

// addAccess raises only the lowest counters. It may lose a concurrent update, which only skips an access.
func (s *sketch) addAccess(key Key) {
	count := s.estimateCount(key)
	for hashIndex := range hashCount {
		s.getCounter(key, hashIndex).CompareAndSwap(count, count+1)
	}
	oldest := &s.counters[s.accessCount.Add(1)&uint64(len(s.counters)-1)]
	oldest.Store(oldest.Load() / 2)
}
