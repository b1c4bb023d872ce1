// Package archive defines the properties of the reference workload on which the lab's tools must agree.
package archive

import (
	"math"
	"time"
)

const (
	// MeanFileSize is the mean size of the archive's files, in bytes.
	MeanFileSize = 1_500_000
	// StablePeerPercent is the percentage of peers, those with the highest uptime, that reports call stable.
	StablePeerPercent = 5

	// sizeSigma is the shape of the log-normal sizes: the median is a third of the mean, and p99 is 11 times the mean.
	sizeSigma = 1.5
	// maxSizeRatio caps a file's size, as a multiple of the mean.
	maxSizeRatio = 128
)

// ComputeSizeRatio converts a value of the standard normal distribution into a file's size, as a multiple of the mean.
func ComputeSizeRatio(deviation float64) float64 {
	return min(math.Exp(sizeSigma*deviation-sizeSigma*sizeSigma/2), maxSizeRatio)
}

// ComputeReadDeadline returns the time within which a read of size bytes must finish: 1 s plus 2 s per MB.
func ComputeReadDeadline(size int64) time.Duration {
	return time.Second + time.Duration(size)*2*time.Microsecond
}
