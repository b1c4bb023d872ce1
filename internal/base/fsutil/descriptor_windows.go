package fsutil

import (
	"errors"
	"math"
	"os"
)

// GetDescriptorLimit returns the largest value, because Windows has no such limit.
func GetDescriptorLimit() uint64 { return math.MaxUint64 }

// OpenDescriptor fails, because no path names a descriptor on Windows.
func OpenDescriptor(path string) (*os.File, error) {
	return nil, &os.PathError{Op: "open", Path: path, Err: errors.ErrUnsupported}
}
