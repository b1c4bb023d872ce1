package load

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// fileRanking holds the acknowledged files, most popular first. It is safe for concurrent use.
type fileRanking struct {
	mutex  sync.Mutex
	files  []file
	random *rand.Rand
}

// addFile gives f a uniformly random rank. The file that had that rank moves to the last one.
func (r *fileRanking) addFile(f file) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files = append(r.files, f)
	rank, last := r.random.IntN(len(r.files)), len(r.files)-1
	r.files[rank], r.files[last] = r.files[last], r.files[rank]
}

// removeFile removes the file of a uniformly random rank, unless it is the only one. The last file takes that rank.
func (r *fileRanking) removeFile() (removed file, ok bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.files) < 2 {
		return file{}, false
	}
	rank, last := r.random.IntN(len(r.files)), len(r.files)-1
	removed, r.files[rank] = r.files[rank], r.files[last]
	r.files = r.files[:last]
	return removed, true
}

// sampleFile draws a rank among the files of all slices, which take the ranks in turn, and returns false when another
// slice has it. It requires at least one file.
func (r *fileRanking) sampleFile(random *rand.Rand, exponent float64, slice partition.Slice) (file, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rank := stats.SampleZipf(random, len(r.files)*slice.GetCount(), exponent)
	if !slice.Contains(rank) {
		return file{}, false
	}
	return r.files[rank/slice.GetCount()], true
}

func (r *fileRanking) listFiles() []file {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.files)
}
