//go:build unix

package fsutil

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// GetDescriptorLimit returns the number of file descriptors that the process may open.
func GetDescriptorLimit() uint64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur) //nolint:unconvert // The field is signed on FreeBSD.
}

// OpenDescriptor opens a regular file for writing, by the path that ResolvePath returned with ErrDescriptorPath. The
// result shares the offset of this process's descriptor, at which the shell's later output goes. The file ends there,
// unless the descriptor appends. Another process's file is appended to.
func OpenDescriptor(path string) (*os.File, error) {
	descriptor, err := strconv.Atoi(filepath.Base(path))
	if err != nil || !strings.HasPrefix(path, "/dev/") && !strings.HasPrefix(path, fmt.Sprintf("/proc/%d/", os.Getpid())) {
		return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	flags, flagsErr := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err := errors.Join(flagsErr, err); err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	file := os.NewFile(uintptr(duplicate), path)
	offset, err := file.Seek(0, io.SeekCurrent)
	if err == nil && flags&unix.O_APPEND == 0 {
		err = file.Truncate(offset)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
