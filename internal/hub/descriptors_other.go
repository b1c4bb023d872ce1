//go:build !unix

package hub

import "math"

// getDescriptorLimit returns the largest value, because the system has no limit of sockets per process.
func getDescriptorLimit() uint64 { return math.MaxUint64 }
