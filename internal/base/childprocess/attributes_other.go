//go:build !linux

package childprocess

import "syscall"

// newProcessAttributes leaves a child in its parent's process group, because only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
