package fsutil

import (
	"errors"
	"os"
)

// OpenDescriptor fails, because no path names a descriptor on Windows.
func OpenDescriptor(path string) (*os.File, error) {
	return nil, &os.PathError{Op: "open", Path: path, Err: errors.ErrUnsupported}
}
