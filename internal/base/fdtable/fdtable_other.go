//go:build !linux

// Package fdtable sizes the kernel's table of file descriptors before a process needs it.
package fdtable

// Reserve does nothing: the delay that it avoids is specific to Linux.
func Reserve() {}
