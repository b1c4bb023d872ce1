// Package archive defines the properties of the reference workload on which the lab's tools must agree.
package archive

import "time"

const (
	// MeanFileSize is the mean size of the archive's files, in bytes.
	MeanFileSize = 1_500_000
	// StablePeerPercent is the percentage of peers, those with the highest uptime, that reports call stable.
	StablePeerPercent = 5
)

// ComputeReadDeadline returns the time within which a read of size bytes must finish: 1 s plus 2 s per MB.
func ComputeReadDeadline(size int64) time.Duration {
	return time.Second + time.Duration(size)*2*time.Microsecond
}
