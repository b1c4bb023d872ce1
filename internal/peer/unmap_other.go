//go:build !linux

package peer

func unmapProgram() {}
