//go:build !windows

package peer

// restrictAccess has nothing to add to mode 0600.
func restrictAccess(string) error { return nil }
