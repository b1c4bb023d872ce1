package bufferpool

import (
	"sync"
	"testing"
)

func TestEachPoolHasOneCapacity(t *testing.T) {
	capacities := map[*sync.Pool]int{}
	for size := range 1<<maxPooledBits + 2 {
		pool, capacity := getSizeClass(size)
		if capacity < size || capacity > size+size/8 {
			t.Fatalf("size %d has capacity %d", size, capacity)
		}
		if pool == nil {
			continue
		}
		if earlier, ok := capacities[pool]; ok && earlier != capacity {
			t.Fatalf("one pool has the capacities %d and %d", earlier, capacity)
		}
		capacities[pool] = capacity
	}
	if expected := (maxPooledBits - 11) << stepBits; len(capacities) != expected {
		t.Errorf("there are %d size classes; expected %d", len(capacities), expected)
	}
}

func TestPutIgnoresShortBuffer(t *testing.T) {
	short := Get(4096)[1:]
	Put(short)
	if &Get(4096)[0] == &short[0] {
		t.Error("Get returned 4096 bytes of a 4095-byte buffer")
	}
}
