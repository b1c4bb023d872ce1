//go:build !linux

package fsutil

import (
	"errors"
	"syscall"
)

// CanPunchHoles reports whether this platform has PunchHole.
const CanPunchHoles = false

// PunchHole returns errors.ErrUnsupported.
func PunchHole(_ syscall.Conn, _, _ int64) error { return errors.ErrUnsupported }
