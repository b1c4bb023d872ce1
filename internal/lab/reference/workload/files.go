// Package workload sends the requests of the reference workload to any HTTP file store, and checks every body.
package workload

import (
	"math"
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
)

const (
	// ZipfExponent is the skew of the archive's reads.
	ZipfExponent = 0.9

	filesPerVideo = 100
	// Videos have a bounded Pareto distribution, whose shape gives them 40% of the bytes.
	minVideoBytes, maxVideoBytes, videoShape = 5e6, 2e9, 0.7
	meanPhotoBytes, photoSigma               = 0.6 * archive.MeanFileSize / 0.99, 1.0
	// smallFileBytes is the size below which a read counts toward the photo latencies.
	smallFileBytes = 4e6
)

// File is a generated file. The Index of a preloaded one is its popularity rank, from 0.
type File struct {
	Index   int
	Size    int64
	IsVideo bool
	// SHA256 is hexadecimal, and empty until the file is uploaded.
	SHA256 string
}

// GenerateFiles returns count files whose sizes are evenly spaced quantiles of the archive's. Ranks are assigned so that
// reads, too, have about the archive's mean size and share of videos, whatever the seed.
func GenerateFiles(count int, seed uint64) []File {
	files := make([]File, count)
	for start := 0; start+filesPerVideo <= count; start += filesPerVideo {
		files[findMeanRank(start, start+filesPerVideo)].IsVideo = true
	}
	var photos, videos []*File
	for index := range files {
		file := &files[index]
		if file.Index = index; file.IsVideo {
			videos = append(videos, file)
		} else {
			photos = append(photos, file)
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	assignSizes(photos, random, func(quantile float64) float64 {
		return meanPhotoBytes * math.Exp(photoSigma*math.Sqrt2*math.Erfinv(2*quantile-1)-photoSigma*photoSigma/2)
	})
	assignSizes(videos, random, func(quantile float64) float64 {
		return minVideoBytes * math.Pow(1-quantile*(1-math.Pow(minVideoBytes/maxVideoBytes, videoShape)), -1/videoShape)
	})
	return files
}

func computeWeight(rank int) float64 { return math.Pow(float64(rank+1), -ZipfExponent) }

// findMeanRank returns the first rank of [start, end) whose popularity is at most the mean of that interval.
func findMeanRank(start, end int) int {
	meanWeight := 0.0
	for rank := start; rank < end; rank++ {
		meanWeight += computeWeight(rank) / float64(end-start)
	}
	for computeWeight(start) > meanWeight {
		start++
	}
	return start
}

// assignSizes shuffles the quantiles over files, which are ordered by rank. It draws again when a size would move the
// expected bytes per read by more than a tolerance, which happens only at popular ranks and for the largest sizes.
func assignSizes(files []*File, random *rand.Rand, computeSize func(quantile float64) float64) {
	const tolerance, maxDrawCount = 0.03, 100
	var meanSize, totalWeight, deviation float64
	for index, file := range files {
		file.Size = int64(computeSize((float64(index) + 0.5) / float64(len(files))))
		meanSize += float64(file.Size) / float64(len(files))
		totalWeight += computeWeight(file.Index)
	}
	for index, file := range files {
		best, bestDeviation := file, math.Inf(1)
		for drawCount := 0; drawCount < maxDrawCount && math.Abs(bestDeviation) > tolerance; drawCount++ {
			candidate := files[index+random.IntN(len(files)-index)]
			if next := deviation + computeWeight(file.Index)/totalWeight*(float64(candidate.Size)/meanSize-1); math.Abs(next) < math.Abs(bestDeviation) {
				best, bestDeviation = candidate, next
			}
		}
		file.Size, best.Size, deviation = best.Size, file.Size, bestDeviation
	}
}
