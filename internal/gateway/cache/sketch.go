package cache

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync/atomic"
)

const (
	// A sketch has countersPerEntry counters for each segment that fits in the cache. Beyond largeCounterCount it has only
	// largeCountersPerEntry, which costs a point of the hit rate; see journal/large-cache.md.
	countersPerEntry      = 256
	largeCountersPerEntry = 32
	minCounterCount       = 1 << 17
	largeCounterCount     = 1 << 26
	maxCounterCount       = 1 << 30
	// A counter is one byte of a word.
	countersPerWord = 4
	maxCount        = math.MaxUint8
)

// hashMultipliers are arbitrary odd numbers.
var hashMultipliers = [...]uint64{0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f, 0xd6e8feb86659fd93}

// sketch estimates how often each segment was read recently, cached or not. It is a count-min sketch whose counters
// are halved in turn, one for each access, so that a count halves after as many accesses as there are counters.
type sketch struct {
	words       []atomic.Uint32
	accessCount atomic.Uint64
}

func newSketch(entryCount int64) *sketch {
	counterCount := min(max(min(entryCount*countersPerEntry, largeCounterCount), entryCount*largeCountersPerEntry, minCounterCount), maxCounterCount)
	return &sketch{words: make([]atomic.Uint32, 1<<bits.Len64(uint64(counterCount-1))/countersPerWord)}
}

// getPosition relies on the file's tag being a keyed hash. Consecutive segments share cache lines.
func getPosition(id segmentID, multiplier uint64) uint64 {
	return binary.LittleEndian.Uint64(id.fileTag[:])*multiplier>>32 + uint64(id.segmentIndex)
}

func (s *sketch) locateCounter(position uint64) (word *atomic.Uint32, shift uint64) {
	return &s.words[position/countersPerWord&uint64(len(s.words)-1)], position % countersPerWord * 8
}

func (s *sketch) getCount(position uint64) uint32 {
	word, shift := s.locateCounter(position)
	return word.Load() >> shift & maxCount
}

// replaceCount does nothing unless the counter is previous. It may also lose to a concurrent update, which only skips an access.
func (s *sketch) replaceCount(position uint64, previous, next uint32) {
	word, shift := s.locateCounter(position)
	if value := word.Load(); previous != next && value>>shift&maxCount == previous {
		word.CompareAndSwap(value, value&^(maxCount<<shift)|next<<shift)
	}
}

func (s *sketch) estimateCount(id segmentID) uint32 {
	count := uint32(maxCount)
	for _, multiplier := range hashMultipliers {
		count = min(count, s.getCount(getPosition(id, multiplier)))
	}
	return count
}

// addAccess raises only the lowest counters.
func (s *sketch) addAccess(id segmentID) {
	count := s.estimateCount(id)
	for _, multiplier := range hashMultipliers {
		s.replaceCount(getPosition(id, multiplier), count, min(count+1, maxCount))
	}
	oldest := s.accessCount.Add(1)
	count = s.getCount(oldest)
	s.replaceCount(oldest, count, count/2)
}
