//go:build !linux

package hugepages

// AdviseHeap does nothing.
func AdviseHeap() {}
