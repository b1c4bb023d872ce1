//go:build !linux

package childprocess

// WaitUntilPaused returns at once, because it needs Linux's /proc.
func WaitUntilPaused(int) error { return nil }
