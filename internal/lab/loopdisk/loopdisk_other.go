//go:build !linux

package loopdisk

import "errors"

// Create is not supported.
func (Disk) Create() error { return errors.ErrUnsupported }

// Mount is not supported.
func (Disk) Mount() error { return errors.ErrUnsupported }

// Unmount is not supported.
func (Disk) Unmount() error { return errors.ErrUnsupported }

// CutPower is not supported.
func (Disk) CutPower() error { return errors.ErrUnsupported }

// Freeze is not supported.
func (Disk) Freeze() error { return errors.ErrUnsupported }

// Thaw is not supported.
func (Disk) Thaw() error { return errors.ErrUnsupported }

// Fill is not supported.
func (Disk) Fill() error { return errors.ErrUnsupported }

// RemoveFiller is not supported.
func (Disk) RemoveFiller() error { return errors.ErrUnsupported }
