//go:build unix

package hub

import (
	"math"
	"syscall"
)

// getDescriptorLimit returns the number of file descriptors that the process may open.
func getDescriptorLimit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur) //nolint:unconvert // The field is signed on FreeBSD.
}
