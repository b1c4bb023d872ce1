// Package archive defines the properties of the reference workload on which the lab's tools must agree.
package archive

const (
	// MeanFileSize is the mean size of the archive's files, in bytes.
	MeanFileSize = 1_500_000
	// StablePeerPercent is the percentage of peers, those with the highest uptime, that reports call stable.
	StablePeerPercent = 5
)
