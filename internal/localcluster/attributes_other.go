//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves nodes in the launcher's process group, because only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
