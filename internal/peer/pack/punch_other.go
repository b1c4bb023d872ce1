//go:build !linux

package pack

import "errors"

func (osFile) PunchHole(_, _ int64) error { return errors.ErrUnsupported }
