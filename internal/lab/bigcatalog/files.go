package bigcatalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fileTable has the generated files, in 36 bytes each. A file's number determines its hash, and the cluster key its ID and shard.
type fileTable struct {
	// ids is indexed by number. It includes the unused numbers, whose shards were full.
	ids []crypt.FileID
	// numbersByShard is in order of file ID.
	numbersByShard [][]uint32
}

func computeHash(number uint32) [sha256.Size]byte {
	var content [4]byte
	binary.BigEndian.PutUint32(content[:], number)
	return sha256.Sum256(content[:])
}

// computeSize returns exponentially distributed sizes.
func computeSize(id *crypt.FileID) int64 {
	return int64(-math.Log((float64(binary.BigEndian.Uint32(id[4:]))+1)/(1<<32)) * archive.MeanFileSize)
}

// visitInParallel calls visit for each index below count, on all cores.
func visitInParallel(count int, visit func(index int)) {
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for index := int64(count) * int64(worker) / int64(workerCount); index < int64(count)*int64(worker+1)/int64(workerCount); index++ {
				visit(int(index))
			}
		})
	}
	workers.Wait()
}

// generateFiles gives each shard the lowest numbers that belong to it, as many as its part of recordCount.
func generateFiles(key crypt.Key, recordCount uint64, shardCount uint32) *fileTable {
	shardSize := int(recordCount / uint64(shardCount))
	// Six standard deviations make a second pass unlikely.
	stepSize := (shardSize + 6*int(math.Sqrt(float64(shardSize))) + 16) * int(shardCount)
	t := &fileTable{numbersByShard: make([][]uint32, shardCount)}
	for shard := range t.numbersByShard {
		t.numbersByShard[shard] = make([]uint32, 0, shardSize)
	}
	for slices.ContainsFunc(t.numbersByShard, func(numbers []uint32) bool { return len(numbers) < shardSize }) {
		first := len(t.ids)
		t.ids = append(t.ids, make([]crypt.FileID, stepSize)...)
		visitInParallel(stepSize, func(index int) { t.ids[first+index] = key.ComputeFileID(computeHash(uint32(first + index))) })
		for number := first; number < len(t.ids); number++ {
			if numbers := &t.numbersByShard[wire.GetFileShard(t.ids[number], shardCount)]; len(*numbers) < shardSize {
				*numbers = append(*numbers, uint32(number))
			}
		}
	}
	visitInParallel(int(shardCount), func(shard int) {
		indexes := t.sortByID(t.numbersByShard[shard])
		for position, index := range indexes {
			indexes[position] = t.numbersByShard[shard][index]
		}
		t.numbersByShard[shard] = indexes
	})
	return t
}

// sortByID returns the indexes of numbers in order of file ID.
func (t *fileTable) sortByID(numbers []uint32) []uint32 {
	// An entry has the start of the ID and the index, so that few comparisons miss the processor's cache.
	entries := make([]uint64, len(numbers))
	for index, number := range numbers {
		entries[index] = uint64(binary.BigEndian.Uint32(t.ids[number][:]))<<32 | uint64(index)
	}
	slices.SortFunc(entries, func(left, right uint64) int {
		if left>>32 != right>>32 {
			return cmp.Compare(left, right)
		}
		return bytes.Compare(t.ids[numbers[uint32(left)]][:], t.ids[numbers[uint32(right)]][:])
	})
	indexes := make([]uint32, len(entries))
	for position, entry := range entries {
		indexes[position] = uint32(entry)
	}
	return indexes
}
