//go:build !linux

package swarm

import (
	"errors"
	"io"
	"syscall"
)

func lowerPriority() error { return nil }

func deferPortSelection(_, _ string, _ syscall.RawConn) error { return nil }

func detachSocket(uintptr) (io.Closer, error) { return nil, errors.ErrUnsupported }
