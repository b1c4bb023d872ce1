package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/lab/partition"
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

// sampleFile draws a rank among the files of all slices, which take the ranks in turn, and returns false when another
// slice has it. It requires at least one file.
func (r *fileRanking) sampleFile(random *rand.Rand, exponent float64, slice partition.Slice) (file, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rank := SampleZipf(random, len(r.files)*slice.GetCount(), exponent)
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

// SampleZipf returns an index below count with probability proportional to (index+1)^-exponent.
// It uses rejection-inversion, which needs no table, so count may grow, and which allows exponents up to 1.
func SampleZipf(random *rand.Rand, count int, exponent float64) int {
	if exponent == 0 {
		return random.IntN(count)
	}
	integrate, invert := math.Log, math.Exp
	if power := 1 - exponent; math.Abs(power) > 1e-6 {
		integrate = func(x float64) float64 { return math.Pow(x, power) / power }
		invert = func(area float64) float64 { return math.Pow(area*power, 1/power) }
	}
	low, high := integrate(1.5)-1, integrate(float64(count)+0.5)
	for {
		area := low + random.Float64()*(high-low)
		rank := min(max(math.Round(invert(area)), 1), float64(count))
		if area >= integrate(rank+0.5)-math.Pow(rank, -exponent) {
			return int(rank) - 1
		}
	}
}
